#include "store/pocket.h"

#include <gtest/gtest.h>

namespace leasehold::store {
namespace {

class Pockets : public testing::Test {
 protected:
  // Adds a patch of holes that do not touch.
  void add(size_t count, uint64_t length) {
    std::vector<Extent> holes;
    for (; holes.size() < count; end_ += 2 * length) holes.push_back({end_, length});
    const Lock lock(pocket_.mutex);
    pocket_.add_patch(holes, arena_);
  }

  Extents cut(uint64_t length) {
    const Lock lock(pocket_.mutex);
    return pocket_.cut(length, Fit::kPieces);
  }

  Arena arena_{{0, kGiB}};
  Pocket pocket_;
  uint64_t end_ = 0;
};

TEST_F(Pockets, KeepThreeHelpingsAtMost) {
  for (int i = 0; i < 10; ++i) add(2, arena_.helping());
  EXPECT_EQ(pocket_.bytes(), 3 * arena_.helping());
  EXPECT_EQ(arena_.free_bytes(), end_ / 2 - pocket_.bytes());
}

TEST_F(Pockets, GiveBackTheScrapsOfOldPatches) {
  for (int i = 0; i < 100; ++i) add(1, kGranule);
  EXPECT_EQ(pocket_.bytes(), 16 * kGranule);
}

TEST_F(Pockets, KeepFewHoles) {
  for (int i = 0; i < 16; ++i) add(256, kGranule);
  EXPECT_LT(pocket_.bytes(), 1024 * kGranule);
}

TEST_F(Pockets, CutAValueFromAFewPiecesButNotFromDust) {
  add(256, 64);
  EXPECT_TRUE(cut(4 * kKiB).empty());
  EXPECT_EQ(cut(kKiB).size(), 16U);
}

}  // namespace
}  // namespace leasehold::store
