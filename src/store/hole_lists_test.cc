#include "store/hole_lists.h"

#include <gtest/gtest.h>

#include <random>

#include "store/arena.h"

namespace leasehold::store {
namespace {

constexpr uint64_t kStart = 18 * kMiB;
using enum HoleLists::Pick;

class Lists : public testing::Test {
 protected:
  void add(uint64_t offset, uint64_t length) { lists_.add({{{kStart + offset, length}}}); }

  std::vector<Extent> take(size_t most, HoleLists::Pick pick) {
    std::vector<Extent> holes;
    lists_.offer(kStart, most, pick, [&](Extent hole) {
      holes.push_back({hole.offset - kStart, hole.length});
      return true;
    });
    return holes;
  }

  std::vector<uint64_t> find(HoleLists::Search search) {
    std::vector<uint64_t> numbers;
    for (const uint64_t block : lists_.find(hand_, search))
      numbers.push_back((block - kStart) / kBlock);
    return numbers;
  }

  HoleLists lists_{{kStart, 2000 * kBlock}};
  uint64_t hand_ = kStart;
};

TEST_F(Lists, GiveBackWhatWasAddedAsRuns) {
  std::mt19937_64 random(1);
  for (const size_t count : {1, 14, 15, 200, 5000}) {
    std::vector<Extent> added;
    for (uint64_t at = 0; added.size() < count; at += 64) {
      if (random() % 2 == 0) added.push_back({at, 64});
    }
    std::shuffle(added.begin(), added.end(), random);
    for (const Extent& hole : added) add(hole.offset, hole.length);
    added.resize(join_neighbours(added).size());
    EXPECT_EQ(take(SIZE_MAX, kAll), added);
    EXPECT_TRUE(find({.reach = SIZE_MAX}).empty());
  }
}

TEST_F(Lists, LeaveDustWhereItCanJoinALaterHole) {
  add(0, 64);
  add(kMiB, 8 * kKiB);
  EXPECT_EQ(take(10, kNoDust), (std::vector<Extent>{{kMiB, 8 * kKiB}}));
  add(64, kKiB);
  EXPECT_EQ(take(10, kNoDust), (std::vector<Extent>{{0, 64 + kKiB}}));
}

TEST_F(Lists, GiveALargeValueOnlyGoodPiecesOrTheirLongestHoles) {
  add(0, 40 * kKiB);
  add(64 * kKiB, 100 * kKiB);
  add(256 * kKiB, kGoodPiece);
  add(kMiB, 3 * kGoodPiece);
  EXPECT_EQ(bytes_in(take(10, kLongest)), 4 * kGoodPiece);
  EXPECT_EQ(bytes_in(take(10, kLongest)), 100 * kKiB);
}

TEST_F(Lists, KeepAHoleThatWasOfferedAndNotTaken) {
  add(0, 64);
  lists_.offer(kStart, 10, kAll, [](Extent /*hole*/) { return false; });
  EXPECT_EQ(find({}).size(), 1U);
  EXPECT_EQ(take(10, kAll), (std::vector<Extent>{{0, 64}}));
}

TEST_F(Lists, GiveTheLargerOfTooManyHoles) {
  for (uint64_t i = 0; i < 10; ++i) add(i * 64 * kKiB, i < 7 ? kKiB : 4 * kKiB);
  EXPECT_EQ(bytes_in(take(2, kAll)), 8 * kKiB);
  EXPECT_EQ(bytes_in(take(10, kAll)), 11 * kKiB);
}

TEST_F(Lists, FindTheRoomiestBlockNearbyAndGoOnFromThere) {
  add(3 * kBlock, 16);
  add(5 * kBlock, 64 * kKiB);
  add(1500 * kBlock, kMiB);
  using Numbers = std::vector<uint64_t>;
  EXPECT_EQ(find({}), Numbers{5});
  EXPECT_EQ(find({}), Numbers{});
  EXPECT_EQ(find({}), Numbers{1500});
  EXPECT_EQ(find({.least = 128 * kKiB, .reach = SIZE_MAX}), Numbers{1500});
  EXPECT_EQ(find({.enough = 2 * kMiB, .reach = SIZE_MAX}), (Numbers{5, 1500}));
}

TEST_F(Lists, RestOnlyIfNothingWasAddedSinceTheyWereLastAsked) {
  EXPECT_FALSE(lists_.rests(kStart));
  add(0, 16);
  EXPECT_FALSE(lists_.rests(kStart));
  EXPECT_TRUE(lists_.rests(kStart));
  add(32, 16);
  EXPECT_FALSE(lists_.rests(kStart));
}

TEST_F(Lists, CountTheMemoryThatTheyKeepWhetherOrNotItIsInUse) {
  const uint64_t before = lists_.metadata_bytes();
  for (uint64_t i = 0; i < 1000; ++i) add(i * 64, 16);
  EXPECT_GE(lists_.metadata_bytes() - before, 7000U);
  take(SIZE_MAX, kAll);
  EXPECT_EQ(lists_.metadata_bytes(), before);
  for (uint64_t i = 0; i < 50; ++i) add(i * 64, 16);
  take(SIZE_MAX, kAll);
  EXPECT_GE(lists_.metadata_bytes() - before, 400U);
}

TEST_F(Lists, StopTheNodeIfAHoleIsAddedTwice) {
  add(0, 64);
  add(48, 16);
  EXPECT_DEATH(take(10, kAll), "offset >= end");
}

// A hole that was added twice shows when its list is next sorted.
TEST_F(Lists, SortEvenALongListAfterAFewMoreHoles) {
  const auto add_apart = [&](uint64_t from, uint64_t count) {
    for (uint64_t i = from; i < from + count; ++i) add(i * 32, 16);
  };
  add_apart(0, 20'000);
  EXPECT_DEATH(add_apart(19'999, 1100), "offset >= end");
}

}  // namespace
}  // namespace leasehold::store
