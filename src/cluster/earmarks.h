// The bytes that puts are evicting for, or are about to. Those puts may have cost objects already,
// here or on another copy, so readers must not take the victims that they still need.
//
// Invariant: no lease makes the memory that is free or evictable less than what is earmarked.
// The same holds within a job's share.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "store/store.h"
#include "wire/slot_promise.h"

namespace leasehold::cluster {

using wire::kEarmarkTime;  // A read may wait so long for a put whose client has stopped.

class Earmarks {
 public:
  explicit Earmarks(store::Store& store) : store_(store) {}

  // False if those bytes are not there beside the other earmarks. No shard may be locked.
  bool add(uint64_t bytes);
  void remove(uint64_t bytes) { bytes_ -= bytes; }

  // A part of a job's share, for the put with that id. Only afterwards can the caller find out
  // whether it is there. No shard may be locked.
  void add_in_job(uint64_t id, const std::string& prefix, const store::Account& account,
                  uint64_t cost, Time until);
  void remove_in_job(uint64_t id);
  void expire_in_jobs(Time now);

  // Calls `grant` and says so, unless the object is needed as a victim. Its shard must be locked.
  template <typename Grant>
  bool lease_unless_needed(store::Object object, Grant grant) {
    if ((bytes_ == 0 && !in_jobs_) || !store::is_queue(object.place())) {
      grant();
      return true;
    }
    const Lock lock(mutex_);
    const bool spare = leaves(store::footprint(object.size())) && leaves_its_job(object);
    if (spare) grant();
    return spare;
  }

 private:
  struct Job {
    std::string prefix;
    uint64_t cost = 0;  // Of all its puts.
  };
  struct Put {
    const store::Account* account = nullptr;
    uint64_t cost = 0;
    Time until{0};
  };

  void await_leases() const;
  bool leaves(uint64_t bytes) const;
  bool leaves_its_job(store::Object object) const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void forget(uint64_t id) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  store::Store& store_;
  std::atomic<uint64_t> bytes_{0};
  std::atomic<bool> in_jobs_{false};
  Mutex mutex_;  // So that two leases cannot count on the same spare bytes.
  absl::flat_hash_map<const store::Account*, Job> jobs_ ABSL_GUARDED_BY(mutex_);
  absl::flat_hash_map<uint64_t, Put> puts_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace leasehold::cluster
