// A segment that meets another cluster.
#include "replication/replica.h"

#include <gtest/gtest.h>

#include "store/test_store.h"

namespace leasehold::replication {
namespace {

class AnotherCluster : public testing::Test {
 protected:
  // A new process, that heads every partition of that cluster.
  Replica& join(uint64_t cluster) {
    const Member self{.id = 1, .incarnation = cluster};
    auto map = std::make_shared<PartitionMap>(lone_map(self));
    map->cluster = cluster;
    replica_.emplace(*store_, clock_, self, std::nullopt).adopt(map);
    return *replica_;
  }

  ManualClock clock_;
  store::TestStore store_{kMiB};
  std::optional<Replica> replica_;
};

TEST_F(AnotherCluster, IsRefusedWhileTheSegmentHasObjects) {
  join(1);
  ASSERT_TRUE(store_.put("key", "value"));
  EXPECT_TRUE(join(2).foreign());
  EXPECT_EQ(replica_->epoch(), 0);
  EXPECT_FALSE(join(1).foreign());
  EXPECT_EQ(store_.count(store::kObjects), 1);
}

TEST_F(AnotherCluster, CanCheckRetriesThoughItsTermsAreLower) {
  const auto log_writes = [&](uint64_t count, Term term) {
    store::Guard guard(*store_);
    for (uint64_t i = 1; i <= count; ++i) guard.lock(0).log().add(0, i, first_version(term) + i);
  };
  join(1);
  log_writes(1, 500);
  ASSERT_FALSE(join(2).foreign());
  log_writes(store_.memory().geometry().log_entries + 1, 1);
  EXPECT_EQ(store_->state().partitions[0].horizon, first_version(1) + 1);
}

}  // namespace
}  // namespace leasehold::replication
