// The writes whose calls were interrupted after they had been sent. Any thread may use it.
//
// Invariant: such a write never lands on top of a later write of its key by this client. The later
// one first has the key's head fence it off.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <vector>

#include "base/clock.h"
#include "base/mutex.h"

namespace leasehold::client {

class AbandonedWrites {
 public:
  // No node will take it after `until`.
  void add(uint64_t key_hash, uint64_t id, Time until, Time now);
  std::vector<uint64_t> ids_of(uint64_t key_hash) const;
  void note_fenced(uint64_t key_hash, uint64_t id);
  bool empty() const { return keys_ == 0; }

 private:
  struct OfKey {
    std::vector<uint64_t> ids;
    Time until{0};
  };

  mutable Mutex mutex_;
  absl::flat_hash_map<uint64_t, OfKey> by_key_ ABSL_GUARDED_BY(mutex_);
  size_t prune_at_ ABSL_GUARDED_BY(mutex_) = 0;
  std::atomic<size_t> keys_{0};
};

}  // namespace leasehold::client
