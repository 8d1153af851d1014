// Gives each job its share of this node. Any thread may call it, with no shard locked.
//
// Invariant: a move costs a job nothing. A partition that has left counts until it has been swept,
// and a node that is being filled or drained allows at least what an even spread would give it.
// Values with one copy lie where they were put, and not evenly. So a job that may have some keeps
// what it has here, and its share falls only as that goes, or when its limit is lowered.
#pragma once

#include "cluster/types.h"

namespace leasehold::cluster {

class JobShares {
 public:
  explicit JobShares(Replica& replica) : replica_(replica), clock_(replica.clock()) {}

  // Gives the accounts of the map's jobs.
  std::vector<store::Account*> adopt(const PartitionMap& map);
  void tick();  // It evicts what jobs have beyond their shares.

 private:
  struct Share {
    JobRecord job;
    bool has_singles = false;
    uint64_t bytes = 0;
    store::Account* account = nullptr;
  };

  uint64_t bytes_for(const Share& share, uint32_t partitions) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  uint32_t partitions_to_allow() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  store::Owners allow(uint32_t partitions) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  Replica& replica_;
  Mutex mutex_;  // Shards are locked under it.
  ForwardTime clock_ ABSL_GUARDED_BY(mutex_);
  std::vector<Share> shares_ ABSL_GUARDED_BY(mutex_);
  std::vector<PartitionId> unswept_ ABSL_GUARDED_BY(mutex_);  // Those of one shard lie together.
  uint32_t held_ ABSL_GUARDED_BY(mutex_) = 0;                 // These three count partitions.
  uint32_t even_ ABSL_GUARDED_BY(mutex_) = 0;
  uint32_t allowed_ ABSL_GUARDED_BY(mutex_) = 0;
  bool has_adopted_ ABSL_GUARDED_BY(mutex_) = false;
  bool takes_singles_ ABSL_GUARDED_BY(mutex_) = false;  // A fill or a merge brings it some.
  Time moves_until_ ABSL_GUARDED_BY(mutex_){0};
};

}  // namespace leasehold::cluster
