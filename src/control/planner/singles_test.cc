#include <gtest/gtest.h>

#include "control/fake/ideal_cluster.h"
#include "control/planner/draft.h"

namespace leasehold::control {
namespace {

class Singles : public testing::Test {
 protected:
  void start(const std::vector<uint64_t>& memories) {
    cluster_.rejoin_wait = 10min;
    for (const uint64_t memory : memories) cluster_.add(memory);
    cluster_.settle();
    EXPECT_FALSE(cluster_.map().has_singles());
    cluster_.node(1).report.wants_singles = true;
    cluster_.settle();
  }

  // Those of which it has the only copy.
  int held_by(NodeId id) const {
    const PartitionMap& map = cluster_.map();
    return static_cast<int>(std::ranges::count_if(map.partitions, [&](const Partition& each) {
      return each.single && is_at_rest(map, each) && each.chain[0].member == map.find(id);
    }));
  }

  IdealCluster cluster_{2};
};

TEST_F(Singles, AdmitThePrefixesAskedForUntilThereAreTooMany) {
  for (int i = 0; i < 3; ++i) cluster_.add(1);
  cluster_.settle();
  for (const NodeId id : {1, 2}) {
    cluster_.node(id).report.single_prefixes = {prefix_hash_of(id == 1 ? "a/" : "b/")};
    cluster_.settle();
  }
  EXPECT_TRUE(cluster_.map().admits_single("a/x") && cluster_.map().admits_single("b/x/y"));
  EXPECT_FALSE(cluster_.map().admits_single("c") || cluster_.map().may_have_singles_with("c/"));
  EXPECT_TRUE(cluster_.map().may_have_singles_with("a"));
  for (PrefixHash hash = 0; hash < kMostSinglePrefixes; ++hash)
    cluster_.node(3).report.single_prefixes.push_back(hash);
  cluster_.settle();
  EXPECT_TRUE(cluster_.map().single_prefixes.hashes.empty());
  EXPECT_TRUE(cluster_.map().admits_single("c/"));
}

TEST_F(Singles, FollowMemoryThroughAJoinAndADrain) {
  start({1, 1, 2});
  EXPECT_NEAR(held_by(3), kPartitions / 2.0, 1);
  const NodeId added = cluster_.add(4);
  cluster_.settle();
  EXPECT_NEAR(held_by(added), kPartitions / 2.0, 2);
  cluster_.order(3, Verb::kDrain);
  cluster_.settle();
  EXPECT_EQ(cluster_.load(3), 0);
  EXPECT_NEAR(held_by(1), kPartitions / 6.0, 2);
  EXPECT_EQ(cluster_.map().lost_singles, 0);
}

TEST_F(Singles, ANewcomerDoesNotShortenTheWaitForTheirMember) {
  start({1, 1, 1});
  const int held = held_by(1);
  cluster_.kill(1);
  cluster_.settle();
  cluster_.add();
  cluster_.settle();
  EXPECT_FALSE(cluster_.member(1).awaited());
  EXPECT_EQ(cluster_.map().lost_singles, 0);
  cluster_.step(10min);
  cluster_.settle();
  EXPECT_EQ(cluster_.map().lost_singles, held);
  EXPECT_EQ(cluster_.map().lost_partitions, 0);
  EXPECT_EQ(held_by(2) + held_by(3) + held_by(4), kPartitions);
  EXPECT_EQ(unpack_map(pack_map(cluster_.map()))->partitions, cluster_.map().partitions);
  EXPECT_EQ(unpack_map(pack_map(cluster_.map()))->lost_singles, held);
}

}  // namespace
}  // namespace leasehold::control
