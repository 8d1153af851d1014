// The copies on which a value has failed its checksum, so that the key's next lease comes from
// another, whichever call asks for it. It forgets all but the latest. Any thread may use it.
#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <atomic>

#include "base/mutex.h"
#include "base/recent.h"
#include "wire/partition_map.h"

namespace leasehold::client {

class DamagedCopies {
 public:
  void note(uint64_t key_hash, Version version, NodeId node) {
    const Lock lock(mutex_);
    Damage& damage = by_key_.update(key_hash);
    if (std::exchange(damage.version, version) != version) damage.nodes.clear();
    if (std::ranges::count(damage.nodes, node) == 0) damage.nodes.push_back(node);
    any_ = true;
  }

  // The damage of a value says nothing of the one that has replaced it.
  void note_grant(uint64_t key_hash, Version version) {
    if (!any_.load(std::memory_order_relaxed)) return;
    const Lock lock(mutex_);
    if (const Damage* damage = by_key_.find(key_hash);
        damage != nullptr && damage->version < version)
      by_key_.erase(key_hash);
  }

  bool contains(uint64_t key_hash, NodeId node) {
    if (!any_.load(std::memory_order_relaxed)) return false;
    const Lock lock(mutex_);
    const Damage* damage = by_key_.find(key_hash);
    return damage != nullptr && std::ranges::count(damage->nodes, node) > 0;
  }

 private:
  struct Damage {
    Version version = 0;
    absl::InlinedVector<NodeId, 2> nodes;
  };

  std::atomic<bool> any_{false};
  Mutex mutex_;
  Recent<uint64_t, Damage> by_key_ ABSL_GUARDED_BY(mutex_){4096};
};

}  // namespace leasehold::client
