// Passes the records of unfinished loads and removals on to members that have come up since, so
// that they last for as long as the keys do.
//
// Invariant: a node takes a record on only if most of those that could know of it report it. A few
// may only have missed the work's end.
#pragma once

#include <map>
#include <set>

#include "cluster/prefix_locks.h"
#include "cluster/types.h"

namespace leasehold::cluster {

class LockReports {
 public:
  LockReports(Replica& replica, PrefixLocks& locks)
      : replica_(replica), locks_(locks), clock_(replica.clock()) {}

  void tick(Links& links);  // Only one thread may call it.
  void hear(const wire::ReportLock& report);

 private:
  // A report has no reply, so it is sent several times.
  struct Newcomer {
    uint32_t up_since = 0;
    Time due{0};
    Duration pause{0};
  };
  struct Reporters {
    std::set<NodeId> nodes;
    Time last{0};
  };

  void note_newcomers();

  Replica& replica_;
  PrefixLocks& locks_;
  uint32_t epoch_ = 0;  // These two are tick()'s own.
  std::map<NodeId, Newcomer> newcomers_;
  Mutex mutex_;
  ForwardTime clock_ ABSL_GUARDED_BY(mutex_);
  std::map<uint64_t, Reporters> reporters_ ABSL_GUARDED_BY(mutex_);  // By lock.
};

// Whether those nodes' reports of the work are enough.
bool most_report(const PartitionMap& map, const wire::LockRecord& work,
                 const std::set<NodeId>& reporters);

}  // namespace leasehold::cluster
