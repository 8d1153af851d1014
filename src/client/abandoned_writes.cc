#include "client/abandoned_writes.h"

namespace leasehold::client {

void AbandonedWrites::add(uint64_t key_hash, uint64_t id, Time until, Time now) {
  const Lock lock(mutex_);
  if (by_key_.size() >= prune_at_) {
    absl::erase_if(by_key_, [&](const auto& entry) { return entry.second.until < now; });
    prune_at_ = 2 * by_key_.size() + 1;
  }
  OfKey& writes = by_key_[key_hash];
  writes.ids.push_back(id);
  writes.until = std::max(writes.until, until);
  keys_ = by_key_.size();
}

std::vector<uint64_t> AbandonedWrites::ids_of(uint64_t key_hash) const {
  const Lock lock(mutex_);
  const auto found = by_key_.find(key_hash);
  return found != by_key_.end() ? found->second.ids : std::vector<uint64_t>();
}

void AbandonedWrites::note_fenced(uint64_t key_hash, uint64_t id) {
  const Lock lock(mutex_);
  const auto found = by_key_.find(key_hash);
  if (found == by_key_.end()) return;
  std::erase(found->second.ids, id);
  if (found->second.ids.empty()) by_key_.erase(found);
  keys_ = by_key_.size();
}

}  // namespace leasehold::client
