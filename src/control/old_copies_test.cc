// Which holders a merge reads.
#include <gtest/gtest.h>

#include "control/draft.h"
#include "control/fake/ideal_cluster.h"

namespace leasehold::control {
namespace {

// Follows partition 0, of four copies.
class Merge : public testing::Test {
 protected:
  const Partition& partition() const { return cluster_.map().partitions[0]; }
  NodeId id_of(const Copy& copy) const { return cluster_.map().members[copy.member].id; }

  void kill(const std::vector<NodeId>& ids) {
    for (const NodeId id : ids) cluster_.kill(id);
    cluster_.settle();
  }

  // Four new nodes start a chain, and all but its head die.
  NodeId leave_a_fresh_head() {
    for (int i = 0; i < 4; ++i) cluster_.add();
    cluster_.settle();
    const std::vector<Copy> chain = partition().chain;
    kill({id_of(chain.at(1)), id_of(chain.at(2)), id_of(chain.at(3))});
    return id_of(chain[0]);
  }

  void forget(const std::vector<NodeId>& ids) {
    for (const NodeId id : ids) cluster_.order(id, Verb::kForget);
    cluster_.settle();
  }

  // Restarts `head` and then the rest, and gives the holders that are merged into it.
  std::set<NodeId> merge_into(NodeId head) {
    cluster_.restart(head);
    cluster_.settle();
    EXPECT_EQ(id_of(partition().chain.at(0)), head);
    for (const Member& member : cluster_.map().members) {
      if (!member.up) cluster_.restart(member.id);
    }
    std::set<NodeId> merged;
    for (int i = 0; i < 200 && partition().fallback.merging != 0; ++i) {
      if (!partition().dormant.empty()) merged.insert(id_of(partition().dormant[0][0]));
      cluster_.step();
    }
    EXPECT_TRUE(partition().dormant.empty());
    EXPECT_EQ(cluster_.map().lost_partitions, 0);
    return merged;
  }

  IdealCluster cluster_ = cluster_of(4, 4);
};

// Node 1 misses a remove that 2 to 5 take. A restore gives the new head no tombstone for it.
TEST_F(Merge, TakesEachHolderOfALayerIfOneOfThemCameAfterAnOldCopy) {
  cluster_.full = {cluster_.add()};
  kill({1});
  kill({2, 3, 4, 5});
  const NodeId head = leave_a_fresh_head();
  cluster_.forget_when_layers_were_made();
  for (const NodeId id : {2, 3}) cluster_.restart(id);
  cluster_.settle();
  kill({head, 2, 3});
  ASSERT_EQ(partition().dormant.at(0).size(), 3);
  const NodeId lost = leave_a_fresh_head();
  kill({lost});
  forget({4, 5, lost});
  const std::set<NodeId> merged = merge_into(head);
  ASSERT_TRUE(merged.contains(1));
  EXPECT_TRUE(merged.contains(2) && merged.contains(3));
}

// The others may hold next to nothing, and so have no room for all of it.
TEST_F(Merge, WithNoChainBeginsOnTheHolderThatCameFirst) {
  cluster_ = IdealCluster(2);
  cluster_.rejoin_wait = 1h;
  for (int i = 0; i < 4; ++i) cluster_.add();
  cluster_.settle();
  const PartitionMap before = cluster_.map();
  for (NodeId id = 1; id <= 4; ++id) kill({id});
  cluster_.order(4, Verb::kForget);
  for (NodeId id = 1; id <= 3; ++id) cluster_.restart(id);
  size_t merges = 0;
  for (int step = 0; step < 200; ++step, cluster_.step()) {
    for (PartitionId id = 0; id < kPartitions; ++id) {
      const Partition& now = cluster_.map().partitions[id];
      if (now.fallback.merging == 0 || now.chain.empty()) continue;
      ++merges;
      ASSERT_TRUE(holds(before.partitions[id].chain, *before.find(id_of(now.chain[0])))) << id;
      ASSERT_TRUE(fill_is_put_off(cluster_.map(), now)) << id;
    }
  }
  EXPECT_GT(merges, 0);
  EXPECT_EQ(cluster_.map().lost_partitions, 0);
}

TEST_F(Merge, NeedsOnlyOneHolderOfALayerThatCameBeforeAllTheRest) {
  kill({1, 2, 3, 4});
  const NodeId lost = leave_a_fresh_head();
  kill({lost});
  forget({lost});
  const std::set<NodeId> merged = merge_into(1);
  EXPECT_EQ(merged.size(), 3);
  EXPECT_GT(*merged.begin(), 4);
}

}  // namespace
}  // namespace leasehold::control
