// Tasks that work for one call, so that its slow steps overlap. They share one thread of the
// client, and its connections.
#pragma once

#include <absl/functional/function_ref.h>

#include "client/core/call.h"

namespace leasehold::client {

// How many pieces one call keeps on their way: enough to fill a link while most wait their turn.
inline constexpr size_t kHelpers = 128;
inline constexpr size_t kCopiers = 8;

// Each starts its thread at first use.
struct HelperThreads {
  rpc::Executor helpers;
  rpc::Executor getters;  // See Arrivals. Its tasks may wait for helpers.
  std::array<rpc::Executor, kCopiers> copiers;
};

// Runs `step` over and over on each of `count` tasks, until it gives false there. Steps give way to
// each other only where they wait for a node, so they need no lock. Each has a Call of its own,
// which is interrupted if `call` is. In a child that is forked meanwhile, it returns at once, and a
// step may have been half way through anything. Steps that block, or copy more than one core can,
// are instead spread over that many of the client's `copiers`, and then do need locks. The caller
// runs `meanwhile` every 20 ms. If that gives false, the steps are interrupted and `call` is not.
Result<> run_helpers(Call& call, size_t count, absl::FunctionRef<bool(Call&)> step,
                     size_t copiers = 0, const std::function<bool()>& meanwhile = {});

// A task that works beside its caller. Its end interrupts the task, and waits for it. The caller
// must be able to do without the work, which is left undone if no thread can be started.
class Sideline {
 public:
  Sideline(Core& core, std::function<void()> work);
  Sideline(const Sideline&) = delete;
  Sideline& operator=(const Sideline&) = delete;
  ~Sideline();

  // Lets the work end by itself, unless the caller is interrupted.
  Result<> await() const;

 private:
  Core& core_;
  std::atomic<bool> ended_{false};
  std::shared_ptr<rpc::Task> task_;
};

}  // namespace leasehold::client
