// The slots of the object table that are promised to puts which are about to reserve room.
//
// Invariant: no new put takes a slot that a promise needs. Both ask under the shard's lock. So a
// put that has evicted for its bytes on one copy is not refused a slot by another.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "cluster/types.h"

namespace leasehold::cluster {

class SlotPromises {
 public:
  explicit SlotPromises(const Clock& clock) : clock_(clock) {}

  // False if the slots that are left are promised to others.
  bool promise(const Locked& at, const Key& key, uint64_t id);
  // Ends the put's promise. False if it has none, and the slots that are left are promised.
  bool take(const Locked& at, const Key& key, uint64_t id);
  // Call as the put's value arrives.
  void renew(uint64_t id);
  void cancel(uint64_t id);
  void expire();

 private:
  struct Promise {
    uint32_t shard;
    Time deadline;
  };

  bool end(uint64_t id) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  bool leaves_promised(const Locked& at, const Key& key) const;

  Mutex mutex_;  // No other is taken under it.
  ForwardTime clock_ ABSL_GUARDED_BY(mutex_);
  absl::flat_hash_map<uint64_t, Promise> promises_ ABSL_GUARDED_BY(mutex_);
  std::array<std::atomic<uint32_t>, store::kShards> counts_{};  // So that most puts take no lock.
};

}  // namespace leasehold::cluster
