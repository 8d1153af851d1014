#include "cluster/prefix_locks.h"

#include <gtest/gtest.h>

#include "wire/marker.h"

namespace leasehold::cluster {
namespace {

class PrefixLocksTest : public testing::Test {
 protected:
  using enum wire::LockAnswer::Standing;
  using enum wire::LockPrefix::Use;

  bool takes(const wire::LockPrefix& request) {
    const PrefixLocks::Answer answer = locks_.apply(request, now_);
    return answer.status == wire::Status::kOk && answer.standing <= kFollowsALoad;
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

TEST_F(PrefixLocksTest, ASilentLoadIsGivenUpLongAfterItsLockHasLapsed) {
  EXPECT_TRUE(takes({"a/", 1}));
  now_ += 2 * wire::kPrefixLockTtl;
  EXPECT_FALSE(locks_.is_changing("a/q", now_));
  EXPECT_TRUE(locks_.may_be_changing("a/q", now_));
  EXPECT_FALSE(locks_.may_be_changing("b/q", now_));
  EXPECT_FALSE(locks_.may_be_changing("a/q", now_ + 20s));
  EXPECT_TRUE(takes({"a/", 1, kLoad, true}));
  EXPECT_FALSE(locks_.may_be_changing("a/q", now_));
}

TEST_F(PrefixLocksTest, ANodeThatWasAwayGivesASilentLoadOnlyALocksTime) {
  EXPECT_TRUE(takes({"a/", 1}));
  locks_.note_last_absence(7, now_);
  EXPECT_FALSE(locks_.may_be_changing("a/q", now_ + wire::kPrefixLockTtl));
  EXPECT_TRUE(takes({"a/", 1}));
  locks_.note_last_absence(7, now_);
  EXPECT_TRUE(locks_.may_be_changing("a/q", now_ + wire::kPrefixLockTtl));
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
  constexpr uint64_t kFirst = wire::kLoadsBit + 7 * wire::kWritesOfALoad;
  constexpr uint64_t kSecond = wire::kLoadsBit + 8 * wire::kWritesOfALoad;
  EXPECT_TRUE(takes({"a/", kFirst}));
  now_ += wire::kPrefixLockTtl;
  EXPECT_FALSE(locks_.fences("a/key", kFirst + 5));
  EXPECT_TRUE(takes({"a/", kSecond}));
  EXPECT_TRUE(locks_.fences("a/key", kFirst + 5));
  EXPECT_FALSE(locks_.fences("b/key", kFirst + 5));
  EXPECT_FALSE(locks_.fences("a/key", kSecond + 5));
}

TEST_F(PrefixLocksTest, ALoadFencesTheRemovalsOfPartsOfItsPrefixThatHadBegun) {
  constexpr uint64_t kBefore = wire::kLoadsBit + 7 * wire::kWritesOfALoad;
  constexpr uint64_t kAfter = wire::kLoadsBit + 8 * wire::kWritesOfALoad;
  EXPECT_TRUE(takes({"a/b/", kBefore, kRemove}));
  EXPECT_TRUE(takes({"a/", 1}));
  EXPECT_TRUE(takes({"a/b/", kAfter, kRemove}));
  EXPECT_TRUE(takes({"a/", 1}));
  EXPECT_TRUE(locks_.fences("a/b/key", kBefore + 5));
  const std::string marker = wire::Marker::of(wire::Marker::Kind::kRemoval, "a/b/", kBefore).key();
  EXPECT_TRUE(locks_.fences(marker, 5));
  EXPECT_FALSE(locks_.fences(marker, kAfter + 5));
  EXPECT_FALSE(locks_.fences("a/b/key", kAfter + 5));
}

TEST_F(PrefixLocksTest, AWriteWaitsForItsLock) {
  constexpr uint64_t kUnheard = wire::kLoadsBit + 7 * wire::kWritesOfALoad;
  EXPECT_TRUE(locks_.doubts("a/key", kUnheard + 5));
  EXPECT_TRUE(takes({"a/", 1, kLoad, true, true}));
  EXPECT_TRUE(locks_.doubts("a/key", kUnheard + 5));
  EXPECT_FALSE(locks_.doubts("a/key", 5));
  EXPECT_TRUE(takes({"a/room/", kUnheard}));
  EXPECT_FALSE(locks_.doubts("a/key", kUnheard + 5));
}

TEST_F(PrefixLocksTest, AMarkerWaitsForARenewalOnceOtherWorkHasMadeItsPrefixWhole) {
  constexpr uint64_t kSlow = wire::kLoadsBit + 7 * wire::kWritesOfALoad;
  const std::string marker = wire::Marker::of(wire::Marker::Kind::kRemoval, "a/b/", kSlow).key();
  EXPECT_TRUE(takes({"a/b/", kSlow, kRemove}));
  EXPECT_FALSE(locks_.doubts(marker, 5));
  EXPECT_TRUE(takes({"a/", 2, kRemove, true, true}));
  EXPECT_TRUE(locks_.doubts(marker, 5));
  EXPECT_TRUE(takes({"a/b/", kSlow, kRemove}));
  EXPECT_FALSE(locks_.doubts(marker, 5));
}

TEST_F(PrefixLocksTest, ARenewalThatIsNewHereMustBeKnownToOutlastTheLastWork) {
  constexpr uint64_t kLate = wire::kLoadsBit + 7 * wire::kWritesOfALoad;
  EXPECT_TRUE(takes({"a/", 1, kLoad, true, true}));
  const PrefixLocks::Answer answer =
      locks_.apply({.prefix = "a/", .id = kLate, .renews = true}, now_);
  EXPECT_EQ(answer.standing, kMayBeLate);
  EXPECT_TRUE(locks_.doubts("a/key", kLate + 5));
  EXPECT_TRUE(takes({"a/", 2, kLoad, true, true}));
  EXPECT_FALSE(takes({.prefix = "a/", .id = kLate, .renews = true, .outlasts = answer.last_work}));
  EXPECT_TRUE(takes({"a/", 4, kRemove, true, true}));
  EXPECT_FALSE(takes({.prefix = "a/", .id = kLate, .renews = true, .outlasts = 2}));
  EXPECT_TRUE(takes({.prefix = "a/", .id = kLate, .renews = true, .outlasts = 4}));
  EXPECT_FALSE(takes({.prefix = "b/", .id = 3, .renews = true}));
  EXPECT_TRUE(takes({.prefix = "b/", .id = 3, .renews = true, .outlasts = wire::kNoEarlierWork}));
}

TEST_F(PrefixLocksTest, OneJobsLocksNeitherShutOutNorDisplaceOthers) {
  EXPECT_TRUE(takes({"a/", wire::kLoadsBit, kRemove, true}));
  for (uint64_t id = 2; id < 2000; ++id) locks_.apply({"job/", id, kRemove}, now_, 77);
  EXPECT_TRUE(takes({"b/", 1}));
  EXPECT_TRUE(locks_.fences("a/key", wire::kLoadsBit));
}

TEST_F(PrefixLocksTest, AnEarlierReleasesUnfinishedRemovalStandsUntilItsPrefixIsWhole) {
  segment::PrivateMemory memory(segment::Geometry::for_memory(kMiB, 1));
  const wire::LockRecord killed{
      .prefix = "a/", .id = 1, .use = kRemove, .unfinished = true, .members = 3};
  segment::Memo(memory, segment::Memo::Topic::kPrefixLocks)
      .replace(wire::encode(std::vector{killed}));
  const auto stops_after_a_restart = [&](std::string_view saved) {
    PrefixLocks restarted;
    restarted.keep_in(memory, now_);
    const std::vector<std::string> keys = restarted.inherited_markers(saved);
    return !wire::unfinished_work(wire::markers_in(keys), saved).empty();
  };
  locks_.keep_in(memory, now_);
  EXPECT_TRUE(takes({"b/", 2, kRemove}));
  EXPECT_FALSE(stops_after_a_restart("b/"));
  EXPECT_TRUE(takes({"a/b/", 3, kRemove, true, true}));
  EXPECT_FALSE(stops_after_a_restart("a/b/"));
  EXPECT_TRUE(stops_after_a_restart("a/"));
  EXPECT_TRUE(takes({"a/", 4, kRemove, true, true}));
  EXPECT_FALSE(stops_after_a_restart("a/"));
}

}  // namespace
}  // namespace leasehold::cluster
