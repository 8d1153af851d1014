// The times are given, not measured.
#include "wire/spinner.h"

#include <gtest/gtest.h>

namespace leasehold::wire {
namespace {

// Counts the waits in a row that go straight to sleep, and lets the next one poll in vain.
int sleeps_before_polling(Spinner& spinner) {
  int sleeps = 0;
  while (sleeps < 1000 && !spinner.spin(1h, 1)) ++sleeps;
  EXPECT_FALSE(spinner.spin(1h + 1ms, 1));
  return sleeps;
}

TEST(Spinner, PollsEverMoreRarelyInVainAndAgainOnceItPays) {
  Spinner spinner;
  for (const int sleeps : {0, 0, 1, 3, 7, 15, 31, 63, 63})
    EXPECT_EQ(sleeps_before_polling(spinner), sleeps);
  for (int wait = 0; wait < 100; ++wait) {
    spinner.spin(1h, 1);
    spinner.worked();
  }
  sleeps_before_polling(spinner);
  EXPECT_EQ(sleeps_before_polling(spinner), 0);
}

TEST(Spinner, StopsPollingWhenTheClockGoesBack) {
  Spinner spinner;
  EXPECT_TRUE(spinner.spin(1h, 1));
  EXPECT_FALSE(spinner.spin(1h - 1s, 1));
}

TEST(Spinner, WithManyPeersPollsOnlyForAsLongAsAWakeUpTakes) {
  for (const size_t peers : {Spinner::kFewPeers, Spinner::kFewPeers + 1}) {
    Spinner spinner;
    EXPECT_TRUE(spinner.spin(1h, peers, 1h));
    EXPECT_EQ(spinner.spin(1h + 60us, peers, 1h), peers == Spinner::kFewPeers);
  }
}

TEST(Spinner, LosesUnderAHundredthOfTheTimeToProgramsThatKeepTheCore) {
  Spinner spinner;
  const auto polls_at = [&](Time now) { return Spinner(spinner).spin(now, 1); };
  Time now = 1h;
  for (int offer = 0; offer < 100; ++offer) spinner.note_offer(now, offer < 4 ? 1ms : 400us);
  EXPECT_TRUE(polls_at(now));
  for (int offer = 0; offer < 3; ++offer) {
    spinner.note_offer(now, 3ms);
    EXPECT_FALSE(polls_at(now + 383ms));
    EXPECT_TRUE(polls_at(now += 384ms));
  }
  spinner.note_offer(now, 1h);  // As when the process was stopped.
  EXPECT_TRUE(polls_at(now + 1s));
}

}  // namespace
}  // namespace leasehold::wire
