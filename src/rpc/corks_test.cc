#include "rpc/corks.h"

#include <gtest/gtest.h>

namespace leasehold::rpc {
namespace {

TEST(Rides, AreLikelyOnlyWhileRequestsFollowReleasesInTime) {
  Rides rides;
  Time now = 1s;
  const auto release_and_ask = [&](Duration gap) {
    rides.note_release(now += 10 * kLongestCork);
    rides.note_request(now += gap);
    return rides.are_likely();
  };
  for (int i = 0; i < 8; ++i) EXPECT_FALSE(release_and_ask(kLongestCork));
  EXPECT_FALSE(release_and_ask(kLongestCork / 2));
  EXPECT_FALSE(release_and_ask(kLongestCork / 2));
  EXPECT_TRUE(release_and_ask(kLongestCork / 2));
  for (int i = 0; i < 7; ++i) release_and_ask(kLongestCork);
  EXPECT_FALSE(rides.are_likely());
}

TEST(Rides, AreNotMadeLikelyByABurstOfReleases) {
  Rides rides;
  for (Time now = 1s; now < 1s + 100 * kLongestCork; now += kLongestCork / 10) {
    rides.note_release(now);
    EXPECT_FALSE(rides.are_likely());
  }
}

}  // namespace
}  // namespace leasehold::rpc
