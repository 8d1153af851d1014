#include "queue/prefix_fence.h"

#include <gtest/gtest.h>

namespace leasehold::queue {
namespace {

TEST(PrefixFence, RefusesOnlyTheEarlierPutsOfItsKeys) {
  PrefixFence fence;
  fence.raise("job7/", 100);
  EXPECT_EQ(fence.refuses("job7/q", 100), 101);
  EXPECT_EQ(fence.refuses("job7/q", 101), std::nullopt);
  EXPECT_EQ(fence.refuses("job8/q", 100), std::nullopt);
}

TEST(PrefixFence, RisesAboveAFloorThatItGaveInTheSameTick) {
  PrefixFence fence;
  fence.raise("", 100);
  const std::optional<uint64_t> floor = fence.refuses("q", 100);
  fence.raise("", 100);
  EXPECT_GT(fence.refuses("q", floor.value_or(0)), floor);
}

TEST(PrefixFence, StandsAfterAnyNumberOfOthers) {
  PrefixFence fence;
  fence.raise("job7/", 100);
  for (uint64_t other = 0; other < 100'000; ++other)
    fence.raise(std::to_string(other), 200 + other);
  EXPECT_NE(fence.refuses("job7/q", 100), std::nullopt);
  EXPECT_EQ(fence.refuses("job7/q", 90'000), std::nullopt);
}

}  // namespace
}  // namespace leasehold::queue
