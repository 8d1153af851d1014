#include "queue/standbys.h"

#include "base/probe.h"
#include "queue/removal.h"

namespace leasehold::queue {
namespace {

using wire::Status;

constexpr Duration kAnswerTime = 1s;
constexpr Duration kRetryAfter = 50ms;
constexpr size_t kStepsInATick = 1024;

wire::ItemGroup group_of(std::string_view standby) {
  return wire::group_of_item(wire::item_key_of(standby));
}

}  // namespace

void Standbys::observe(ItemId id, store::Object object, bool live) {
  const Lock lock(mutex_);
  if (live) {
    const bool is_new = id.version >= first_version(heads_.of(id.partition).term);
    standbys_[id] = {std::string(object.key()), is_new ? losses_ : 0};
  } else if (const auto gone = standbys_.extract(id)) {
    requests_.erase(gone.mapped().request);
  }
}

void Standbys::adopt(const Heads& heads, uint64_t losses) {
  const Lock lock(mutex_);
  heads_ = heads;
  losses_ = losses;
}

std::vector<Standbys::Step> Standbys::due_steps(const cluster::Replica& replica, Time now) {
  const Lock lock(mutex_);
  now_ = now;
  std::vector<Step> steps;
  for (auto& [id, standby] : standbys_) {
    if (steps.size() == kStepsInATick) break;
    if (!heads_.of(id.partition).self) continue;
    const Heads::Head& decider =
        heads_.of(replica.partition_of(hash_key(wire::item_key_of(standby.key))));
    const bool due = now >= standby.due || decider.term != standby.term;
    if (!due || !(decider.up || standby.needless)) continue;
    requests_.erase(std::exchange(standby.request, 0));
    standby.term = decider.term;
    standby.due = now + (standby.needless ? kRetryAfter : kAnswerTime);
    if (!standby.needless) {
      standby.request = cluster::QueueService::kFirstId | 4 * sent_++;
      requests_[standby.request] = id;
    }
    steps.push_back({id, standby, decider.node});
  }
  return steps;
}

// Only a standby that is sure to last may be named, since the others are then removed.
void Standbys::tick(cluster::Engine& engine, cluster::Context& context, Time now) {
  for (const Step& step : due_steps(engine.replica, now)) {
    const Key key(step.standby.key);
    const cluster::Locked at = engine.replica.lock(context, step.id.partition);
    if (!at.shard.readable(at.shard.find(key)) || at.pending_for(key) != nullptr) continue;
    if (step.standby.needless) {
      submit(at, own_request(at, key.text), {}, {});
      continue;
    }
    const std::shared_ptr<cluster::Peer> peer = engine.replica.peer(step.decider);
    if (!peer || engine.reads.contains(context, {key.text}).status != Status::kOk) continue;
    const std::string item = wire::item_key_of(key.text);
    std::string frame;
    wire::append_request(frame, step.standby.request,
                         wire::Supersede{step.standby.term, item, key.hash});
    context.links.send(peer, cluster::Traffic::kLive, frame);
  }
}

void Standbys::on_reply(const wire::Header& header) {
  const Lock lock(mutex_);
  const auto request = requests_.extract(header.id);
  if (!request) return;
  const auto entry = standbys_.find(request.mapped());
  auto& [id, standby] = *entry;
  standby.request = 0;
  if (header.status == Status::kOk) {
    LH_PROBE("queue.standby_became_the_item");
    const wire::Passed mark{.lease = {id}, .seen = standby.losses != losses_, .from = id.version};
    registry_.with(wire::ItemKey::parse(standby.key)->queue, [&](Registry::Queue& queue, Time now) {
      queue.backlog.inherit(mark, now);
      queue.backlog.promote(mark.lease.item);
    });
    standbys_.erase(entry);
    return;
  }
  standby.needless = header.status == Status::kExists;
  if (standby.needless) LH_PROBE("queue.standby_not_needed");
  standby.due = now_ + (standby.needless ? 0s : kRetryAfter);
}

// Gives the sum of the marks of the partitions that it has looked in.
uint64_t Standbys::add_those_in_store(std::vector<wire::ItemGroup>& undecided) {
  const Lock lock(mutex_);
  for (const auto& [id, standby] : standbys_) {
    if (heads_.of(id.partition).self) undecided.push_back(group_of(standby.key));
  }
  return heads_.ordinary_headed_whole();
}

// One that is still being stored, or that only the head has removed, counts too.
wire::StandbyCensus Standbys::census(cluster::Replica& replica, cluster::Context& context) {
  std::vector<wire::ItemGroup> undecided;
  const uint64_t headed = add_those_in_store(undecided);
  for (PartitionId id = 0; id < replica.partition_count(); ++id) {
    const cluster::Locked at = replica.lock(context, id);
    for (const cluster::Pending& write : at.partition.pending) {
      const std::optional<wire::ItemKey> key = wire::ItemKey::parse(write.op.key);
      if (key && key->standby) undecided.push_back(group_of(write.op.key));
    }
  }
  if (!replica.serving() || add_those_in_store(undecided) != headed) return {};
  std::ranges::sort(undecided);
  undecided.erase(std::unique(undecided.begin(), undecided.end()), undecided.end());
  return {headed, std::move(undecided)};
}

}  // namespace leasehold::queue
