// A segment's times must mean the same to every process that opens it. But each time namespace has
// its own CLOCK_BOOTTIME, and each process takes out only the steps that it has seen. So the
// segment records how far its time is ahead of the machine's.
//
// No process sees a step that comes between two of them. So the segment also records its last time,
// and its lead over the machine's running clock, neither of which can fall.
#pragma once

#include <optional>

#include <cstdlib>

#include "base/clock.h"
#include "store/node_state.h"

namespace leasehold::store {

class SegmentClock final : public Clock {
 public:
  SegmentClock(const Clock& clock, NodeState& state, const Clock* running = nullptr)
      : clock_(clock), running_(running), state_(state) {
    const int64_t own = clock.lead().count() | 1;
    // An offset that no namespace can have now is damaged, or dates from before a reboot.
    const int64_t least = own - clock.now().count();
    if (state.clock_offset == 0 || state.clock_offset < least || state.clock_offset > kMostOffset)
      state.set_clock_offset(own);
    shift_ = Duration(state.clock_offset - own);
    if (running != nullptr) take_out_unseen_step();
  }

  Time now() const override {
    const Time own = clock_.now() + shift_;
    return least_lead_ ? std::max(own, running_->now() + *least_lead_) : own;
  }

  // Records any step that the clock has taken out since. Only one thread calls it.
  void note_steps() {
    const int64_t offset = (clock_.lead() + shift_).count() | 1;
    if (std::abs(offset - state_.clock_offset) > kLeastStep.count())
      state_.set_clock_offset(offset);
    if (running_ != nullptr) note_time();
  }

 private:
  static constexpr int64_t kMostOffset = INT64_MAX / 2;  // The kernel's limit.
  static constexpr Duration kLeastStep = 1ms;

  // It is not added to the shift, or the step's correction would end every ttl and lease.
  void take_out_unseen_step() {
    if (state_.last_time != 0 && state_.last_time_check.accepts(sum())) {
      const Time running = running_->now();
      const Duration lead =
          std::max(Duration(state_.lead_over_running), Time(state_.last_time) - running);
      if (running + lead > now() + kLeastStep) least_lead_ = lead;
    }
    note_time();
  }

  void note_time() {
    const Time time = now();  // First, so that a delay cannot add to the lead.
    const Duration lead = time - running_->now();
    state_.last_time_check.during([&] {
      state_.lead_over_running = lead.count();
      state_.last_time = time.count();
      return sum();
    });
  }

  uint32_t sum() const { return Check::sum(state_.last_time, state_.lead_over_running); }

  const Clock& clock_;
  const Clock* running_;
  NodeState& state_;
  Duration shift_{0};
  std::optional<Duration> least_lead_;
};

}  // namespace leasehold::store
