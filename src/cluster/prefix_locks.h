// The prefixes that are being loaded or removed, as their clients have told this node.
//
// Invariant: no two loads of overlapping prefixes have a lock at once. A lock that has ended, or
// that another load has taken over, is not renewed while it is remembered.
#pragma once

#include <list>

#include "base/mutex.h"
#include "wire/load_messages.h"

namespace leasehold::cluster {

inline bool overlap(std::string_view a, std::string_view b) {
  return a.starts_with(b) || b.starts_with(a);
}

class PrefixLocks {
 public:
  struct Answer {
    wire::Status status = wire::Status::kOk;
    Duration rival_lasts{0};
  };

  Answer apply(const wire::LockPrefix& request, Time now);
  // Whether a save of the prefix would have only a part of it.
  bool is_changing(std::string_view prefix, Time now) const;
  uint64_t era_of_last_load(std::string_view prefix) const;  // Or 0.
  bool has_unfinished_load(std::string_view prefix) const;

 private:
  struct Held {
    std::string prefix;
    uint64_t id = 0;
    wire::LockPrefix::Use use{};
    Time expiry{0};
    uint64_t era = 0;
    bool unmarked = false;
  };

  mutable Mutex mutex_;
  std::list<Held> all_ ABSL_GUARDED_BY(mutex_);  // Oldest first.
};

}  // namespace leasehold::cluster
