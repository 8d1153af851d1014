#include "base/clock.h"

#include <gtest/gtest.h>

namespace leasehold {
namespace {

class SteadyTimeTest : public testing::Test {
 protected:
  void pass(Duration time) {
    boot_ += time;
    monotonic_ += time;
  }
  Duration elapsed() { return now() - start_; }

  Time boot_ = 100h;
  Time monotonic_ = 90h;

 private:
  Time now() {
    return time_.now([this] { return boot_; }, [this] { return monotonic_; });
  }

  SteadyTime time_;
  Time start_ = now();
};

TEST_F(SteadyTimeTest, CountsASuspend) {
  boot_ += 1h;
  pass(1s);
  EXPECT_EQ(elapsed(), 1h + 1s);
}

TEST_F(SteadyTimeTest, CountsAPauseThatAStepBackHides) {
  pass(3s);
  boot_ -= 3s;
  EXPECT_EQ(elapsed(), 3s);
}

TEST_F(SteadyTimeTest, GainsNothingFromStepsThatArePutRight) {
  for (int turn = 1; turn <= 20; ++turn) {
    boot_ += turn % 2 == 1 ? -450ms : 450ms;
    pass(2s);
    EXPECT_EQ(elapsed(), turn * 2s);
  }
}

TEST_F(SteadyTimeTest, NeitherGoesBackNorStopsWhenBothClocksStepBack) {
  pass(1s);
  EXPECT_EQ(elapsed(), 1s);
  pass(-10min);
  EXPECT_EQ(elapsed(), 1s);
  pass(1s);
  EXPECT_EQ(elapsed(), 2s);
}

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
