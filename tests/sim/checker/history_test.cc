// The checker must excuse a second version of a put only where an operator has undone the first.
#include "../history.h"

#include <gtest/gtest.h>

namespace leasehold::sim {
namespace {

// A put is acknowledged with version 20, and its copies are lost at 5 s.
std::string verdict_on_read(Version version, Time at, bool recovered) {
  History history;
  KeyHistory& key = history.keys["k"];
  key.calls = {{Call::Kind::kPut, Call::Answer::kYes, 1s, 2s, 7, 20},
               {Call::Kind::kGet, Call::Answer::kYes, at, at + 1s, 7, version}};
  key.losses = {5s};
  if (recovered) key.reversions = {{5s, 30}};
  World world(1, false);
  check(history, world);
  return world.violation().substr(0, 4);
}

TEST(History, RecoverMayBringBackAnEarlierAttempt) { EXPECT_EQ(verdict_on_read(10, 6s, true), ""); }

TEST(History, NothingElseGivesAPutASecondVersion) {
  EXPECT_EQ(verdict_on_read(10, 6s, false), "once");
  EXPECT_EQ(verdict_on_read(10, 3s, true), "once");
  EXPECT_EQ(verdict_on_read(25, 6s, true), "once");
  EXPECT_EQ(verdict_on_read(40, 6s, true), "once");
}

}  // namespace
}  // namespace leasehold::sim
