#include "replication/peer_pace.h"

#include <gtest/gtest.h>

namespace leasehold::replication {
namespace {

// For three seconds. Gives the time of the last answer.
Time answer_every(PeerPace& pace, Duration gap, Duration took, uint64_t size = 0) {
  Time now{0};
  while (now < 3s) pace.note_answer(took, size, now += gap);
  return now;
}

TEST(PeerPace, ALinkThatIsSlowButOftenIdleIsNotBusy) {
  PeerPace pace;
  const Time now = answer_every(pace, 100ms, 50ms);
  EXPECT_NEAR(pace.busy(now), 0.5, 0.1);
  EXPECT_NEAR(pace.wait(now) / 1ms, 50, 1);
}

TEST(PeerPace, OneWithAQueueIsBusyUntilItsWritersHaveLeft) {
  PeerPace pace;
  const Time now = answer_every(pace, 300us, 50ms);
  EXPECT_GT(pace.busy(now + 40ms), 0.99);
  EXPECT_LT(pace.busy(now + 400ms), 0.6);
  EXPECT_NEAR(pace.wait(now + 400ms) / 1ms, 50, 1);
  EXPECT_EQ(pace.wait(now + 1min), 0s);
}

TEST(PeerPace, ALargeValueIsNoSlowWrite) {
  PeerPace pace;
  EXPECT_EQ(pace.busy(Time(1s)), 0);
  EXPECT_LT(pace.wait(answer_every(pace, 100ms, 100ms, 100 * kMiB)), 2ms);
}

}  // namespace
}  // namespace leasehold::replication
