// Damage to what a segment remembers besides its objects.
#include "store/node_state.h"

#include <gtest/gtest.h>

#include "store/test_store.h"

namespace leasehold::store {
namespace {

class DamagedState : public testing::Test {
 protected:
  static constexpr uint64_t kWrite = 77;

  DamagedState() {
    state_.set_keys_of(5, Hashing::kByGroup);
    partition_.set_since(3);
    log_a_write();
  }

  void log_a_write() {
    Guard guard(*store_.operator->());
    guard.lock(0).log().add(0, kWrite, partition_.last_version + 1);
    guard.lock(0).log().end();
  }

  static void flip(void* field, size_t bit) {
    static_cast<char*>(field)[bit / 8] ^= static_cast<char>(1 << bit % 8);
  }

  TestStore store_{
      std::make_unique<segment::PrivateMemory>(segment::Geometry{
          .memory = 64 * kKiB, .slots = 64, .heap_bytes = 32 * kKiB, .log_entries = 8}),
      {}};
  NodeState& state_ = *store_.memory().at<NodeState>(segment::kStateOffset);
  PartitionState& partition_ = state_.partitions[0];
};

TEST_F(DamagedState, AFlippedBitInTheClusterOrTheClockIsRefused) {
  state_.set_keys_of(0, Hashing::kByGroup);
  const std::vector<std::pair<void*, size_t>> fields{
      {&state_.cluster, 8}, {&state_.hashing, 1}, {&state_.clock_offset, 8}};
  for (const auto& [field, size] : fields) {
    for (size_t bit = 0; bit < 8 * size; ++bit) {
      flip(field, bit);
      ASSERT_FALSE(store_.restart().ok()) << size << " " << bit;
      flip(field, bit);
    }
    ASSERT_TRUE(store_.restart().ok());
  }
}

TEST_F(DamagedState, AFlippedBitInALoneNodesPartitionClosesItsShard) {
  state_.set_keys_of(0, Hashing::kByGroup);
  for (size_t bit = 0; bit < 8 * sizeof partition_; ++bit) {
    flip(&partition_, bit);
    ASSERT_TRUE(store_.restart().ok());
    ASSERT_TRUE(state_.is_damaged(0) && partition_.is_blank()) << bit;
    state_.set_damaged(0, false);
    partition_.set_since(1);
  }
}

TEST_F(DamagedState, AFlippedBitInAMembersPartitionEndsTheNodeAndVoidsThatCopy) {
  for (size_t bit = 0; bit < 8 * sizeof partition_; ++bit) {
    flip(&partition_, bit);
    if (bit % 32 == 0) {
      ASSERT_EXIT(partition_.set_since(4), testing::ExitedWithCode(kDamageExitCode), "partition");
    }
    ASSERT_TRUE(store_.restart().ok());
    ASSERT_TRUE(state_.is_damaged(0) && partition_.terms == 0) << bit;
    state_.set_damaged(0, false);
    partition_.set_since(3);
  }
}

TEST_F(DamagedState, APartitionOfZerosIsDamaged) {
  std::fill_n(reinterpret_cast<char*>(&partition_), sizeof partition_, 0);
  ASSERT_EXIT(partition_.set_since(4), testing::ExitedWithCode(kDamageExitCode), "partition");
  ASSERT_TRUE(store_.restart().ok());
  EXPECT_TRUE(state_.is_damaged(0));
  EXPECT_FALSE(state_.is_damaged(1));
}

TEST_F(DamagedState, AnEarlierReleasesPartitionOfZerosIsOnlyUnused) {
  std::fill_n(reinterpret_cast<char*>(&state_.partitions[1]), sizeof partition_, 0);
  state_.has_checks.set(Check::sum(1));
  ASSERT_TRUE(store_.restart().ok());
  ASSERT_TRUE(store_.restart().ok());
  EXPECT_FALSE(state_.is_damaged(1));
}

TEST_F(DamagedState, AnEarlierReleasesPartitionOfZerosIsDamagedIfItHasKeys) {
  for (const uint64_t cluster : {0, 5}) {
    TestStore store(kMiB);
    const PartitionId id = Key("key").partition();
    ASSERT_TRUE(store.put("key", "value"));
    NodeState& state = store->state();
    std::fill_n(reinterpret_cast<char*>(&state.partitions[id]), sizeof partition_, 0);
    state.has_checks.set(Check::sum(1));
    state.set_keys_of(cluster, Hashing::kByGroup);
    ASSERT_TRUE(store.restart().ok());
    EXPECT_TRUE(state.is_damaged(shard_of(id)));
  }
}

TEST_F(DamagedState, ZerosDoNotTurnTheChecksOff) {
  state_.has_checks.set(0);
  EXPECT_FALSE(store_.restart().ok());
}

TEST_F(DamagedState, AWriteLogWithAFlippedBitSpeaksForNoEarlierWrite) {
  ASSERT_TRUE(store_.restart().ok());
  ASSERT_EQ(partition_.horizon, 0);
  for (size_t bit = 0; bit < 8 * segment::kLogEntrySize; bit += 7) {
    flip(store_.memory().at<char>(store_.memory().geometry().log_offset(0)), bit);
    ASSERT_TRUE(store_.restart().ok());
    ASSERT_EQ(partition_.horizon, partition_.last_version) << bit;
    log_a_write();
  }
}

}  // namespace
}  // namespace leasehold::store
