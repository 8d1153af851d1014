// The jobs of a node on its own. With no etcd, it carries orders out itself, and saves each result
// in its segment before anything rests on it.
#pragma once

#include "cluster/engine.h"
#include "control/recovery/saved_state.h"

namespace leasehold::node {

class LoneJobs {
 public:
  LoneJobs(cluster::Engine& engine, std::string name, control::Storage storage,
           bool is_damaged = false);

  Result<> obey(const JobRecord& order);
  // Until then, a node whose list is damaged serves no key. Says whether it was.
  Result<bool> accept_loss();

 private:
  struct Saved {
    uint32_t changes = 0;
    std::vector<JobRecord> jobs;
    LH_FIELDS(m.changes, m.jobs)
  };

  void adopt() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  cluster::Engine& engine_;
  Mutex mutex_;
  control::SavedState state_ ABSL_GUARDED_BY(mutex_);
  JobEditor editor_ ABSL_GUARDED_BY(mutex_);
  bool is_lost_ ABSL_GUARDED_BY(mutex_) = false;
  Saved saved_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace leasehold::node
