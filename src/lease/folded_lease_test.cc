// Exact boundaries and limits. Random schedules against an oracle are in tests/model.
#include "lease/folded_lease.h"

#include <gtest/gtest.h>

#include <limits>
#include <map>
#include <utility>
#include <vector>

namespace leasehold::lease {
namespace {

constexpr Timing kTiming{.ttl = 30s, .skew = 1s};
constexpr Time kStart = 1h;
constexpr Duration kNextWindow = 251ms;

class FoldedLeaseTest : public testing::Test {
 protected:
  uint64_t grant(Duration at) { return book_.grant(lease_, kStart + at); }
  Released release(uint64_t token, Duration at) {
    return book_.release(lease_, token, kStart + at);
  }
  bool held(Duration at) const { return lease_.held(kStart + at); }

  LeaseBook book_{kTiming};
  FoldedLease lease_;
};

TEST_F(FoldedLeaseTest, TheLastReleaseFreesAtOnce) {
  const uint64_t first = grant(0s);
  const uint64_t second = grant(1ms);
  EXPECT_EQ(release(second, 2ms), Released::kCounted);
  EXPECT_TRUE(held(2ms));
  EXPECT_EQ(release(first, 2ms), Released::kCounted);
  EXPECT_FALSE(held(2ms));
}

TEST_F(FoldedLeaseTest, AReleaseCountsOnce) {
  const uint64_t token = grant(0s);
  grant(0s);
  EXPECT_EQ(release(token, 1ms), Released::kCounted);
  EXPECT_EQ(release(token, 1ms), Released::kDuplicate);
  EXPECT_TRUE(held(1ms));
  EXPECT_FALSE(book_.live(lease_, token, kStart + 1ms));
}

TEST_F(FoldedLeaseTest, ALateReleaseFallsBelowTheWatermark) {
  const uint64_t expired = grant(0s);
  grant(40s);
  EXPECT_EQ(release(expired, 41s), Released::kStale);
  EXPECT_TRUE(held(41s));
  EXPECT_EQ(book_.expired_holders(), 1U);
}

TEST_F(FoldedLeaseTest, EveryGrantLastsBetweenHalfAndThreeQuartersOfTheSkewPastItsTtl) {
  for (Duration at = 0s; at < 2s; at += 1ms) {
    grant(at);
    ASSERT_TRUE(held(at + 30s + 500ms - 1ns));
    ASSERT_FALSE(held(at + 30s + 750ms));
  }
}

TEST_F(FoldedLeaseTest, ACrashedHolderIsNotExtendedByLaterReaders) {
  grant(0s);
  uint64_t previous = grant(0s);
  for (Duration at = 100ms; at <= 20s; at += 100ms) release(std::exchange(previous, grant(at)), at);
  release(previous, 20s);
  EXPECT_EQ(lease_.expiry(), kStart + kTiming.span());
}

TEST_F(FoldedLeaseTest, StateIsNoLargerWithTenThousandHoldersThanWithTen) {
  // The same ten moments, each in a window of its own, with one holder or a thousand at each.
  const auto records_with = [](int holders) {
    LeaseBook book(kTiming);
    FoldedLease lease;
    for (int i = 0; i < holders; ++i) book.grant(lease, kStart + i / (holders / 10) * 1s);
    book.expire(lease, kStart + 10s);
    const size_t records = book.sealed_windows();
    book.expire(lease, kStart + 1min);
    EXPECT_EQ(book.expired_holders(), static_cast<uint64_t>(holders));
    return records;
  };
  EXPECT_EQ(records_with(10'000), records_with(10));
}

TEST_F(FoldedLeaseTest, RecordsAreBoundedByTimeWhateverTheHolders) {
  for (Duration at = 0s; at < 100s; at += 1ms) {
    grant(at);
    ASSERT_LE(book_.sealed_windows(), static_cast<size_t>(kTiming.span() / kTiming.window()));
  }
  book_.expire(lease_, kStart + 200s);
  EXPECT_EQ(book_.sealed_windows(), 0U);
}

TEST_F(FoldedLeaseTest, SealedWindowsDrainInAnyOrder) {
  std::vector<int> order{0, 1, 2, 3, 4};
  do {
    std::map<int, uint64_t> tokens;
    for (int i = 0; i < 5; ++i) tokens[i] = grant(i * kNextWindow);
    for (const int i : order) {
      ASSERT_EQ(lease_.expiry(), kStart + tokens.rbegin()->first * kNextWindow + kTiming.span());
      ASSERT_EQ(release(tokens.extract(i).mapped(), 4 * kNextWindow), Released::kCounted);
    }
    ASSERT_FALSE(held(0s));
    ASSERT_EQ(book_.sealed_windows(), 0U);
  } while (std::next_permutation(order.begin(), order.end()));
}

TEST_F(FoldedLeaseTest, AnEmptyPoolFoldsIntoTheOpenWindowAndIsCounted) {
  book_ = LeaseBook(kTiming, {.sealed_windows = 1});
  const std::vector<uint64_t> tokens{grant(0s), grant(1s), grant(2s)};
  EXPECT_EQ(book_.sealed_windows(), 1U);
  EXPECT_EQ(book_.pool_overflows(), 1U);
  EXPECT_TRUE(held(32s));
  for (const uint64_t token : tokens) EXPECT_EQ(release(token, 3s), Released::kCounted);
  EXPECT_FALSE(held(3s));
}

TEST_F(FoldedLeaseTest, AForgottenTokenIsLeftToExpire) {
  book_ = LeaseBook(kTiming, {.remembered_tokens = SpentSet::kBlockTokens});
  const uint64_t old = grant(0s);
  for (uint64_t i = 0; i < 2 * SpentSet::kBlockTokens; ++i) release(grant(0s), 0s);
  EXPECT_EQ(release(old, 1s), Released::kStale);
  EXPECT_TRUE(held(30s));
  EXPECT_FALSE(held(31s));
}

TEST_F(FoldedLeaseTest, ACountThatWouldWrapIsLeftToExpire) {
  const uint64_t first = grant(0s);
  lease_.count = std::numeric_limits<uint32_t>::max();
  grant(0s);
  release(grant(0s), 0s);
  EXPECT_TRUE(held(1s));
  grant(1s);
  release(first, 1s);
  book_.expire(lease_, kStart + 32s);
  EXPECT_FALSE(held(32s));
  EXPECT_EQ(book_.sealed_windows(), 0U);
}

// The worst of the stated load: all 10 million grants a second are in one shard, and each of the 1%
// that are never released seals a window of its own.
TEST_F(FoldedLeaseTest, NoLoadWithinTheStatedLimitsEmptiesThePoolOrForgetsAToken) {
  constexpr uint32_t kGrantsForALeak = 100;
  constexpr Duration kBetweenLeaks = Duration(1s) / 10'000'000 * kGrantsForALeak;
  std::vector<FoldedLease> leaked(kNextWindow / kBetweenLeaks);
  FoldedLease busy;
  const uint64_t first = grant(0s);
  for (Duration at = 0s; at < kTiming.span(); at += kBetweenLeaks) {
    book_.grant(leaked[at / kBetweenLeaks % leaked.size()], kStart + at);
    book_.grant(busy, kStart + at, kGrantsForALeak - 1);
  }
  EXPECT_GT(book_.sealed_windows(), 3'000'000U);
  EXPECT_EQ(book_.pool_overflows(), 0U);
  EXPECT_EQ(release(first, kTiming.span() - 1ns), Released::kCounted);
}

TEST_F(FoldedLeaseTest, AnInheritedExpiryCanOnlyExpire) {
  for (const Duration inherited : {10s, 100s}) {
    lease_.check = 0;
    lease_.expiry_ns = (kStart + inherited).count();
    book_.inherit(lease_, kStart, kNever);
    EXPECT_EQ(release(grant(1s), 2s), Released::kCounted);
    EXPECT_EQ(lease_.expiry(), kStart + inherited);
    book_.expire(lease_, kStart + inherited);
    EXPECT_EQ(lease_.expiry(), Time(0));
  }
}

TEST_F(FoldedLeaseTest, EachLeaseOfARunIsReleasedByItsOwnTokenOnce) {
  const uint64_t earlier = grant(0s);
  ASSERT_EQ(book_.grant(lease_, kStart + kNextWindow, 3), earlier + 3);
  for (const uint64_t token : {earlier + 3, earlier + 1, earlier}) {
    EXPECT_EQ(release(token, 1s), Released::kCounted);
    EXPECT_NE(release(token, 1s), Released::kCounted);
    EXPECT_TRUE(held(1s));
  }
  EXPECT_EQ(release(earlier + 2, 1s), Released::kCounted);
  EXPECT_FALSE(held(1s));
}

TEST(SpentSet, ARunThatCrossesBlocksIsRememberedWholeUntilItExpires) {
  constexpr uint32_t kBlock = SpentSet::kBlockTokens;
  for (const uint32_t before : {kBlock - 64, kBlock - 63, kBlock - 1, kBlock}) {
    for (const uint32_t count : {64U, 2 * kBlock + 1}) {
      SpentSet set(100 * kBlock);
      set.issue(1s, before);
      ASSERT_EQ(set.issue(2s, count), before + count);
      set.issue(1s, 2 * kBlock);
      set.trim(2s - 1ns);
      for (uint64_t token = before + 1; token <= before + count; ++token)
        ASSERT_TRUE(set.remembers(token) && set.spend(token) && !set.spend(token)) << token;
      set.trim(2s);
      EXPECT_FALSE(set.remembers(before + count));
    }
  }
}

TEST(SpentSet, RemembersItsLimitAndAtMostOneBlockMore) {
  constexpr uint64_t kLimit = 3 * SpentSet::kBlockTokens;
  SpentSet set(kLimit);
  for (uint64_t token = 1; token < 4 * kLimit; ++token) {
    ASSERT_EQ(set.issue(kNever), token);
    ASSERT_FALSE(set.spent(token));
    ASSERT_TRUE(set.spend(token));
    ASSERT_FALSE(set.spend(token));
    ASSERT_FALSE(set.remembers(token + 1));
    ASSERT_EQ(set.remembers(token - kLimit), token > kLimit);
    ASSERT_FALSE(set.remembers(token - kLimit - SpentSet::kBlockTokens));
  }
}

TEST(SpentSet, ForgetsABlockOnlyWhenAllItsLeasesHaveExpired) {
  SpentSet set(100 * SpentSet::kBlockTokens);
  set.issue(2s);
  for (uint64_t i = 0; i < SpentSet::kBlockTokens; ++i) set.issue(1s);
  set.trim(2s - 1ns);
  EXPECT_TRUE(set.remembers(1));
  set.trim(2s);
  EXPECT_FALSE(set.remembers(1));
  EXPECT_TRUE(set.remembers(set.last_issued()));
}

}  // namespace
}  // namespace leasehold::lease
