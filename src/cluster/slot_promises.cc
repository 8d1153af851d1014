#include "cluster/slot_promises.h"

#include "replication/crowding.h"

namespace leasehold::cluster {
namespace {

constexpr size_t kMostPromises = 65536;
// Those that a promise holds up are told to try again, so it must end well within their timeout.
constexpr Duration kLifetime = 2s;

}  // namespace

bool SlotPromises::promise(const Locked& at, const Key& key, uint64_t id) {
  const Lock lock(mutex_);
  end(id);
  if (!leaves_promised(at, key)) return false;
  if (promises_.size() < kMostPromises) {
    promises_[id] = {at.shard.number(), clock_.now() + kLifetime};
    ++counts_[at.shard.number()];
  }
  return true;
}

bool SlotPromises::take(const Locked& at, const Key& key, uint64_t id) {
  if (counts_[at.shard.number()] == 0) return true;
  const Lock lock(mutex_);
  return end(id) || leaves_promised(at, key);
}

void SlotPromises::renew(uint64_t id) {
  const Lock lock(mutex_);
  if (const auto found = promises_.find(id); found != promises_.end())
    found->second.deadline = clock_.now() + kLifetime;
}

void SlotPromises::cancel(uint64_t id) {
  const Lock lock(mutex_);
  end(id);
}

void SlotPromises::expire() {
  const Lock lock(mutex_);
  if (promises_.empty()) return;
  const Time now = clock_.now();
  absl::erase_if(promises_, [&](const auto& entry) {
    if (now < entry.second.deadline) return false;
    --counts_[entry.second.shard];
    return true;
  });
}

bool SlotPromises::end(uint64_t id) {
  const auto ended = promises_.extract(id);
  if (ended) --counts_[ended.mapped().shard];
  return !ended.empty();
}

bool SlotPromises::leaves_promised(const Locked& at, const Key& key) const {
  const uint32_t promised = counts_[at.shard.number()];
  return promised == 0 || replication::leaves_slots(at, key, promised);
}

}  // namespace leasehold::cluster
