#include "client/reads/copy_choice.h"

#include <gtest/gtest.h>

#include <random>

#include "rpc/waits.h"

namespace leasehold::client {
namespace {

using enum Merit;

size_t choose(std::initializer_list<Candidate> copies) { return choose_copy(copies); }

TEST(CopyChoice, TakesTheFavouriteWhileWaitsAreAlike) {
  EXPECT_EQ(choose({{kSound, 1, 100us}, {kSound, 2, 3ms}}), 1U);
  EXPECT_EQ(choose({{kSound, 2, 300ms}, {kSound, 1, 200ms}}), 0U);
}

TEST(CopyChoice, LeavesAFavouriteThatIsFarSlowerForTheQuickest) {
  EXPECT_EQ(choose({{kSound, 3, 30ms}, {kSound, 2, 5ms}, {kSound, 1, 1ms}}), 2U);
}

TEST(CopyChoice, PutsMeritBeforeAnyWait) {
  EXPECT_EQ(choose({{kSound, 2, 0s}, {kNear, 1, 1s}}), 1U);
  EXPECT_EQ(choose({{kSound, 1, 1s}, {kSuspect, 2, 0s}, {kUnusable, 3, 0s}}), 0U);
  EXPECT_EQ(choose({{kSlow, 3, 0s}, {kSound, 2, 1s}, {kSound, 1, 9ms}}), 2U);
}

TEST(CopyChoice, GivesOneNodeOfAPairWhicheverHeads) {
  std::mt19937_64 random(1);
  for (int i = 0; i < 1000; ++i) {
    const Candidate one{kSound, random(), random() % 20 * 1ms};
    const Candidate other{kSound, random(), random() % 20 * 1ms};
    ASSERT_NE(choose({one, other}), choose({other, one}));
  }
}

TEST(CopyChoice, SpreadsReadersAndPartitionsEvenlyOverAPair) {
  std::mt19937_64 random(1);
  for (const auto& [one, other] : {std::pair<NodeId, NodeId>{1, 2}, {random(), random()}}) {
    const uint64_t salt = random();
    int readers = 0;
    int partitions = 0;
    for (uint64_t i = 0; i < 4096; ++i) {
      const uint64_t own = random();
      readers += rank_of(one, own) > rank_of(other, own) ? 1 : 0;
      partitions += rank_of(one, salt + i) > rank_of(other, salt + i) ? 1 : 0;
    }
    EXPECT_NEAR(readers, 2048, 200);
    EXPECT_NEAR(partitions, 2048, 200);
  }
}

// A reader makes 100 calls a second. Its favourite takes 50 ms for half a minute, and the other 1.
TEST(CopyChoice, SeldomTriesASlowNodeAndReturnsOnceItHasRecovered) {
  std::array<rpc::Waits, 2> waits;
  Time now = 100s;
  const auto calls_to_favourite = [&](Duration its_wait, Duration time) {
    int calls = 0;
    for (const Time end = now + time; now < end; now += 10ms) {
      const size_t chosen =
          choose({{kSound, 2, waits[0].expected(now)}, {kSound, 1, waits[1].expected(now)}});
      waits[chosen].note(chosen == 0 ? its_wait : 1ms, now);
      calls += chosen == 0 ? 1 : 0;
    }
    return calls;
  };
  EXPECT_EQ(calls_to_favourite(1ms, 10s), 1000);
  EXPECT_LE(calls_to_favourite(50ms, 30s), 20);
  calls_to_favourite(1ms, 3s);
  EXPECT_EQ(calls_to_favourite(1ms, 10s), 1000);
}

}  // namespace
}  // namespace leasehold::client
