// The times are given, not measured.
#include "client/pace.h"

#include <gtest/gtest.h>

namespace leasehold::client {
namespace {

Pace::Usage used;

enum class Sleeps : uint8_t { kNever, kBetweenCalls, kInCalls };

// Makes enough calls for that many verdicts, and gives the last.
bool wants_polling(Pace& pace, int verdicts, Duration each, Sleeps sleeps = Sleeps::kNever) {
  for (int call = 0; call < verdicts * Pace::kCalls; ++call) {
    used.cpu += each;
    used.sleeps += sleeps == Sleeps::kNever ? 0 : 1;
    if (sleeps == Sleeps::kInCalls) pace.note_sleep();
    pace.note_call([] { return used; });
  }
  return pace.wants_polling();
}

TEST(Pace, WantsPollingOnlyForShortCallsWithNoPauses) {
  Pace pace;
  EXPECT_FALSE(wants_polling(pace, 50, 500us));
  EXPECT_FALSE(wants_polling(pace, 50, 5us, Sleeps::kBetweenCalls));
  EXPECT_TRUE(wants_polling(pace, 50, 5us));
  EXPECT_TRUE(wants_polling(pace, 1, 500us));
  EXPECT_FALSE(wants_polling(pace, 1, 500us));
  EXPECT_TRUE(wants_polling(pace, 1, 5us));
}

TEST(Pace, TriesPollingEverMoreRarelyWhileThePollerLacksACore) {
  Pace pace;
  wants_polling(pace, 1, 500us);
  std::vector<int> waits;
  while (waits.size() < 7) {
    int verdicts = 1;
    while (!wants_polling(pace, 1, 5us, Sleeps::kInCalls) && verdicts < 5000) ++verdicts;
    waits.push_back(verdicts);
    EXPECT_FALSE(wants_polling(pace, 2, 5us, Sleeps::kInCalls));
  }
  EXPECT_EQ(waits, (std::vector{1, 4, 16, 64, 256, 1024, 1024}));
}

}  // namespace
}  // namespace leasehold::client
