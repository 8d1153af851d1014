// A function that a worker thread runs for a coroutine, and the reads that it has made. They count
// once the coroutine has the outcome, so that a cancellation uses none. The GIL guards it.
//
// Invariant: the function sees the effect of its own reads, and no call of its fails for want of
// memory that they hold. So some count sooner: see begin_call() and make_room().
#pragma once

#include <list>
#include <optional>

#include "held_reads.h"
#include "rpc/thread.h"

namespace leasehold::python {

// The keys on whose existence a call's answer depends.
using LookedUp = std::optional<Keys>;
inline constexpr LookedUp kAnyKey = std::nullopt;

class CallScope {
 public:
  CallScope() = default;
  CallScope(const CallScope&) = delete;
  CallScope& operator=(const CallScope&) = delete;

  // A call that looks keys up counts their earlier reads, and the oldest of too many. The
  // first after a cancellation raises, and later ones may clean up.
  void begin_call(LookedUp looked_up);
  // For a put that has been refused. Counts all, and says whether there were any.
  bool make_room();
  void hold(HeldReads reads);
  HeldReads take_reads();

  void cancel();  // Gives the reads back.
  void raise_if_cancelled();
  // For a call that is beginning. It is null for one that cleans up after a cancellation.
  const rpc::Cancelled* cancellation() const { return told_of_it_ ? nullptr : &cancelled_; }

 private:
  void count_reads_of(Keys keys);
  void count_oldest();

  std::list<HeldReads> held_;
  rpc::Cancelled cancelled_{false};
  bool told_of_it_ = false;
};

}  // namespace leasehold::python
