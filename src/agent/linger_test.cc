#include "agent/linger.h"

#include <gtest/gtest.h>

namespace leasehold::agent {
namespace {

class LingerTest : public testing::Test {
 protected:
  Duration wait_after(int replies, Duration round_trip) {
    for (int i = 0; i < replies; ++i) linger_.note_round_trip(round_trip, now_ += 1ms);
    return linger_.wait(now_);
  }

  Linger linger_;
  Time now_ = 1h;
};

TEST_F(LingerTest, DistanceAndOneStallAreNoReasonToWait) {
  EXPECT_EQ(wait_after(100, 80ms), 0s);
  EXPECT_EQ(wait_after(1, 5s), 0s);
}

TEST_F(LingerTest, GrowsWithTheQueueAndEndsWithIt) {
  wait_after(1, 1ms);
  const Duration loaded = wait_after(200, 31ms);
  EXPECT_TRUE(loaded > 19ms && loaded <= 20ms);
  EXPECT_EQ(wait_after(200, 5s), 50ms);
  EXPECT_EQ(wait_after(50, 1ms), 0s);
}

TEST_F(LingerTest, ALinkThatHasGoneIdleDoesNotWait) {
  wait_after(1, 1ms);
  ASSERT_GT(wait_after(200, 100ms), 0s);
  EXPECT_EQ(linger_.wait(now_ += 1s), 0s);
  EXPECT_EQ(wait_after(1, 1ms), 0s);
}

}  // namespace
}  // namespace leasehold::agent
