// The client's one background thread. It renews the leases of open views and long reads, sends the
// releases that could not leave at once, and trims idle rings. With nothing to do it sleeps.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <atomic>
#include <condition_variable>
#include <mutex>
#include <thread>

#include "base/clock.h"

namespace leasehold::client {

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
  void stop_renewing(Holding& holding);  // Waits for a renewal that is under way.

 private:
  void run();
  void renew_due(std::unique_lock<std::mutex>& lock);
  bool tidy(bool closing);

  Core& core_;
  std::atomic<bool> watching_{false};
  std::mutex mutex_;
  std::condition_variable changed_;
  absl::flat_hash_set<Holding*> renewed_;
  Holding* renewing_ = nullptr;
  Time next_renewal_ = kNever;
  bool woken_ = false;
  bool stopping_ = false;
  std::thread thread_;
};

}  // namespace leasehold::client
