// The client's one background thread. It renews the leases of open views and long reads, sends the
// releases that could not leave at once, trims idle rings, and lets go of dead nodes' segments.
//
// Invariant: it touches a Holding only under its own mutex, and never waits while it holds that. So
// no caller waits for it, and a silent node delays the others' chores by one attempt at most.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <condition_variable>
#include <thread>

#include "base/clock.h"
#include "base/mutex.h"

namespace leasehold::client {

class Call;
class Core;
class Holding;

class Keeper {
 public:
  explicit Keeper(Core& core) : core_(core) {}
  // Makes a last, brief attempt to deliver the releases.
  ~Keeper();

  // There may be chores soon. This is cheap when it knows already.
  void look_later() {
    if (!watching_.load()) wake();
  }
  void wake();

  void keep_renewed(Holding& holding);
  void stop_renewing(Holding& holding);

 private:
  class Renewals;

  Call chore(Duration limit, bool urgent);
  void run();
  void renew_due();
  bool tidy(bool closing);

  Core& core_;
  std::atomic<bool> watching_{false};
  Mutex mutex_;
  std::condition_variable_any changed_;
  absl::flat_hash_map<Holding*, Time> renewed_ ABSL_GUARDED_BY(mutex_);  // With when to renew each.
  Time next_renewal_ ABSL_GUARDED_BY(mutex_) = kNever;
  bool woken_ ABSL_GUARDED_BY(mutex_) = false;
  bool stopping_ ABSL_GUARDED_BY(mutex_) = false;
  std::thread thread_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace leasehold::client
