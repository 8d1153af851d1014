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

TEST(Courtesy, OutlastsOneLongAbsence) {
  Courtesy courtesy;
  for (int i = 0; i < 100; ++i) courtesy.note(1h, i == 50 ? Duration(1s) : 20us);
  EXPECT_TRUE(courtesy.in_force(1h));
}

TEST(Courtesy, PausesWhenRareLongAbsencesTakeMostOfTheTime) {
  Courtesy courtesy;
  for (int i = 0; i < 300; ++i) courtesy.note(1h, i % 30 == 0 ? 10ms : 10us);
  EXPECT_FALSE(courtesy.in_force(1h));
}

TEST(Courtesy, PausesBesideProgramsThatComputeForLongerEachTimeButNotForEver) {
  Courtesy courtesy;
  Time now = 1h;
  std::vector<Duration> pauses;
  while (pauses.size() < 7) {
    for (int i = 0; i < 100 && courtesy.in_force(now); ++i) courtesy.note(now, 10ms);
    const Time began = now;
    EXPECT_TRUE(courtesy.in_force(now - 1min));
    while (!courtesy.in_force(now) && now < began + 1min) now += 1ms;
    pauses.push_back(now - began);
  }
  EXPECT_EQ(pauses, (std::vector<Duration>{20ms, 80ms, 320ms, 1280ms, 5s, 5s, 5s}));
}

}  // namespace
}  // namespace leasehold::wire
