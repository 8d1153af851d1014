// The times are given, not measured.
#include "wire/spinner.h"

#include <gtest/gtest.h>

namespace leasehold::wire {
namespace {

// Counts the waits in a row that go straight to sleep, and lets the next one poll in vain.
int sleeps_before_polling(Spinner& spinner) {
  int sleeps = 0;
  while (sleeps < 1000 && !spinner.spin(1h)) ++sleeps;
  EXPECT_FALSE(spinner.spin(1h + 1ms));
  return sleeps;
}

TEST(Spinner, PollsEverMoreRarelyInVainAndAgainOnceItPays) {
  Spinner spinner;
  for (const int sleeps : {0, 0, 1, 3, 7, 15, 31, 63, 63})
    EXPECT_EQ(sleeps_before_polling(spinner), sleeps);
  for (int wait = 0; wait < 100; ++wait) {
    spinner.spin(1h);
    spinner.worked();
  }
  sleeps_before_polling(spinner);
  EXPECT_EQ(sleeps_before_polling(spinner), 0);
}

TEST(Spinner, StopsPollingWhenTheClockGoesBack) {
  Spinner spinner;
  EXPECT_TRUE(spinner.spin(1h));
  EXPECT_FALSE(spinner.spin(1h - 1s));
}

TEST(Spinner, StopsPollingForLongerEachTimeWhileOtherThreadsKeepTakingTheCore) {
  Spinner spinner;
  Time now = 1h;
  for (int offer = 0; offer < 100; ++offer) spinner.note_offer(now, offer < 7 ? 1ms : 2us);
  EXPECT_TRUE(spinner.spin(now));
  for (const Duration pause : {1600us, 3200us, 6400us}) {
    spinner.note_offer(now, 100us);
    EXPECT_FALSE(spinner.spin(now + pause - 1us));
    EXPECT_TRUE(spinner.spin(now += pause));
  }
  spinner.note_offer(now += 1s, 100us);
  EXPECT_TRUE(spinner.spin(now + 1600us));
}

}  // namespace
}  // namespace leasehold::wire
