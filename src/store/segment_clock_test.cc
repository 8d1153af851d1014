#include "store/segment_clock.h"

#include <gtest/gtest.h>

namespace leasehold::store {
namespace {

// One process's clock on a machine whose own has stepped back by `taken_out` under it.
struct ProcessClock final : Clock {
  explicit ProcessClock(const Time& of_machine) : machine(of_machine) {}
  Time now() const override { return machine + taken_out; }
  Duration lead() const override { return taken_out; }

  const Time& machine;
  Duration taken_out{0};
};

TEST(SegmentClock, GoesOnInTheNextProcessFromTheStepsThatTheLastOneSaw) {
  NodeState state{};
  ASSERT_TRUE(state.verify().ok());
  Time machine = 10h;
  ProcessClock first(machine);
  SegmentClock before(first, state);
  machine -= 1h;
  first.taken_out = 1h;
  before.note_steps();
  EXPECT_TRUE(state.verify().ok());

  const ProcessClock second(machine);
  EXPECT_EQ(SegmentClock(second, state).now(), before.now());
}

TEST(SegmentClock, ShowsNeitherAStepBetweenTwoProcessesNorItsCorrection) {
  NodeState state{};
  ASSERT_TRUE(state.verify().ok());
  Time machine = 10h;
  const ProcessClock clock(machine);
  ManualClock running;
  const Time before = SegmentClock(clock, state, &running).now();
  running.advance(5s);
  machine += 5s - 1h;
  EXPECT_EQ(SegmentClock(clock, state, &running).now(), before + 5s);
  running.advance(-10min);
  const SegmentClock after(clock, state, &running);
  EXPECT_EQ(after.now(), before + 5s);
  machine += 1h;
  EXPECT_EQ(after.now(), before + 5s);
}

}  // namespace
}  // namespace leasehold::store
