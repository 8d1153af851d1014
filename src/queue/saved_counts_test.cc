#include "queue/saved_counts.h"

#include <gtest/gtest.h>

#include <random>

namespace leasehold::queue {
namespace {

class CountsInTheSegment : public testing::Test {
 protected:
  uint16_t after_a_restart(wire::ItemId id) {
    return bound_for(
        SavedCounts({highest_, named_}, {single_highest_, single_named_}).load()[id.partition],
        id.version);
  }

  std::array<std::atomic<uint8_t>, kPartitions> highest_{};
  std::array<std::atomic<uint64_t>, 16> named_{};
  std::array<std::atomic<uint8_t>, kPartitions> single_highest_{};
  std::array<std::atomic<uint64_t>, 16> single_named_{};
  SavedCounts counts_{{highest_, named_}, {single_highest_, single_named_}};
};

TEST_F(CountsInTheSegment, AnItemThatKeepsFailingRaisesNoOthersCount) {
  counts_.save({1, 1}, 10);
  EXPECT_EQ(after_a_restart({1, 2}), 0);
  for (Version version = 2; version < 1000; ++version) counts_.save({1, version}, 1);
  EXPECT_EQ(after_a_restart({1, 1}), 10);
  EXPECT_EQ(after_a_restart({1, 500}), 1);
  EXPECT_EQ(after_a_restart({2, 500}), 0);
  counts_.keep_only(std::vector<bool>(kPartitions));
  EXPECT_TRUE(counts_.load().empty());
}

TEST_F(CountsInTheSegment, NoneComesBackLower) {
  std::mt19937 random(1);
  std::map<wire::ItemId, uint16_t> model;
  for (int step = 0; step < 200; ++step) {
    const wire::ItemId id{static_cast<PartitionId>(random() % 4), random() % 10};
    counts_.save(id, model[id] = random() % 300);
    for (const auto& [each, count] : model) ASSERT_GE(after_a_restart(each), count);
  }
}

}  // namespace
}  // namespace leasehold::queue
