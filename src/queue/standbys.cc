#include "queue/standbys.h"

#include "base/probe.h"

namespace leasehold::queue {
namespace {

using wire::Status;

constexpr Duration kAnswerTime = 2s;
constexpr Duration kRetryAfter = 100ms;
constexpr uint64_t kSlowestBytesPerMs = 10'000;
constexpr uint64_t kBytesInATick = 16 * kMiB;
constexpr size_t kAttemptsInATick = 1024;

}  // namespace

void Standbys::observe(wire::ItemId id, store::Object object, bool live) {
  const Lock lock(mutex_);
  if (live) {
    standbys_[id] = {std::string(object.key()), object.size()};
  } else if (const auto gone = standbys_.extract(id)) {
    requests_.erase(gone.mapped().request);
  }
}

void Standbys::adopt(const Heads& heads) {
  const Lock lock(mutex_);
  heads_ = heads;
}

std::vector<Standbys::Attempt> Standbys::due_attempts(const cluster::Replica& replica, Time now) {
  const Lock lock(mutex_);
  now_ = now;
  std::vector<Attempt> attempts;
  uint64_t bytes = 0;
  for (auto& [id, standby] : standbys_) {
    if (bytes >= kBytesInATick || attempts.size() == kAttemptsInATick) break;
    if (!heads_.of(id.partition).self) continue;
    const Heads::Head& head =
        heads_.of(replica.partition_of(hash_key(wire::item_key_of(standby.key))));
    if (standby.copied ? now < standby.due
                       : !head.up || (now < standby.due && head.term == standby.term))
      continue;
    requests_.erase(std::exchange(standby.request, 0));
    standby.due = now + kRetryAfter;
    if (!standby.copied) {
      standby.request = cluster::QueueService::kFirstId | sent_++;
      requests_[standby.request] = id;
      standby.term = head.term;
      standby.due = now + kAnswerTime + standby.size / kSlowestBytesPerMs * 1ms;
      bytes += standby.size;
    }
    attempts.push_back({id, standby, head});
    standby.floor = 0;
  }
  return attempts;
}

void Standbys::tick(cluster::Engine& engine, cluster::Context& context, Time now) {
  for (const Attempt& attempt : due_attempts(engine.replica, now)) {
    const Key key(attempt.standby.key);
    const cluster::Locked at = engine.replica.lock(context, attempt.id.partition);
    const store::Object value = at.shard.find(key);
    if (!at.shard.readable(value) || at.pending_for(key) != nullptr) continue;
    if (attempt.standby.copied) {
      remove_item(at, own_removal(at, key.text), Leave::kNothing, {}, {});
    } else if (engine.reads.contains(context, {key.text}).status == Status::kOk) {
      send(engine, at, value, attempt);
    }
  }
}

// The bytes are not pinned. Should they be freed on the way, they fail their digest.
void Standbys::send(cluster::Engine& engine, const cluster::Locked& at, store::Object value,
                    const Attempt& attempt) {
  const std::shared_ptr<cluster::Peer> peer = engine.replica.peer(attempt.head.node);
  if (!peer) return;
  const Version floor = attempt.standby.floor;
  const std::string key = wire::item_key_of(value.key());
  wire::Put write{.term = attempt.head.term,
                  .id = own_removal(at, value.key()).id,
                  .floor = floor != 0 ? floor : first_version(attempt.head.term) + peer->ticks,
                  .key = key,
                  .size = value.size(),
                  .retention = {.keep = true},
                  .if_absent = true};
  if (value.has(store::kHasTerms) && value.terms().deadline != 0)
    write.retention.ttl = Time(int64_t{value.terms().deadline}) - at.shard.now();
  wire::Grant place;
  cluster::describe_for_reader(at.shard, value, place);
  std::vector<Bytes> parts;
  for (const Extent& extent : place.extents)
    parts.emplace_back(engine.replica.store().base() + extent.offset, extent.length);
  std::string frame;
  wire::append_request(frame, attempt.standby.request, write);
  at.context.links.send(peer, cluster::Traffic::kBulk, frame, parts,
                        wire::encode(digest_of(value.checksums())));
}

void Standbys::on_reply(const wire::Header& header, const wire::Outcome& outcome) {
  const Lock lock(mutex_);
  const auto request = requests_.extract(header.id);
  if (!request) return;
  Standby& standby = standbys_.at(request.mapped());
  standby.request = 0;
  if (header.status == Status::kOk) LH_PROBE("queue.standby_became_the_item");
  if (header.status == Status::kExists) LH_PROBE("queue.standby_not_needed");
  standby.copied = header.status == Status::kOk || header.status == Status::kExists;
  if (header.status == Status::kStale) standby.floor = outcome.version;
  standby.due = now_ + (standby.copied || header.status == Status::kStale ? 0s : kRetryAfter);
}

std::map<std::string, QueueStats, std::less<>> Standbys::stats() const {
  const Lock lock(mutex_);
  std::map<std::string, QueueStats, std::less<>> by_queue;
  for (const auto& [id, standby] : standbys_) {
    if (!heads_.of(id.partition).self) continue;
    by_queue[std::string(wire::ItemKey::parse(standby.key)->queue)] +=
        {.standbys = 1, .bytes = standby.size};
  }
  return by_queue;
}

}  // namespace leasehold::queue
