// Renews the leases of open views and long reads, as one of the janitor's chores.
//
// Invariant: it touches a Holding only under its own mutex, and never waits while it holds that.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "client/core/janitor.h"

namespace leasehold::client {

class Holding;

class LeaseRenewer {
 public:
  explicit LeaseRenewer(Core& core) : core_(core) {}

  void keep_renewed(Holding& holding);
  // A renewal that is under way still gives the holding its token, until forget().
  void stop_renewing(Holding& holding);
  void forget(Holding& holding);
  // For a call that waits on a connection, which may be the only one that the node allows. It makes
  // the renewals there that have failed for want of another.
  void renew_here(rpc::Endpoint& node);

  // Starts a task for each node that has renewals due. Gives when the next are.
  Time renew_due(rpc::Executor& executor);

 private:
  class Renewals;

  Core& core_;
  std::atomic<bool> any_unsent_{false};
  Mutex mutex_;
  // By node, its last renewals if they never left.
  absl::flat_hash_map<rpc::Endpoint*, std::shared_ptr<Renewals>> unsent_ ABSL_GUARDED_BY(mutex_);
  absl::flat_hash_map<Holding*, Time> renewed_ ABSL_GUARDED_BY(mutex_);  // With when to renew each.
  absl::flat_hash_set<Holding*> asked_for_ ABSL_GUARDED_BY(mutex_);
  Time next_renewal_ ABSL_GUARDED_BY(mutex_) = kNever;
  absl::flat_hash_set<rpc::Endpoint*> renewing_;  // Only the janitor's tasks use it.
};

}  // namespace leasehold::client
