#include "store/arena.h"

#include <gtest/gtest.h>

#include <cmath>
#include <map>
#include <random>
#include <thread>

#include "base/fd.h"
#include "store/object.h"

namespace leasehold::store {
namespace {

constexpr uint64_t kBase = 18 * kMiB;

uint64_t random_length(std::mt19937_64& random, uint64_t most) {
  std::uniform_real_distribution<double> power(0, std::log2(most));
  return footprint(static_cast<uint64_t>(std::exp2(power(random))));
}

// What is handed out, by offset. It fails the test if two extents overlap.
class Taken {
 public:
  void add(Extent extent) {
    const auto next = ends_.lower_bound(extent.offset);
    ASSERT_TRUE(next == ends_.end() || next->first >= extent.offset + extent.length);
    ASSERT_TRUE(next == ends_.begin() || std::prev(next)->second <= extent.offset);
    ends_[extent.offset] = extent.offset + extent.length;
    bytes += extent.length;
  }
  void remove(Extent extent) { bytes -= ends_.erase(extent.offset) * extent.length; }

  uint64_t bytes = 0;

 private:
  std::map<uint64_t, uint64_t> ends_;
};

void expect_sound(const Extents& extents, uint64_t length, uint64_t memory) {
  uint64_t total = 0;
  for (const Extent& extent : extents) {
    EXPECT_TRUE(extent.offset >= kBase && extent.offset + extent.length <= kBase + memory);
    EXPECT_EQ(PackedExtent::pack(extent, kBase).unpack(kBase), extent);
    total += extent.length;
  }
  EXPECT_EQ(total, length);
  EXPECT_LE(extents.size(), max_extents(length));
}

// The arena only does arithmetic, so the large sizes are simulated: no byte of them exists.
class ArenaOfSize : public testing::TestWithParam<uint64_t> {};

TEST_P(ArenaOfSize, NeverHandsOutAByteTwiceAndLosesNone) {
  const uint64_t memory = GetParam();
  std::mt19937_64 random(memory);
  Arena arena({kBase, memory});
  arena.free({kBase, memory});
  Taken taken;
  std::vector<Extents> objects;
  const auto free_one = [&] {
    std::swap(objects[random() % objects.size()], objects.back());
    for (const Extent& extent : objects.back()) {
      taken.remove(extent);
      arena.free(extent);
    }
    objects.pop_back();
  };
  for (int step = 0; step < 5000 && !HasFailure(); ++step) {
    const uint64_t length = random_length(random, memory / 32);
    Extents extents;
    while (!arena.allocate(length, Fit::kPieces, kBase + random() % memory, extents)) {
      ASSERT_FALSE(objects.empty());
      free_one();
    }
    expect_sound(extents, length, memory);
    for (const Extent& extent : extents) taken.add(extent);
    objects.push_back(extents);
    ASSERT_EQ(arena.free_bytes(), memory - taken.bytes);
  }
  while (!objects.empty()) free_one();
  Extents all;
  ASSERT_TRUE(arena.allocate(memory, Fit::kPieces, kBase, all));
  expect_sound(all, memory, memory);
}

INSTANTIATE_TEST_SUITE_P(Simulated, ArenaOfSize,
                         testing::Values(kMiB + 16, 600 * kMiB, 400'000'000'000,
                                         segment::kMaxMemory));

class PagesOfSize : public testing::TestWithParam<uint64_t> {};

TEST_P(PagesOfSize, ALargeValueIsWholeOnlyIfItsLastPieceCanBeginAtAPageToo) {
  const uint64_t page = GetParam();
  Arena arena({0, 64 * kMiB}, page);
  arena.free({0, kMiB});
  arena.free({2 * kMiB + kGranule, 2 * page});
  Extents pieces;
  EXPECT_FALSE(arena.allocate(kMiB + 2 * page, Fit::kWhole, 0, pieces));
  EXPECT_EQ(arena.free_bytes(), kMiB + 2 * page);
  arena.free({2 * kMiB + kGranule + 2 * page, page});
  ASSERT_TRUE(arena.allocate(kMiB + 2 * page, Fit::kWhole, 0, pieces));
  EXPECT_EQ(pieces, (Extents{{0, kMiB}, {2 * kMiB + page, 2 * page}}));
}

TEST_P(PagesOfSize, ALargeValueCanBeMadeOfHolesThatSpanNoWholePage) {
  Arena arena({0, 64 * kMiB}, GetParam());
  for (uint64_t i = 0; i < 16; ++i) arena.free({i * kMiB + kGranule, 64 * kKiB});
  Extents pieces;
  ASSERT_TRUE(arena.allocate(kMiB, Fit::kPieces, 0, pieces));
  for (const Extent& piece : pieces) EXPECT_GT(piece.length, 0U);
}

INSTANTIATE_TEST_SUITE_P(Arena, PagesOfSize, testing::Values(4 * kKiB, 16 * kKiB, 64 * kKiB));

// No value can use a hole of half a granule.
TEST(Arena, StopsTheNodeIfItCannotFindBytesThatItCountedAsFree) {
  Arena arena({kBase, kGiB});
  arena.free({kBase, kGranule / 2});
  arena.free({kBase + kMiB, kGranule / 2});
  Extents pieces;
  EXPECT_DEATH(arena.allocate(kGranule, Fit::kPieces, kBase, pieces), "misses < kMostMisses");
}

TEST(Arena, ThreadsThatShareItLoseNoByte) {
  constexpr uint64_t kMemory = kGiB;
  Arena arena({kBase, kMemory});
  arena.free({kBase, kMemory});
  std::vector<std::jthread> threads;
  for (uint64_t seed = 0; seed < 4; ++seed) {
    threads.emplace_back([&arena, seed] {
      std::mt19937_64 random(seed);
      std::deque<Room> rooms;
      for (int step = 0; step < 10'000; ++step) {
        const uint64_t length = random_length(random, kMemory / 8);
        Extents extents;
        if (arena.allocate(length, Fit::kPieces, kBase + random() % kMemory, extents)) {
          expect_sound(extents, length, kMemory);
          rooms.emplace_back(arena, extents, length);
        } else if (!rooms.empty()) {
          rooms.erase(rooms.begin(), rooms.begin() + 1 + rooms.size() / 8);
        }
      }
    });
  }
  threads.clear();
  EXPECT_EQ(arena.free_bytes(), kMemory);
}

TEST(Arena, AScatteredValueIsFreeAtOnceAndIsSortedInOnlyAsItIsNeeded) {
  constexpr uint64_t kPieces = 20'000;
  Arena arena({kBase, kPieces * kKiB});
  arena.free_all(kPieces, [](size_t i) { return Extent{kBase + i * kKiB, kKiB}; });
  EXPECT_EQ(arena.free_bytes(), arena.capacity());
  std::array<std::vector<Extents>, 4> got;
  ASSERT_TRUE(arena.allocate(4 * kKiB, Fit::kWhole, kBase, got[0].emplace_back()));
  EXPECT_EQ(arena.holes(), kPieces - 4);
  {
    std::vector<std::jthread> threads;
    threads.reserve(got.size());
    for (std::vector<Extents>& own : got) {
      threads.emplace_back([&] {
        while (arena.allocate(4 * kKiB, Fit::kPieces, kBase, own.emplace_back())) {
        }
      });
    }
  }
  Taken taken;
  for (const std::vector<Extents>& own : got) {
    for (const Extents& extents : own)
      std::ranges::for_each(extents, [&](Extent each) { taken.add(each); });
  }
  EXPECT_EQ(taken.bytes, arena.capacity());
}

}  // namespace
}  // namespace leasehold::store
