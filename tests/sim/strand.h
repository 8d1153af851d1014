// A thread of a client's process. It is a fiber, and runs in no time from one wait to the next.
#pragma once

#include "host.h"
#include "rpc/fiber.h"
#include "rpc/thread.h"

namespace leasehold::sim {

class Strand {
 public:
  Strand(Host& host, Action body) : host(host), world_(host.fleet.world), body_(std::move(body)) {}

  static std::shared_ptr<Strand> start(Host& host, Action body);
  static Strand* running();  // Null outside one.

  // Call on the strand. It may return early.
  void block(Time until);
  // The same. A strand that does this without end, and never blocks, fails a check.
  Time read_clock();
  void wake();
  void join();

  const std::shared_ptr<Strand>& self() const { return self_; }

  Host& host;

 private:
  void resume_after(Duration delay);
  void resume();

  World& world_;
  Action body_;
  // Until it ends. One that a broken promise cuts short is leaked, since it cannot be unwound.
  std::shared_ptr<Strand> self_;
  std::shared_ptr<Strand> joiner_;
  std::unique_ptr<rpc::Fiber> fiber_;
  rpc::ThreadState state_{.spinner = wire::Spinner::never()};
  uint64_t turns_ = 0;
  size_t readings_ = 0;  // In this turn.
  bool woken_ = false;
};

}  // namespace leasehold::sim
