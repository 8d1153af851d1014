// The times are given, not measured.
#include "client/pace.h"

#include <gtest/gtest.h>
#include <sched.h>

#include <thread>

#include "base/units.h"
#include "wire/pin.h"

namespace leasehold::client {
namespace {

Usage used;
bool spare = false;

Pace make_pace() {
  spare = false;
  return Pace([] { return used; }, [] { return spare; });
}

enum class Sleeps : uint8_t { kNever, kBetweenCalls, kInCalls };

// Makes enough calls for that many verdicts, and gives the last.
bool wants_polling(Pace& pace, int verdicts, Duration each, Sleeps sleeps = Sleeps::kNever) {
  for (int call = 0; call < verdicts * Pace::kCalls; ++call) {
    used.cpu += each;
    used.sleeps += sleeps == Sleeps::kNever ? 0 : 1;
    if (sleeps == Sleeps::kInCalls) pace.note_sleep();
    pace.note_call();
  }
  return pace.wants_polling();
}

TEST(Pace, OnABusyHostWantsPollingOnlyForShortCallsWithNoPauses) {
  Pace pace = make_pace();
  EXPECT_FALSE(wants_polling(pace, 50, 500us));
  EXPECT_FALSE(wants_polling(pace, 50, 5us, Sleeps::kBetweenCalls));
  EXPECT_TRUE(wants_polling(pace, 50, 5us));
  EXPECT_TRUE(wants_polling(pace, 1, 500us));
  EXPECT_FALSE(wants_polling(pace, 1, 500us));
  EXPECT_TRUE(wants_polling(pace, 1, 5us));
}

TEST(Pace, WantsPollingForLongCallsWhileCoresAreSpare) {
  Pace pace = make_pace();
  spare = true;
  EXPECT_FALSE(wants_polling(pace, 50, 500us, Sleeps::kBetweenCalls));
  EXPECT_TRUE(wants_polling(pace, 50, 500us));
  spare = false;
  EXPECT_FALSE(wants_polling(pace, 2, 500us));
}

TEST(Pace, WantsPollingAtOnceForALargeTransferButNotForLong) {
  Pace pace = make_pace();
  pace.expect(kGiB);
  EXPECT_FALSE(pace.wants_polling());
  spare = true;
  pace.expect(kMiB);
  EXPECT_FALSE(pace.wants_polling());
  pace.expect(kGiB);
  EXPECT_TRUE(pace.wants_polling());
  EXPECT_FALSE(wants_polling(pace, 1, 5us, Sleeps::kBetweenCalls));
}

TEST(Pace, KeepsFromStationsForAWhileAfterARemoteNode) {
  Pace pace = make_pace();
  pace.note_remote_node();
  EXPECT_TRUE(wants_polling(pace, 2, 500us, Sleeps::kBetweenCalls));
  EXPECT_FALSE(wants_polling(pace, 20, 500us, Sleeps::kBetweenCalls));
}

TEST(Pace, AThreadWithOneCoreHasNoneToSpare) {
  const std::jthread confined([] {
    ASSERT_TRUE(wire::Pin().set(sched_getcpu()));
    EXPECT_FALSE(cores_to_spare());
  });
}

TEST(Pace, TriesPollingEverMoreRarelyWhileThePollerLacksACore) {
  Pace pace = make_pace();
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
