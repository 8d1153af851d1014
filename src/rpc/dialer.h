// Makes connections for a loop.
//
// Invariant: however many dials are under way, a process has one thread for all of them, and at
// most kMaxNames more that resolve names.
#pragma once

#include "wire/dial.h"
#include "wire/loop.h"

namespace leasehold::rpc {

class Dialer {
 public:
  static constexpr size_t kMaxNames = 8;
  using Done = std::function<void(Result<wire::Dialed>)>;

  // Throws std::system_error if the shared thread cannot start.
  Dialer(wire::Loop& loop, wire::Credentials credentials);
  Dialer(const Dialer&) = delete;
  Dialer& operator=(const Dialer&) = delete;
  ~Dialer() { cancel(); }

  // `done` runs on the loop. A failure comes after `pause`, which paces the caller's retries.
  void dial(std::string address, wire::Role role, wire::Identity wanted, Done done,
            Duration pause = {});
  // Drops the dials that are under way.
  void cancel();

 private:
  class Thread;

  wire::Loop& loop_;
  const wire::Credentials credentials_;
  std::shared_ptr<Thread> thread_;
};

}  // namespace leasehold::rpc
