#include "queue/registry.h"

#include "base/probe.h"

namespace leasehold::queue {
namespace {

constexpr size_t kMostQueues = 4096;  // That requests may bring into being. Items always do.
constexpr Duration kForgetAfter = 10min;
// A node that still answers has a map that is at most a second old. By then it has learnt that it
// heads a partition no longer, and has passed its leases on.
constexpr Duration kHandoverTime = 1250ms;

}  // namespace

QueueStats Registry::Queue::stats(Time now) const {
  QueueStats stats = backlog.stats(now);
  stats.takers = matcher.takers();
  return stats;
}

Registry::Queue* Registry::open(std::string_view name, bool always) {
  if (const auto known = queues_.find(name); known != queues_.end()) return &known->second;
  if (!always && queues_.size() >= kMostQueues) return nullptr;
  Queue& queue = queues_[std::string(name)];
  queue.matcher.set_peers(peers_);
  return &queue;
}

void Registry::observe(const wire::ItemKey& key, ItemId id, store::Object object, bool live) {
  const Lock lock(mutex_);
  Queue& queue = *open(key.queue, true);
  if (!live) {
    queue.backlog.remove(id);
    return queue.quota.serve(queue.backlog.bytes(), queue.used_at);
  }
  const Heads::Head& head = heads_.of(id.partition);
  const Time now = queue.used_at = clock_.now();
  queue.backlog.add(id, {.slot = object.id(),
                         .stamp = object.slot().stamp.load(std::memory_order_relaxed),
                         .size = object.size(),
                         .step = key.step,
                         .arrived = has_map_ ? now : started_,
                         .led = head.self,
                         .inherited = id.version < first_version(head.since),
                         .standby = key.standby});
}

Heads Registry::adopt(const PartitionMap& map, const Member& self) {
  const Lock lock(mutex_);
  const Time now = clock_.now();
  self_ = self.id;
  has_map_ = true;
  peers_.clear();
  std::copy_if(map.members.begin(), map.members.end(), std::back_inserter(peers_),
               [&](const Member& each) { return each.up && each.id != self.id; });
  const std::vector<Heads::Change> changes = heads_.adopt(map, self);
  for (auto& [name, queue] : queues_) {
    queue.matcher.set_peers(peers_);
    if (queue.backlog.empty()) continue;
    for (const auto& [partition, gained, handed_over] : changes) {
      if (gained) {
        queue.backlog.lead(partition,
                           handed_over ? std::optional(now + kHandoverTime) : std::nullopt);
        continue;
      }
      const std::vector<wire::Held> leases = queue.backlog.resign(partition, now);
      if (handed_over) pass_on(name, leases, heads_.of(partition).node);
    }
  }
  return heads_;
}

void Registry::pass_on(std::string_view name, std::span<const wire::Held> leases, NodeId to) {
  while (!leases.empty()) {
    LH_PROBE("queue.leases_passed_on");
    const auto part = leases.first(std::min<size_t>(leases.size(), wire::kMaxTake));
    leases = leases.subspan(part.size());
    wire::append_request(due_.messages.emplace_back(Message{to}).frame, 0,
                         wire::Hold{name, {part.begin(), part.end()}});
    has_due_ = true;
  }
}

bool Registry::heads_all(std::span<const wire::Held> leases) {
  const Lock lock(mutex_);
  for (const wire::Held& each : leases) {
    if (each.item.partition >= kPartitions || !heads_.of(each.item.partition).self) return false;
  }
  return true;
}

void Registry::collect_due(std::string_view name, Queue& queue) {
  for (auto& [to, notice] : queue.matcher.take_notices()) {
    notice.queue = name;
    notice.node = self_;
    wire::append_request(due_.messages.emplace_back(Message{to}).frame, 0, notice);
    has_due_ = true;
  }
  for (Matcher::Resumed& taker : queue.matcher.take_resumed()) {
    due_.takers.emplace_back(name, std::move(taker));
    has_due_ = true;
  }
}

std::optional<Registry::Due> Registry::take_due() {
  if (!has_due_) return std::nullopt;
  const Lock lock(mutex_);
  has_due_ = false;
  return std::exchange(due_, {});
}

void Registry::tick() {
  const Lock lock(mutex_);
  const Time now = clock_.now();
  for (auto entry = queues_.begin(); entry != queues_.end();) {
    auto& [name, queue] = *entry;
    queue.backlog.expire(now);
    queue.matcher.tick(queue.supply(now), now);
    queue.quota.expire(queue.backlog.bytes(), now);
    collect_due(name, queue);
    if (!queue.backlog.empty() || queue.matcher.takers() > 0 || !queue.quota.idle())
      queue.used_at = now;
    entry = now - queue.used_at > kForgetAfter ? queues_.erase(entry) : std::next(entry);
  }
}

std::map<std::string, QueueStats, std::less<>> Registry::stats() {
  const Lock lock(mutex_);
  std::map<std::string, QueueStats, std::less<>> by_name;
  for (const auto& [name, queue] : queues_) by_name[name] = queue.stats(clock_.now());
  return by_name;
}

QueueStats Registry::stats(std::string_view name) {
  const Lock lock(mutex_);
  const auto known = queues_.find(name);
  return known == queues_.end() ? QueueStats{} : known->second.stats(clock_.now());
}

}  // namespace leasehold::queue
