// A segment's times must mean the same to every process that opens it, and each time namespace has
// its own CLOCK_BOOTTIME. So the store keeps the time of the namespace that first opened it.
#pragma once

#include "base/clock.h"
#include "store/node_state.h"

namespace leasehold::store {

class SegmentClock final : public Clock {
 public:
  SegmentClock(const Clock& clock, NodeState& state) : clock_(clock) {
    const int64_t own = clock.namespace_offset().count() | 1;
    // An offset that no namespace can have now is damaged, or dates from before a reboot.
    const int64_t least = own - clock.now().count();
    if (state.clock_offset == 0 || state.clock_offset < least || state.clock_offset > kMostOffset)
      state.clock_offset = own;
    shift_ = Duration(state.clock_offset - own);
  }

  Time now() const override { return clock_.now() + shift_; }

 private:
  static constexpr int64_t kMostOffset = INT64_MAX / 2;  // The kernel's limit.

  const Clock& clock_;
  Duration shift_{0};
};

}  // namespace leasehold::store
