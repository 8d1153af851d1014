#include <gtest/gtest.h>

#include <map>
#include <random>

#include "store/test_store.h"

namespace leasehold::store {
namespace {

class SnapshotsTest : public testing::Test {
 protected:
  using Values = std::map<std::string, std::string>;
  static constexpr std::string_view kPrefix = "job/";

  void take(uint64_t id) {
    Guard guard(*store_);
    for (PartitionId partition = 0; partition < kPartitions; ++partition) {
      Shard& shard = guard.lock(shard_of(partition));
      Snapshot& snapshot = *shard.snapshots().open(id, kPrefix);
      snapshot.expiry = shard.now() + 1h;
      snapshot.cut(partition, 0, store_->state().partitions[partition].last_version, shard.now());
    }
  }

  Values save(uint64_t id) {
    Values saved;
    Guard guard(*store_);
    for (PartitionId partition = 0; partition < kPartitions; ++partition) {
      Shard& shard = guard.lock(shard_of(partition));
      Snapshot& snapshot = *shard.snapshots().find(id, kPrefix);
      std::vector<Object> entries;
      const uint64_t end = shard.scan(partition, kPrefix, 0, 1000, entries);
      for (const Past& past : snapshot.between(partition, 0, end, entries)) {
        std::string& value = saved[std::string(past.object.key())];
        for (const PackedExtent& packed : past.object.extents()) {
          const Extent extent = packed.unpack(shard.table().arena_offset());
          value.append(as_text({store_->base() + extent.offset, extent.length}));
        }
        value.resize(past.object.size());
      }
      shard.let_go(snapshot.saved_below(partition, end));
    }
    return saved;
  }

  void change_some() {
    for (int step = 0; step < 2000; ++step) {
      const std::string key = fmt::format("{}{}", kPrefix, random_() % 500);
      if (random_() % 3 == 0) {
        store_.remove(key);
        model_.erase(key);
      } else {
        ASSERT_TRUE(store_.put(key, model_[key] = std::to_string(random_()), {.keep = true}));
      }
      if (step % 500 == 0) store_.pass(1min);
    }
  }

  void remove_all() {
    for (const auto& [key, value] : std::exchange(model_, {})) store_.remove(key);
  }

  TestStore store_{kMiB};
  Values model_;
  std::mt19937_64 random_{1};
};

TEST_F(SnapshotsTest, ThoseThatOverlapEachGiveTheirOwnInstant) {
  std::map<uint64_t, Values> expected;
  for (uint64_t id = 0; id < 20; ++id) {
    change_some();
    take(id);
    expected[id] = model_;
    if (expected.size() < 4) continue;
    const auto chosen = expected.extract(std::next(expected.begin(), static_cast<int>(id % 3)));
    EXPECT_EQ(save(chosen.key()), chosen.mapped());
  }
  remove_all();
  for (const auto& [id, values] : expected) EXPECT_EQ(save(id), values);
  EXPECT_EQ(store_->usage().free, kMiB);
}

// As when a partition has left the node, been read elsewhere, and come back.
TEST_F(SnapshotsTest, OfTwoCopiesOfAKeyItGivesTheOneWithMoreReadsWhateverTheirSlots) {
  for (const uint32_t first : {2U, 3U}) {
    const std::string key = fmt::format("{}{}", kPrefix, first);
    const PartitionId partition = Key(key).partition();
    {
      Guard guard(*store_);
      Shard& shard = guard.lock(shard_of(partition));
      Snapshot& snapshot = *shard.snapshots().open(first, key);
      snapshot.expiry = shard.now() + 1h;
      snapshot.cut(partition, 0, UINT64_MAX, shard.now());
    }
    for (const uint32_t reads : {first, 5 - first}) {
      ASSERT_TRUE(store_.put(key, "value", {.reads = reads}));
      store_.remove(key);
    }
    Guard guard(*store_);
    const Snapshot& snapshot = *guard.lock(shard_of(partition)).snapshots().find(first, key);
    const std::vector<Past> found = snapshot.between(partition, 0, kEndPosition, {});
    ASSERT_EQ(found.size(), 1);
    EXPECT_EQ(found[0].reads_left, 3U);
  }
}

TEST_F(SnapshotsTest, OneThatIsAbandonedGivesItsMemoryBack) {
  change_some();
  take(1);
  remove_all();
  EXPECT_GT(store_->usage().leased, 0);
  store_.pass(1h);
  EXPECT_EQ(store_->usage().free, kMiB);
}

TEST_F(SnapshotsTest, ARestartFreesWhatOneKept) {
  change_some();
  take(1);
  remove_all();
  ASSERT_TRUE(store_.restart().ok());
  store_.pass(1min);
  EXPECT_EQ(store_->usage().free, kMiB);
}

TEST_F(SnapshotsTest, APutEvictsNoMoreForOne) {
  for (int n = 0; n < 16; ++n) ASSERT_TRUE(store_.put_size(fmt::format("job/{}", n), 64 * kKiB));
  take(1);
  ASSERT_TRUE(store_.put_size("other", 64 * kKiB));
  EXPECT_EQ(save(1).size(), 15);
}

}  // namespace
}  // namespace leasehold::store
