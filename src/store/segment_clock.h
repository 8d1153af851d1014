// A segment's times must mean the same to every process that opens it. But each time namespace has
// its own CLOCK_BOOTTIME, and each process takes out only the steps that it has seen. So the
// segment records how far its time is ahead of the machine's.
#pragma once

#include <cstdlib>

#include "base/clock.h"
#include "store/node_state.h"

namespace leasehold::store {

class SegmentClock final : public Clock {
 public:
  SegmentClock(const Clock& clock, NodeState& state) : clock_(clock), state_(state) {
    const int64_t own = clock.lead().count() | 1;
    // An offset that no namespace can have now is damaged, or dates from before a reboot.
    const int64_t least = own - clock.now().count();
    if (state.clock_offset == 0 || state.clock_offset < least || state.clock_offset > kMostOffset)
      state.set_clock_offset(own);
    shift_ = Duration(state.clock_offset - own);
  }

  Time now() const override { return clock_.now() + shift_; }

  // Records any step that the clock has taken out since. Only one thread calls it.
  void note_steps() {
    const int64_t offset = (clock_.lead() + shift_).count() | 1;
    if (std::abs(offset - state_.clock_offset) > kLeastStep.count())
      state_.set_clock_offset(offset);
  }

 private:
  static constexpr int64_t kMostOffset = INT64_MAX / 2;  // The kernel's limit.
  static constexpr Duration kLeastStep = 1ms;

  const Clock& clock_;
  NodeState& state_;
  Duration shift_{0};
};

}  // namespace leasehold::store
