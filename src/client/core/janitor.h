// A client's work in the background. It renews the leases of open views and long reads, sends the
// releases that could not leave at once, and the counts that have no answer, fences off
// abandoned writes, complains of those that it alone cannot reach, trims idle rings, and lets go of
// dead nodes' segments.
//
// Invariant: it touches a Holding only under its own mutex, and never waits while it holds that.
// Each node's chores are tasks of their own, so a silent node delays no other's.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <atomic>

#include "rpc/endpoint.h"
#include "rpc/executor.h"

namespace leasehold::client {

class Core;
class Holding;

class Janitor {
 public:
  explicit Janitor(Core& core) : core_(core) {}
  // Waits for the counts, and makes a last, brief attempt to deliver the releases.
  ~Janitor();

  // There may be chores soon. This is cheap when it knows already.
  void look_later() {
    if (!watching_.load()) wake();
  }
  void wake();
  // Whether it has its thread. If that could not be started, each wake() tries again, as does this.
  bool running();

  void keep_renewed(Holding& holding);
  // A renewal that is under way still gives the holding its token, until forget().
  void stop_renewing(Holding& holding);
  void forget(Holding& holding);
  // For a call that waits on a connection, which may be the only one that the node allows. It makes
  // the renewals there that have failed for want of another.
  void renew_here(rpc::Endpoint& node);

  // Makes a brief attempt, on this thread, to deliver those nodes' releases.
  void confirm(std::span<rpc::Endpoint* const> nodes, Duration limit);

 private:
  class Renewals;

  void run();
  void renew_due();
  // Gives how long it may be until the next look.
  Duration tidy();
  void resend_counts();
  void fence_old_writes();
  void watch_for_cuts();
  // Also sends again those from before `cutoff` that its reply did not confirm.
  void confirm_releases(rpc::Endpoint& node, Time cutoff);

  Core& core_;
  std::atomic<bool> watching_{false};
  std::atomic<bool> running_{false};
  std::atomic<bool> any_unsent_{false};
  Mutex mutex_;
  // By node, its last renewals if they never left.
  absl::flat_hash_map<rpc::Endpoint*, std::shared_ptr<Renewals>> unsent_ ABSL_GUARDED_BY(mutex_);
  absl::flat_hash_map<Holding*, Time> renewed_ ABSL_GUARDED_BY(mutex_);  // With when to renew each.
  absl::flat_hash_set<Holding*> asked_for_ ABSL_GUARDED_BY(mutex_);
  Time next_renewal_ ABSL_GUARDED_BY(mutex_) = kNever;
  bool woken_ ABSL_GUARDED_BY(mutex_) = false;
  bool stopping_ ABSL_GUARDED_BY(mutex_) = false;
  std::shared_ptr<rpc::Task> task_ ABSL_GUARDED_BY(mutex_);
  // The nodes with such a chore under way. Only the tasks use these.
  absl::flat_hash_set<rpc::Endpoint*> renewing_;
  absl::flat_hash_set<rpc::Endpoint*> releasing_;
  absl::flat_hash_set<rpc::Endpoint*> watched_;
  rpc::Executor executor_;
};

}  // namespace leasehold::client
