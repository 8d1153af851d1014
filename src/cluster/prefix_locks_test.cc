#include "cluster/prefix_locks.h"

#include <gtest/gtest.h>

#include "cluster/lock_reports.h"

namespace leasehold::cluster {
namespace {

class PrefixLocksTest : public testing::Test {
 protected:
  using enum wire::LockPrefix::Use;

  bool takes(const wire::LockPrefix& request) {
    const PrefixLocks::Answer answer = locks_.apply(request, now_);
    return answer.status == wire::Status::kOk && answer.rival_lasts == 0s;
  }

  PrefixLocks locks_;
  Time now_ = 1s;
};

TEST_F(PrefixLocksTest, ALoadShutsOutThoseOfOverlappingPrefixes) {
  for (int renewals = 0; renewals < 2; ++renewals) EXPECT_TRUE(takes({"a/b/", 1}));
  for (const char* prefix : {"a/", "a/b/", "a/b/c/"}) {
    EXPECT_FALSE(takes({prefix, 2}));
    EXPECT_TRUE(locks_.is_changing(prefix, now_));
  }
  EXPECT_FALSE(locks_.is_changing("a/c/", now_));
  EXPECT_TRUE(takes({"a/c/", 2}));
}

TEST_F(PrefixLocksTest, ALapsedLockIsRenewedOnlyIfNoOtherLoadHasCome) {
  EXPECT_TRUE(takes({"a/", 1}));
  now_ += wire::kPrefixLockTtl;
  EXPECT_TRUE(takes({"a/", 1}));
  now_ += wire::kPrefixLockTtl;
  EXPECT_TRUE(takes({"a/", 2}));
  EXPECT_TRUE(takes({"a/", 2, kLoad, true}));
  EXPECT_FALSE(takes({"a/", 1}));
}

TEST_F(PrefixLocksTest, ARequestThatItsEndHasOvertakenLocksNothing) {
  EXPECT_TRUE(takes({"a/", 1, kLoad, true}));
  EXPECT_FALSE(takes({"a/", 1}));
  EXPECT_FALSE(locks_.is_changing("a/", now_));
}

TEST_F(PrefixLocksTest, ARemovalHoldsUpOnlySavesThatItWouldEmpty) {
  EXPECT_TRUE(takes({"a/b/", 1, kRemove}));
  EXPECT_TRUE(locks_.is_changing("a/b/c/", now_));
  EXPECT_FALSE(locks_.is_changing("a/", now_));
  EXPECT_FALSE(takes({"a/b/", 2}));
  EXPECT_TRUE(takes({"a/", 2}));
}

TEST_F(PrefixLocksTest, ALoadWaitsForARemovalOfItsPrefixAndEndsOneThatHasLapsed) {
  EXPECT_TRUE(takes({"a/", 1, kRemove}));
  EXPECT_FALSE(takes({"a/b/", 2}));
  now_ += wire::kPrefixLockTtl;
  EXPECT_TRUE(takes({"a/b/", 2}));
  EXPECT_FALSE(takes({"a/", 1, kRemove}));
}

TEST_F(PrefixLocksTest, OnlyARemovalOfAllOfItsPrefixEndsALoad) {
  EXPECT_TRUE(takes({"a/b/", 1}));
  EXPECT_TRUE(takes({"a/b/c/", 2, kRemove}));
  EXPECT_TRUE(takes({"a/b/", 1}));
  EXPECT_TRUE(takes({"a/", 3, kRemove}));
  EXPECT_FALSE(locks_.is_held("a/b/", 1));
}

TEST_F(PrefixLocksTest, ALoadsWritesAreFencedOnceAnotherHasItsLock) {
  constexpr uint64_t kFirst = 7 * wire::kWritesOfALoad;
  constexpr uint64_t kSecond = 8 * wire::kWritesOfALoad;
  EXPECT_TRUE(takes({"a/", kFirst}));
  now_ += wire::kPrefixLockTtl;
  EXPECT_FALSE(locks_.fences("a/key", kFirst + 5));
  EXPECT_TRUE(takes({"a/", kSecond}));
  EXPECT_TRUE(locks_.fences("a/key", kFirst + 5));
  EXPECT_FALSE(locks_.fences("b/key", kFirst + 5));
  EXPECT_FALSE(locks_.fences("a/key", kSecond + 5));
}

TEST_F(PrefixLocksTest, OneJobsLocksNeitherShutOutNorDisplaceOthers) {
  EXPECT_TRUE(takes({.prefix = "a/", .id = 1, .use = kRemove, .ends = true, .unmarked = true}));
  for (uint64_t id = 2; id < 2000; ++id) locks_.apply({"job/", id, kRemove}, now_, 77);
  EXPECT_TRUE(takes({"b/", 1}));
  EXPECT_EQ(locks_.unfinished_among("a/", kRemove), 1U);
}

TEST_F(PrefixLocksTest, ANewNodeTakesOnAnUnfinishedRemovalWithThePartsThatAreWholeAgain) {
  locks_.apply({.prefix = "a/", .id = 1, .use = kRemove, .unmarked = true}, now_, 0, 3, 7);
  locks_.apply({.prefix = "a/b/", .id = 2, .ends = true, .is_whole = true, .era = 9}, now_, 0, 3,
               7);
  EXPECT_TRUE(locks_.unfinished_before(7).empty());
  PrefixLocks other;
  for (const wire::ReportLock& report : locks_.unfinished_before(8)) other.take_on(report, now_);
  EXPECT_EQ(other.unfinished_among("a/", kRemove), 3U);
  EXPECT_EQ(other.unfinished_among("a/b/", kRemove), 0U);
}

TEST_F(PrefixLocksTest, ALateReportUndoesNothingThatANodeHasSeenSince) {
  locks_.apply({.prefix = "a/", .id = 1, .use = kRemove, .unmarked = true}, now_, 0, 3, 7);
  for (const uint64_t finished : {1U, 2U}) {
    PrefixLocks other;
    other.apply({"a/", finished, kRemove, true, true}, now_, 0, 3, 8);
    other.take_on(locks_.unfinished_before(8).at(0), now_);
    EXPECT_EQ(other.unfinished_among("a/", kRemove), 0U);
  }
}

TEST(LockReportsTest, OnlyMachinesThatMayHaveBeenLostTogetherHaveNoSay) {
  const auto is_believed = [](uint8_t copies, NodeId nodes, uint64_t boots_of_others) {
    PartitionMap map;
    map.copies = copies;
    for (NodeId id = 1; id <= nodes; ++id)
      map.members.push_back({.id = id, .boots = boots_of_others, .up = true, .changed = 8});
    return most_report(map, {.epoch = 7, .members = static_cast<uint32_t>(nodes)}, {1});
  };
  EXPECT_TRUE(is_believed(2, 2, 1));
  EXPECT_TRUE(is_believed(3, 3, 1));
  EXPECT_FALSE(is_believed(2, 2, 2));
  EXPECT_FALSE(is_believed(2, 3, 1));
}

}  // namespace
}  // namespace leasehold::cluster
