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

TEST(Spinner, WithManyPeersLosesUnderAHundredthOfTheTimeToProgramsThatKeepTheCore) {
  Spinner spinner;
  const auto polls_at = [&](Time now) {
    return Spinner(spinner).spin(now, Spinner::kFewPeers + 1);
  };
  Time now = 1h;
  for (int offer = 0; offer < 100; ++offer) spinner.note_offer(now, offer < 4 ? 1ms : 400us, true);
  EXPECT_TRUE(polls_at(now));
  for (int offer = 0; offer < 3; ++offer) {
    spinner.note_offer(now, 3ms, true);
    EXPECT_FALSE(polls_at(now + 383ms));
    EXPECT_TRUE(polls_at(now += 384ms));
  }
  spinner.note_offer(now, 1h, true);  // As when the process was stopped.
  EXPECT_TRUE(polls_at(now + 1s));
}

TEST(Spinner, WithFewPeersPollsBrieflyOnlyBesideProgramsThatKeepTheCore) {
  Spinner spinner;
  const auto polls_long_at = [&](Time now) {
    Spinner copy = spinner;
    EXPECT_TRUE(copy.spin(now, 1));
    return copy.spin(now + 100us, 1);
  };
  for (int offer = 0; offer < 1000; ++offer) spinner.note_offer(1h, 600us, false);
  EXPECT_TRUE(polls_long_at(1h));  // Those were the turns of other pollers.
  for (int offer = 0; offer < 100 && polls_long_at(1h); ++offer)
    spinner.note_offer(1h, 10ms, false);
  EXPECT_FALSE(polls_long_at(1h + 19ms));
  EXPECT_TRUE(polls_long_at(1h + 20ms));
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
