// The bytes that puts are evicting for, or are about to. Those puts may have cost objects already,
// here or on another copy, so readers must not take the victims that they still need.
//
// Invariant: no lease makes the memory that is free or evictable less than what is earmarked.
#pragma once

#include "store/store.h"

namespace leasehold::cluster {

class Earmarks {
 public:
  explicit Earmarks(store::Store& store) : store_(store) {}

  // False if those bytes are not there beside the other earmarks. No shard may be locked.
  bool add(uint64_t bytes);
  void remove(uint64_t bytes) { bytes_ -= bytes; }

  // Calls `grant` and says so, unless the object is needed as a victim. Its shard must be locked.
  template <typename Grant>
  bool lease_unless_needed(store::Object object, Grant grant) {
    if (bytes_ == 0 || !store::is_queue(object.place())) {
      grant();
      return true;
    }
    const Lock lock(mutex_);
    const bool spare = leaves(store::footprint(object.size()));
    if (spare) grant();
    return spare;
  }

 private:
  bool leaves(uint64_t bytes) const;

  store::Store& store_;
  std::atomic<uint64_t> bytes_{0};
  Mutex mutex_;  // So that two leases cannot count on the same spare bytes.
};

}  // namespace leasehold::cluster
