// IdealCluster holds every step of these tests against the rules in fake/map_rules.h.
#include "control/planner/replica_sets.h"

#include <gtest/gtest.h>

#include "control/fake/ideal_cluster.h"
#include "control/fake/map_rules.h"
#include "segment/layout.h"

namespace leasehold::control {
namespace {

// Each member heads its share of its partitions, to within that fraction of it and one partition.
void expect_even_heads(const IdealCluster& cluster, double tolerance) {
  const std::vector<int> loads = cluster.loads();
  const std::vector<int> heads = cluster.loads(true);
  for (size_t i = 0; i < loads.size(); ++i) {
    const double fair = 1.0 * loads[i] / cluster.map().copies;
    ASSERT_NEAR(heads[i], fair, tolerance * fair + 1) << i;
  }
}

// The most by which two members of a set differ in the partitions that they head in one shard.
int widest_lead_in_a_shard(const PartitionMap& map) {
  std::vector<std::array<int, segment::kShards>> heads(map.members.size());
  for (PartitionId id = 0; id < kPartitions; ++id)
    ++heads[map.partitions[id].chain[0].member][id % segment::kShards];
  const std::vector<std::vector<MemberIndex>> mates = mates_of(map);
  int widest = 0;
  for (size_t i = 0; i < mates.size(); ++i) {
    for (const MemberIndex mate : mates[i]) {
      for (size_t shard = 0; shard < segment::kShards; ++shard)
        widest = std::max(widest, heads[i][shard] - heads[mate][shard]);
    }
  }
  return widest;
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
  expect_even_heads(cluster, 0.1);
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

TEST(ReplicaSets, EachMemberOfANewClusterHeadsItsShareAndHasOneNextCopy) {
  for (const auto& [nodes, copies] : {std::pair(6, 2), {60, 2}, {256, 2}, {600, 2}, {60, 3}}) {
    SCOPED_TRACE(nodes);
    IdealCluster cluster(copies);
    for (int i = 0; i < nodes; ++i) cluster.add();
    EXPECT_EQ(cluster.settle().edits, 1);
    expect_perfect_sets(cluster);
    expect_even_heads(cluster, 0);
    EXPECT_LE(widest_lead_in_a_shard(cluster.map()), 2);
  }
}

TEST(ReplicaSets, AMemberThatIsLeftOverHasAFullShare) {
  for (const int nodes : {7, 61, 257}) {
    const IdealCluster cluster = cluster_of(nodes);
    expect_balance(cluster);
    EXPECT_NEAR(cluster.strays(), 2.0 * kPartitions / nodes, 1);
    expect_even_heads(cluster, 0.1);
  }
}

TEST(ReplicaSets, AMemberThatRestartsGetsItsShareOfTheHeadingBack) {
  for (const uint8_t copies : {2, 3, 4}) {
    IdealCluster cluster = cluster_of(60, copies);
    cluster.restart(1);
    cluster.settle();
    expect_perfect_sets(cluster);
    expect_even_heads(cluster, 0);
  }
}

TEST(ReplicaSets, ItGetsThatWhileAnotherMemberIsAwaited) {
  IdealCluster cluster(2);
  cluster.rejoin_wait = 1h;
  for (int i = 0; i < 60; ++i) cluster.add();
  cluster.settle();
  const MemberIndex member = 0;
  const MemberIndex away = mates_of(cluster.map())[member][0] == 1 ? 2 : 1;
  const int before = cluster.loads(true)[member];
  cluster.kill(cluster.map().members[away].id);
  cluster.settle();
  cluster.restart(cluster.map().members[member].id);
  cluster.settle();
  for (int seconds = 0; seconds < 10; ++seconds) cluster.step(1s);
  EXPECT_FALSE(is_whole(cluster.map()));
  EXPECT_NEAR(cluster.loads(true)[member], before, 1);
}

// As 3f245ef8 founded it.
TEST(ReplicaSets, SetsWithOneHeadComeToShareItInSmallRoundsAndMoveNothing) {
  for (const auto& [nodes, copies] : {std::pair(6, 2), {60, 2}, {256, 2}, {60, 3}}) {
    SCOPED_TRACE(nodes);
    IdealCluster cluster = cluster_of(nodes, copies);
    for (Partition& partition : cluster.stored_map().partitions)
      std::ranges::sort(partition.chain, {}, &Copy::member);
    int handovers = 0;
    for (int still = 0; still < 15; still = cluster.step() ? 0 : still + 1) {
      const auto held = std::ranges::count_if(cluster.map().partitions, &Partition::handover);
      ASSERT_LE(held, kPartitions / 16);
      ASSERT_TRUE(is_whole(cluster.map()));
      handovers += static_cast<int>(held);
    }
    EXPECT_LE(handovers, kPartitions - kPartitions / copies + nodes);
    expect_perfect_sets(cluster);
    if (copies == 2) EXPECT_LE(widest_lead_in_a_shard(cluster.map()), 8 * 6 / nodes + 2);
  }
}

TEST(ReplicaSets, AHeadThatClientsCannotReachIsOnlyATailUntilTheyCan) {
  IdealCluster cluster = cluster_of(8);
  const MemberIndex head = cluster.map().partitions[0].chain[0].member;
  for (const bool unreached : {true, false}) {
    cluster.node(cluster.map().members[head].id).unreached = unreached;
    EXPECT_EQ(cluster.settle().recruits, 0);
    EXPECT_EQ(cluster.strays(), 0);
    EXPECT_EQ(cluster.loads(true)[head] == 0, unreached);
  }
  expect_perfect_sets(cluster);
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
