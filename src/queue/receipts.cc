#include "queue/receipts.h"

#include "queue/removal.h"

namespace leasehold::queue {
namespace {

constexpr Duration kAskEvery = 5s;
constexpr size_t kEntriesInATick = 1024;

}  // namespace

void Receipts::observe(ItemId id, store::Object object, bool live) {
  const Lock lock(mutex_);
  if (!live) return void(entries_.erase(id));
  entries_[id] = {object.id(), object.slot().stamp.load(std::memory_order_relaxed),
                  clock_.now() + wire::kReceiptLasts, wire::group_of_item(object.key())};
}

void Receipts::adopt(const Heads& heads) {
  const Lock lock(mutex_);
  heads_ = heads;
}

size_t Receipts::size() {
  const Lock lock(mutex_);
  return entries_.size();
}

void Receipts::add_states(PartitionId partition, std::vector<store::ItemState>& states) {
  const Lock lock(mutex_);
  for (auto each = entries_.lower_bound({partition, 0});
       each != entries_.end() && each->first.partition == partition; ++each)
    states.push_back({each->first.version, each->second.spent_at - wire::kReceiptLasts});
}

Receipts::Due Receipts::look_at_some() {
  const Lock lock(mutex_);
  const Time now = clock_.now();
  Due due;
  bool unsure = false;
  auto next = entries_.lower_bound(cursor_);
  for (size_t seen = 0; seen < kEntriesInATick && next != entries_.end(); ++seen, ++next) {
    const auto& [id, entry] = *next;
    if (entry.spent_at > now || !heads_.of(id.partition).self) continue;
    if (entry.spent_at <= complete_.asked_at && !complete_.undecided.contains(entry.group)) {
      due.needless.emplace_back(id.partition, entry);
    } else {
      unsure = true;
    }
  }
  cursor_ = next == entries_.end() ? ItemId{} : next->first;
  if (!unsure || now < latest_.asked_at + kAskEvery) return due;
  latest_ = {now};
  due.request = request_ = cluster::QueueService::kFirstId | (request_ + 4) | 2;
  due.to_ask = heads_.nodes();
  return due;
}

void Receipts::tick(cluster::Engine& engine, cluster::Context& context) {
  const Due due = look_at_some();
  for (const auto& [partition, entry] : due.needless) {
    const cluster::Locked at = engine.replica.lock(context, partition);
    const store::Object receipt = at.shard.holder_of(entry.slot, entry.stamp);
    if (!at.shard.readable(receipt)) continue;
    const std::string key(receipt.key());
    if (at.pending_for(Key(key)) == nullptr) submit(at, own_request(at, key), {}, {});
  }
  for (const NodeId node : due.to_ask) {
    if (node == engine.replica.self().id) {
      on_reply(due.request, standbys_.census(engine.replica, context));
    } else if (const std::shared_ptr<cluster::Peer> peer = engine.replica.peer(node)) {
      std::string frame;
      wire::append_request(frame, due.request, wire::Decided{});
      context.links.send(peer, cluster::Traffic::kLive, frame);
    }
  }
}

void Receipts::on_reply(uint32_t id, const wire::StandbyCensus& census) {
  const Lock lock(mutex_);
  if (id != request_) return;
  latest_.undecided.insert(census.undecided.begin(), census.undecided.end());
  if ((latest_.headed += census.headed) == wire::mark_of_all_partitions()) complete_ = latest_;
}

}  // namespace leasehold::queue
