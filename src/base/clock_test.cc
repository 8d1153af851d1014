#include "base/clock.h"

#include <gtest/gtest.h>

namespace leasehold {
namespace {

TEST(ForwardTime, FollowsAClockThatGoesForward) {
  ManualClock clock;
  ForwardTime time(clock);
  EXPECT_EQ(time.now(), clock.now());
  clock.advance(1h);
  EXPECT_EQ(time.now(), clock.now());
}

TEST(ForwardTime, NeitherGoesBackNorStopsAfterBackwardSteps) {
  ManualClock clock;
  ForwardTime time(clock);
  for (const Duration step : {Duration(1ns), Duration(10min), Duration(5h)}) {
    const Time before = time.now();
    clock.advance(-step);
    EXPECT_EQ(time.now(), before);
    clock.advance(1s);
    EXPECT_EQ(time.now(), before + 1s);
  }
}

}  // namespace
}  // namespace leasehold
