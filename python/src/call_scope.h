// A function that a worker thread runs for a coroutine, and the reads that it has made. They count
// once the coroutine has the outcome, so that a cancellation uses none. The GIL guards it.
//
// Invariant: the function sees the effect of its own reads, and does not wait for ever for memory
// that they hold. So some count sooner: see begin_call(), make_room() and stop_sparing().
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <list>
#include <optional>

#include "held_reads.h"
#include "inner_call.h"
#include "rpc/thread.h"

namespace leasehold::python {

// The keys on whose existence a call's answer depends.
using LookedUp = std::optional<Keys>;
inline constexpr LookedUp kAnyKey = std::nullopt;

class CallScope {
 public:
  // watch(scope, client) is to call stop_sparing() if the nodes need the room.
  explicit CallScope(nanobind::object watch) : watch_(std::move(watch)) {}
  CallScope(const CallScope&) = delete;
  CallScope& operator=(const CallScope&) = delete;

  // A call that looks keys up counts their earlier reads, and the oldest of too many. It spares
  // those whose values the function still has. The first call of each task after a cancellation
  // raises, and later ones may clean up.
  void begin_call(LookedUp looked_up);
  // For a put that has been refused. Counts all, and says whether there were any.
  bool make_room();
  void hold(HeldReads reads);
  HeldReads take_reads();

  // Null unless it spares reads, and nobody is watching. The caller must then call it.
  nanobind::handle begin_watch();
  // How many calls have read. If no read is spared it gives nothing, and the watch has ended.
  std::optional<uint64_t> progress();
  void end_watch() { watched_ = false; }
  void stop_sparing();

  // It runs for a function under `outer`, which holds the reads that were made before it.
  void begin_under(CallScope& outer);
  // Has cancel() run `stop`, unless the call cleans up after a cancellation.
  void adopt(InnerCall& call, std::function<void()> stop);
  InnerCall& as_inner_call() { return as_inner_call_; }

  // The function has ended. A task's traceback may hold this scope, in a cycle that Python misses.
  void forget_tasks() { told_.clear(); }

  void cancel();  // Gives the reads back.
  void raise_if_cancelled();
  // For a call that is beginning. It is null for one that cleans up after a cancellation.
  const rpc::Cancelled* cancellation() const { return is_cleaning_up() ? nullptr : &cancelled_; }

 private:
  bool is_cleaning_up() const;
  void count_before(LookedUp looked_up);
  CallScope& outer() const { return *nanobind::inst_ptr<CallScope>(outer_); }
  void count_reads_of(Keys keys);
  void count_oldest();
  void count_if(absl::FunctionRef<bool(const HeldReads&)> is_due);

  std::list<HeldReads> held_;  // The newest are first.
  absl::flat_hash_map<KeyHash, size_t> held_keys_;
  uint64_t calls_ = 0;
  uint64_t calls_at_lookup_ = 0;
  uint64_t look_again_at_ = 0;  // In calls. A look takes as long as there are reads.
  nanobind::object watch_;
  bool may_spare_ = true;
  bool spares_ = false;
  bool watched_ = false;
  rpc::Cancelled cancelled_{false};
  nanobind::set told_;  // The asyncio tasks that have heard of it. None stands for the thread.
  nanobind::object outer_;
  std::shared_ptr<InnerCall::Group> inner_calls_ = std::make_shared<InnerCall::Group>();
  InnerCall as_inner_call_;
};

[[noreturn]] void raise_cancelled();

}  // namespace leasehold::python
