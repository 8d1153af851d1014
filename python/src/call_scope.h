// A function that a worker thread runs for a coroutine, and the reads that it has made. They count
// once the coroutine has the outcome, so that a cancellation uses none. The GIL guards it.
//
// Invariant: the function sees the effect of its own reads, and does not wait for memory that they
// hold. So some count sooner: see begin_call().
#pragma once

#include <list>
#include <optional>

#include "held_reads.h"

namespace leasehold::python {

class CallScope {
 public:
  CallScope() = default;
  CallScope(const CallScope&) = delete;
  CallScope& operator=(const CallScope&) = delete;

  // A call that only reads counts the earlier reads of its keys, and the oldest of too many. Any
  // other counts all. The first after a cancellation raises, and later ones may clean up.
  void begin_call(std::optional<Keys> looked_up);
  void hold(HeldReads reads);
  HeldReads take_reads();

  void cancel();  // Gives the reads back.
  void raise_if_cancelled();

 private:
  enum class State : uint8_t { kRunning, kCancelled, kToldOfIt };

  void count_reads_of(Keys keys);
  void count_oldest();

  std::list<HeldReads> held_;
  State state_ = State::kRunning;
};

}  // namespace leasehold::python
