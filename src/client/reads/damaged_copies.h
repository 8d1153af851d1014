// The copies on which a value has failed its checksum, so that the key's next lease comes from
// another, whichever call asks for it. It forgets all but the latest. Any thread may use it.
#pragma once

#include <atomic>

#include "base/mutex.h"
#include "base/recent.h"
#include "wire/partition_map.h"

namespace leasehold::client {

class DamagedCopies {
 public:
  void note(uint64_t key_hash, NodeId node) {
    const Lock lock(mutex_);
    copies_.update({key_hash, node}) = any_ = true;
  }

  bool contains(uint64_t key_hash, NodeId node) {
    if (!any_.load(std::memory_order_relaxed)) return false;
    const Lock lock(mutex_);
    return copies_.find({key_hash, node}) != nullptr;
  }

 private:
  std::atomic<bool> any_{false};
  Mutex mutex_;
  Recent<std::pair<uint64_t, NodeId>, bool> copies_ ABSL_GUARDED_BY(mutex_){4096};
};

}  // namespace leasehold::client
