// IdealCluster holds every step of these tests against the rules in fake/map_rules.h.
#include "control/planner/replica_sets.h"

#include <gtest/gtest.h>

#include "control/fake/ideal_cluster.h"
#include "control/fake/map_rules.h"

namespace leasehold::control {
namespace {

// Members that head some of their partitions and not others.
int mixed_roles(const IdealCluster& cluster) {
  const std::vector<int> loads = cluster.loads();
  const std::vector<int> heads = cluster.loads(true);
  int count = 0;
  for (size_t i = 0; i < loads.size(); ++i) count += heads[i] > 0 && heads[i] < loads[i] ? 1 : 0;
  return count;
}

void expect_balance(const IdealCluster& cluster) {
  EXPECT_TRUE(is_whole(cluster.map()));
  const std::vector<int> loads = cluster.loads();
  const Shares shares = shares_of(cluster.map());
  for (size_t i = 0; i < loads.size(); ++i) ASSERT_LE(loads[i], shares.target[i] + 1.001) << i;
}

void expect_perfect_sets(const IdealCluster& cluster) {
  expect_balance(cluster);
  EXPECT_EQ(cluster.strays(), 0);
  EXPECT_EQ(mixed_roles(cluster), 0);
  EXPECT_EQ(std::ranges::max(cluster.next_copies()), 1);
}

// As an earlier release left it: no sets, and each member beside several others.
void scatter(IdealCluster& cluster) {
  PartitionMap& map = cluster.stored_map();
  const size_t size = map.members.size();
  for (Member& member : map.members) member.set = 0;
  for (PartitionId id = 0; id < kPartitions; ++id) {
    for (size_t i = 0; i < map.copies; ++i)
      map.partitions[id].chain[i].member = (id + i * (1 + id / size % 2)) % size;
  }
}

TEST(ReplicaSets, EachMemberOfANewClusterHasOneRoleAndOneNextCopy) {
  for (const auto& [nodes, copies] : {std::pair(6, 2), {60, 2}, {256, 2}, {600, 2}, {60, 3}}) {
    SCOPED_TRACE(nodes);
    IdealCluster cluster(copies);
    for (int i = 0; i < nodes; ++i) cluster.add();
    EXPECT_EQ(cluster.settle().edits, 1);
    expect_perfect_sets(cluster);
  }
}

TEST(ReplicaSets, AMemberThatIsLeftOverHasAFullShareAndOnlyItHasTwoRoles) {
  for (const int nodes : {7, 61, 257}) {
    const IdealCluster cluster = cluster_of(nodes);
    expect_balance(cluster);
    EXPECT_NEAR(cluster.strays(), 2.0 * kPartitions / nodes, 1);
    EXPECT_EQ(mixed_roles(cluster), 1);
  }
}

TEST(ReplicaSets, AHeadThatRestartsBecomesTheTailWithNoHandover) {
  IdealCluster cluster = cluster_of(8);
  const NodeId head = cluster.map().members[cluster.map().partitions[0].chain[0].member].id;
  cluster.restart(head);
  for (int steps = 0; steps < 40; ++steps) {
    cluster.step();
    ASSERT_TRUE(std::ranges::none_of(cluster.map().partitions, &Partition::handover));
  }
  expect_perfect_sets(cluster);
  EXPECT_EQ(cluster.loads(true)[*cluster.map().find(head)], 0);
}

TEST(ReplicaSets, AHeadThatClientsCannotReachBecomesTheTail) {
  IdealCluster cluster = cluster_of(8);
  const MemberIndex head = cluster.map().partitions[0].chain[0].member;
  cluster.node(cluster.map().members[head].id).unreached = true;
  EXPECT_EQ(cluster.settle().recruits, 0);
  expect_perfect_sets(cluster);
  EXPECT_EQ(cluster.loads(true)[head], 0);
}

TEST(ReplicaSets, AReplacementTakesOnlyWhatItsPredecessorHad) {
  IdealCluster cluster = cluster_of(60);
  cluster.kill(1);
  cluster.settle();
  cluster.add();
  EXPECT_LE(cluster.settle().recruits, 1.05 * 2 * kPartitions / 60);
  expect_perfect_sets(cluster);
}

TEST(ReplicaSets, SurvivorsAndNewcomersRegroup) {
  for (const uint8_t copies : {2, 3}) {
    IdealCluster cluster = cluster_of(copies, copies);
    for (int nodes = copies; nodes < 12; ++nodes) {
      cluster.add();
      cluster.settle();
    }
    expect_perfect_sets(cluster);
    for (NodeId lost = 1; lost <= copies; ++lost) {
      cluster.kill(4 * lost);
      cluster.settle();
    }
    expect_perfect_sets(cluster);
  }
}

TEST(ReplicaSets, AnUpgradedClusterRegroupsWithLittleRoomToSpare) {
  for (const auto& [nodes, copies] : {std::pair(6, 2), {60, 2}, {60, 3}}) {
    IdealCluster cluster = cluster_of(nodes, copies);
    scatter(cluster);
    const double share = 1.0 * copies * kPartitions / nodes;
    for (int still = 0; still < 15; still = cluster.step() ? 0 : still + 1)
      ASSERT_LE(std::ranges::max(cluster.loads()), share * 33 / 32 + 2);
    expect_perfect_sets(cluster);
  }
}

// As when the first map is made before some nodes have registered.
TEST(ReplicaSets, LateMembersGetTheirSharesInFewEdits) {
  for (const int nodes : {6, 7}) {
    for (int first = 2; first < nodes; ++first) {
      IdealCluster cluster(2);
      for (int i = 0; i < nodes; ++i) {
        if (i == first) cluster.settle();
        cluster.node(cluster.add()).report.roomy = true;
      }
      EXPECT_LE(cluster.settle().edits, 80) << first << " of " << nodes;
      nodes % 2 == 0 ? expect_perfect_sets(cluster) : expect_balance(cluster);
    }
  }
}

TEST(ReplicaSets, AnUpgradedClusterWithRoomRegroupsInFewerEdits) {
  const auto edits = [](bool roomy) {
    IdealCluster cluster = cluster_of(8);
    scatter(cluster);
    for (NodeId id = 1; id <= 8; ++id) cluster.node(id).report.roomy = roomy;
    const uint64_t count = cluster.settle().edits;
    expect_perfect_sets(cluster);
    return count;
  };
  EXPECT_LT(3 * edits(true), 2 * edits(false));
}

TEST(ReplicaSets, AnUpgradedClusterOfFiveMovesNothing) {
  IdealCluster cluster = cluster_of(5);
  scatter(cluster);
  EXPECT_EQ(cluster.settle().edits, 0);
}

TEST(ReplicaSets, RegroupingWaitsWhileMembersAreFull) {
  IdealCluster cluster = cluster_of(8);
  scatter(cluster);
  cluster.full = {1, 2, 3, 4};
  for (int minutes = 0; minutes < 10; ++minutes) {
    cluster.step(1min);
    cluster.settle();
    ASSERT_TRUE(is_whole(cluster.map()));
    ASSERT_LE(std::ranges::max(cluster.loads()), 1024 + 1024 / 32 + 1);
  }
  cluster.full = {};
  cluster.step(1h);
  cluster.settle();
  expect_perfect_sets(cluster);
}

TEST(ReplicaSets, RegroupingWaitsWhileMembersEvictForTheirCopies) {
  IdealCluster cluster = cluster_of(8);
  scatter(cluster);
  for (const bool evicts : {true, false}) {
    for (NodeId id = 1; id <= 8; ++id) cluster.node(id).room.evicts_for_copies = evicts;
    EXPECT_EQ(cluster.settle().recruits == 0, evicts);
  }
  expect_perfect_sets(cluster);
}

TEST(ReplicaSets, MembersOfOneSizeAreMatchedInWhateverOrderTheyCome) {
  IdealCluster cluster = cluster_of(6);
  for (const uint64_t memory : {4, 1, 2, 4, 2, 1}) {
    cluster.add(memory);
    cluster.settle();
    expect_balance(cluster);
  }
  expect_perfect_sets(cluster);
}

TEST(ReplicaSets, FewPartitionsStrayThoughNoTwoMembersAreOfOneSize) {
  IdealCluster cluster(2);
  for (int i = 0; i < 60; ++i) cluster.add(100 + i * 37 % 60 * 5);
  cluster.settle();
  expect_balance(cluster);
  EXPECT_LE(cluster.strays(), kPartitions / 50);
}

}  // namespace
}  // namespace leasehold::control
