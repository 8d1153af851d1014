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
      random() % 4 == 0 ? arena.free(extent) : arena.recycle({&extent, 1});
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

TEST(Arena, APocketGetsTheSmallestHoleThatFits) {
  Arena arena({0, 64 * kMiB});
  for (const Extent hole :
       {Extent{0, kKiB}, {kMiB, 8 * kKiB}, {2 * kMiB, kMiB}, {8 * kMiB, 8 * kMiB}})
    arena.free(hole);
  const auto take = [&](uint64_t least) {
    const Extent hole = arena.take_hole(least, 2 * kMiB, 0).value_or(Extent{});
    return std::pair(hole.offset, hole.length);
  };
  EXPECT_EQ(take(4 * kKiB), std::pair(kMiB, 8 * kKiB));
  EXPECT_EQ(take(4 * kKiB), std::pair(2 * kMiB, kMiB));
  EXPECT_EQ(take(4 * kKiB), std::pair(8 * kMiB, 2 * kMiB));
  EXPECT_EQ(take(7 * kMiB).second, 0U);
  EXPECT_EQ(arena.free_bytes(), 6 * kMiB + kKiB);
}

TEST(Arena, ALargeValueIsWholeOnlyIfItsLastPieceCanBeginAtAPageToo) {
  Arena arena({0, 64 * kMiB});
  arena.free({0, kMiB});
  arena.free({2 * kMiB + kGranule, 8 * kKiB});
  Extents pieces;
  EXPECT_FALSE(arena.allocate(kMiB + 8 * kKiB, Fit::kWhole, 0, pieces));
  EXPECT_EQ(arena.free_bytes(), kMiB + 8 * kKiB);
  arena.free({2 * kMiB + kGranule + 8 * kKiB, kPageSize});
  ASSERT_TRUE(arena.allocate(kMiB + 8 * kKiB, Fit::kWhole, 0, pieces));
  EXPECT_EQ(pieces, (Extents{{0, kMiB}, {2 * kMiB + kPageSize, 8 * kKiB}}));
}

TEST(Arena, ABlockOfManyHolesIsTakenOnlyInPart) {
  constexpr uint64_t kHoles = 10'000;
  Arena arena({0, 64 * kMiB});
  for (uint64_t i = 0; i < kHoles; ++i) arena.free({2 * i * kGranule, kGranule});
  const std::vector<Extent> taken = arena.take_all_in({0, 2 * kMiB});
  EXPECT_EQ(taken.size(), 256U);
  EXPECT_EQ(arena.free_bytes(), (kHoles - taken.size()) * kGranule);
}

// A large arena, all in use.
class ListingArena : public testing::Test {
 protected:
  static constexpr uint64_t kValue = 16 * kKiB;

  // Recycles a range as small values, in a shuffled order.
  void recycle(Extent range) {
    std::vector<Extent> values;
    for (uint64_t at = 0; at < range.length; at += kValue)
      values.push_back({range.offset + at, kValue});
    std::shuffle(values.begin(), values.end(), std::mt19937_64(1));
    arena_.recycle(values);
  }

  Arena arena_{{kBase, kGiB}};
  uint64_t hand_ = kBase;
};

TEST_F(ListingArena, RecycledNeighboursServeALargeValueWhole) {
  recycle({kBase + 100 * kBlock, 8 * kBlock});
  Extents whole;
  ASSERT_TRUE(arena_.allocate(8 * kBlock, Fit::kWhole, kBase, whole));
  EXPECT_EQ(whole, (Extents{{kBase + 100 * kBlock, 8 * kBlock}}));
}

TEST_F(ListingArena, TheLastScrapsServeAValueFromWhereverTheyAreListed) {
  constexpr uint64_t kScraps = 100;
  for (uint64_t i = 0; i < kScraps; ++i) arena_.recycle({{{kBase + i * 5 * kBlock, kGranule}}});
  Extents pieces;
  ASSERT_TRUE(arena_.allocate(kScraps * kGranule, Fit::kPieces, kBase, pieces));
  EXPECT_EQ(pieces.size(), kScraps);
  EXPECT_EQ(arena_.free_bytes(), 0U);
}

TEST_F(ListingArena, ABlockIsTakenAsOneHoleFromItsListAndTheTrees) {
  recycle({kBase, kMiB});
  arena_.free({kBase + kMiB, kMiB});
  EXPECT_EQ(arena_.take_all_in({kBase, kBlock}), (std::vector<Extent>{{kBase, kBlock}}));
  EXPECT_EQ(arena_.free_bytes(), 0U);
}

TEST_F(ListingArena, AListThatRestsGoesToTheTrees) {
  arena_.free({kBase, kMiB});
  recycle({kBase + kMiB, kValue});
  arena_.free({kBase + kMiB + kValue, kMiB});
  for (int round = 0; round < 4; ++round) arena_.tidy();
  EXPECT_TRUE(arena_.take_listed({}, hand_).empty());
  EXPECT_EQ(arena_.take_hole(2 * kMiB, kGiB, kBase), (Extent{kBase, 2 * kMiB + kValue}));
}

// No value can use a hole of half a granule.
TEST_F(ListingArena, StopsTheNodeIfItCannotFindBytesThatItCountedAsFree) {
  arena_.free({kBase, kGranule / 2});
  arena_.free({kBase + kMiB, kGranule / 2});
  Extents pieces;
  EXPECT_DEATH(arena_.allocate(kGranule, Fit::kPieces, kBase, pieces), "misses < kMostMisses");
}

TEST_F(ListingArena, ThreadsThatShareItsLastBytesAreNeverRefused) {
  constexpr uint64_t kThreads = 4;
  for (uint64_t i = 0; i < kThreads; ++i) recycle({kBase + i * kBlock / 2, kValue});
  std::atomic<uint64_t> refused = 0;
  std::vector<std::jthread> threads(kThreads);
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      for (int round = 0; round < 20'000; ++round) {
        Extents extents;
        refused += arena_.allocate(kValue, Fit::kPieces, kBase, extents) ? 0 : 1;
        arena_.recycle(extents);
        if (round % 16 == 0) arena_.tidy();
      }
    });
  }
  threads.clear();
  EXPECT_EQ(refused, 0U);
  EXPECT_EQ(arena_.free_bytes(), kThreads * kValue);
}

// A pocket often comes to a hole that an allocation has counted on, and not yet found.
TEST_F(ListingArena, PocketsAndAllocationsThatRaceForOneHoleNeverBothGetIt) {
  recycle({kBase, kValue});
  std::atomic<int> holders = 0;
  std::atomic<uint64_t> shared = 0;
  const auto use = [&](std::span<const Extent> extents) {
    if (extents.empty()) return;
    shared += holders++;
    --holders;
    arena_.recycle(extents);
  };
  std::jthread pocket([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      uint64_t hand = kBase;
      use(arena_.take_listed({}, hand));
      use(arena_.take_all_in({kBase, kBlock}));
    }
  });
  for (int round = 0; round < 100'000; ++round) {
    Extents extents;
    if (arena_.allocate(kValue, Fit::kPieces, kBase + kBlock, extents)) use(extents);
  }
  pocket = {};
  EXPECT_EQ(shared, 0U);
  EXPECT_EQ(arena_.free_bytes(), kValue);
}

TEST(Arena, TheLargestFindsItsOnlyFreeBytesInTheFarthestList) {
  Arena arena({kBase, segment::kMaxMemory});
  arena.recycle({{{kBase, kGranule}}});
  Extents pieces;
  ASSERT_TRUE(arena.allocate(kGranule, Fit::kPieces, kBase + kBlock, pieces));
  EXPECT_EQ(pieces, (Extents{{kBase, kGranule}}));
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

}  // namespace
}  // namespace leasehold::store
