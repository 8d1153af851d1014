// Makes connections for a loop. Resolving a name may block, so each dial has a thread of its own.
#pragma once

#include <future>

#include "wire/dial.h"
#include "wire/loop.h"

namespace leasehold::wire {

// Only the loop's thread may use it, and the loop must stop before it is destroyed.
class Dialer {
 public:
  Dialer(Loop& loop, Credentials credentials) : loop_(loop), credentials_(std::move(credentials)) {}

  // `done` runs on the loop. A failure comes after `pause`, which paces the caller's retries.
  void dial(std::string address, Role role, Identity wanted,
            std::function<void(Result<Dialed>)> done, Duration pause = {});
  void join() { dials_.clear(); }

 private:
  Loop& loop_;
  const Credentials credentials_;
  std::vector<std::future<void>> dials_;
};

}  // namespace leasehold::wire
