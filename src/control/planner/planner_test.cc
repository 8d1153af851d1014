// IdealCluster holds every step of these tests against the rules in fake/map_rules.h.
#include <gtest/gtest.h>

#include <random>

#include "control/fake/ideal_cluster.h"
#include "control/fake/map_rules.h"
#include "control/membership/readiness.h"
#include "control/planner/draft.h"
#include "control/timing.h"

namespace leasehold::control {
namespace {

int highest(const std::vector<int>& counts) {
  return *std::max_element(counts.begin(), counts.end());
}

template <typename Condition>
size_t count_partitions(const IdealCluster& cluster, Condition condition) {
  const Partitions& partitions = cluster.map().partitions;
  return std::count_if(partitions.begin(), partitions.end(), condition);
}

size_t dormant(const IdealCluster& cluster) {
  return count_partitions(cluster, [](const Partition& each) { return !each.dormant.empty(); });
}

size_t handovers(const IdealCluster& cluster) {
  return count_partitions(cluster, [](const Partition& each) { return each.handover; });
}

size_t on_one_host(const IdealCluster& cluster) {
  const std::vector<Member>& members = cluster.map().members;
  return count_partitions(cluster, [&](const Partition& each) {
    return members[each.chain[0].member].host == members[each.chain[1].member].host;
  });
}

// Four nodes, of which 1 and 2 have died together.
IdealCluster after_double_failure() {
  IdealCluster cluster = cluster_of(4);
  cluster.kill(1);
  cluster.kill(2);
  cluster.settle();
  EXPECT_GT(dormant(cluster), 0);
  return cluster;
}

TEST(Planner, MakesNoMapUntilThereAreEnoughNodes) {
  IdealCluster cluster = cluster_of(1);
  EXPECT_EQ(cluster.map().epoch, 0);
  cluster.add();
  EXPECT_EQ(cluster.settle().edits, 1);
  EXPECT_TRUE(is_whole(cluster.map()));
}

TEST(Planner, SixtyNodesAreEvenAndAJoinMovesLittle) {
  IdealCluster cluster = cluster_of(60);
  EXPECT_LE(highest(cluster.loads()), 1.01 * 2 * kPartitions / 60);
  for (int nodes = 61; nodes < 64; ++nodes) {
    cluster.add();
    const IdealCluster::Costs costs = cluster.settle();
    const double share = 2.0 * kPartitions / nodes;
    EXPECT_LE(costs.recruits, 1.05 * share);
    EXPECT_LE(costs.most_joiners, share / 8);
    EXPECT_LE(highest(cluster.loads()), 1.01 * share);
  }
}

TEST(Planner, ARestartedNodeGetsHeadsBackButOnlyFromAHeadThatIsQuiet) {
  IdealCluster cluster = cluster_of(3);
  cluster.restart(1);
  for (int i = 0; i < 100 && handovers(cluster) == 0; ++i) cluster.step();
  ASSERT_GT(handovers(cluster), 0);
  cluster.deaf = {2, 3};
  cluster.step(kHandoverTimeout);
  cluster.step();
  EXPECT_EQ(handovers(cluster), 0);
  EXPECT_EQ(cluster.loads(true)[0], 0);
  cluster.deaf = {};
  EXPECT_EQ(cluster.settle().recruits, 0);
  EXPECT_LE(highest(cluster.loads(true)), 1.1 * kPartitions / 3);
}

TEST(Planner, AWaivedHandoverChangesNoHeadThoughItWasReportedQuiet) {
  IdealCluster cluster = cluster_of(3);
  cluster.restart(1);
  for (int i = 0; i < 100 && handovers(cluster) == 0; ++i) cluster.step();
  ASSERT_GT(handovers(cluster), 0);
  const std::vector<int> heads = cluster.loads(true);
  cluster.handovers_waived = true;
  cluster.step();
  EXPECT_EQ(handovers(cluster), 0);
  EXPECT_EQ(cluster.loads(true), heads);
}

TEST(Planner, ADrainIsObeyedThoughAStopComesInTheSameEdit) {
  IdealCluster cluster = cluster_of(3);
  cluster.order(1, Verb::kDrain);
  cluster.order(cluster.member(2).incarnation, Verb::kStop);
  cluster.step();
  EXPECT_TRUE(cluster.member(1).stopped);
  EXPECT_TRUE(cluster.member(1).draining);
}

TEST(Planner, InASmallClusterEveryNodeForwardsToEveryOther) {
  for (int nodes = 2; nodes <= 5; ++nodes) {
    for (uint64_t seed = 1; seed <= 3; ++seed) {
      IdealCluster cluster(2, seed);
      for (int i = 0; i < nodes; ++i) cluster.add();
      while (!cluster.step()) continue;
      EXPECT_EQ(cluster.next_copies(), std::vector(nodes, nodes - 1));
    }
  }
}

TEST(Planner, TheRepairOfOneNodeComesFromItsPartnerAndGoesToMany) {
  IdealCluster cluster = cluster_of(60);
  cluster.kill(1);
  while (cluster.load(1) > 0) cluster.step();
  std::set<uint16_t> sources;
  std::set<uint16_t> receivers;
  for (const Partition& partition : cluster.map().partitions) {
    if (!is_joining(partition.chain[1])) continue;
    sources.insert(partition.chain[0].member);
    receivers.insert(partition.chain[1].member);
  }
  EXPECT_EQ(sources.size(), 1);
  EXPECT_GE(receivers.size(), 45);
}

TEST(Planner, NodesThatMissTheFirstMapGetTheirSharesInFewEdits) {
  IdealCluster cluster = cluster_of(2);
  for (int i = 0; i < 58; ++i) cluster.add();
  EXPECT_LE(cluster.settle().edits, 100);
  EXPECT_LE(highest(cluster.loads()), 137);
}

TEST(Planner, SharesFollowMemoryUpToOneCopyOfEverything) {
  IdealCluster cluster(2);
  for (const uint64_t memory : {1, 1, 2, 4}) cluster.add(memory);
  cluster.settle();
  const auto expect_loads = [&](const std::vector<int>& shares) {
    for (size_t i = 0; i < shares.size(); ++i) EXPECT_NEAR(cluster.load(i + 1), shares[i], 1);
  };
  expect_loads({1024, 1024, 2048, 4096});
  cluster.add(1000);
  cluster.settle();
  expect_loads({512, 512, 1024, 2048, 4096});
}

TEST(Planner, CopiesMoveApartWhenASecondHostArrives) {
  IdealCluster cluster(2);
  for (int i = 0; i < 4; ++i) cluster.add(1, "a");
  cluster.settle();
  EXPECT_EQ(highest(cluster.loads()), 2048);
  for (int i = 0; i < 2; ++i) cluster.add(1, "b");
  cluster.settle();
  EXPECT_EQ(on_one_host(cluster), 0);
  EXPECT_EQ(cluster.loads(), (std::vector<int>{1024, 1024, 1024, 1024, 2048, 2048}));
}

TEST(Planner, ASilentNodeKeepsItsCopiesUntilTheFenceWaitHasPassed) {
  IdealCluster cluster = cluster_of(3);
  const int load = cluster.load(1);
  cluster.kill(1);
  cluster.step();
  ASSERT_FALSE(cluster.member(1).up);
  cluster.step(kFenceWait - 1ms);
  cluster.step(1ms);
  EXPECT_EQ(cluster.load(1), load);
  cluster.step();
  EXPECT_EQ(cluster.load(1), 0);
  EXPECT_EQ(count_partitions(cluster, [](auto& each) { return each.chain.size() == 2; }),
            kPartitions);
}

TEST(Planner, ADeadCopyIsDroppedOnlyForOneThatIsKnownToHaveOutlivedIt) {
  IdealCluster cluster = cluster_of(2);
  cluster.kill(1);
  cluster.deaf = {2};
  cluster.settle();
  cluster.kill(2);
  cluster.settle();
  for (const Partition& partition : cluster.map().partitions) {
    ASSERT_EQ(partition.dormant.size(), 1);
    ASSERT_EQ(partition.dormant[0].size(), 2);
  }
}

TEST(Planner, ANodeThatIsBackBeforeItIsDroppedKeepsItsCopies) {
  IdealCluster cluster = cluster_of(3);
  cluster.kill(1);
  cluster.step();
  cluster.restart(1);
  cluster.node(1).member = cluster.member(1);
  EXPECT_EQ(cluster.settle().recruits, 0);
  EXPECT_TRUE(is_whole(cluster.map()));
}

TEST(Planner, ALiveCopyStaysUntilItsNodeAgreesToLeave) {
  IdealCluster cluster = cluster_of(1, 1);
  cluster.add();
  while (cluster.loads().size() < 2 || cluster.load(2) == 0) cluster.step();
  cluster.step();
  cluster.deaf = {1};
  cluster.settle();
  EXPECT_EQ(cluster.load(1), kPartitions);
  cluster.deaf = {};
  cluster.settle();
  EXPECT_EQ(cluster.load(1), kPartitions / 2);
}

TEST(Planner, ADrainedNodeStaysEmptyThroughARestartUntilUndrained) {
  IdealCluster cluster = cluster_of(4);
  cluster.order(1, Verb::kDrain);
  EXPECT_EQ(cluster.settle().recruits, 2048);
  cluster.restart(1);
  cluster.settle();
  EXPECT_EQ(cluster.load(1), 0);
  cluster.order(1, Verb::kUndrain);
  cluster.settle();
  EXPECT_EQ(cluster.load(1), 2048);
}

TEST(Planner, ADrainWithNowhereToGoKeepsTheCopies) {
  IdealCluster cluster = cluster_of(2);
  cluster.order(1, Verb::kDrain);
  cluster.settle();
  EXPECT_TRUE(is_whole(cluster.map()));
  cluster.restart(1);
  cluster.settle();
  EXPECT_TRUE(is_whole(cluster.map()));
}

TEST(Planner, ALayerIsNotRevivedOnAHolderThatRegisteredAndThenDied) {
  IdealCluster cluster = cluster_of(2);
  cluster.restart(1);
  cluster.restart(2);
  cluster.deaf = {2};
  cluster.settle();
  EXPECT_EQ(cluster.load(2), 0);
  cluster.kill(2);
  cluster.order(2, Verb::kForget);
  cluster.settle();
  EXPECT_EQ(dormant(cluster), 0);
  EXPECT_EQ(cluster.load(1), kPartitions);
}

TEST(Planner, ALayerIsLostOnlyWhenItsLastHolderIsWrittenOff) {
  IdealCluster cluster = after_double_failure();
  const size_t layers = dormant(cluster);
  cluster.step(1h);
  cluster.order(1, Verb::kForget);
  cluster.settle();
  EXPECT_EQ(dormant(cluster), layers);
  const NodeId stranger = cluster.add();
  cluster.node(stranger).member.address = cluster.member(2).address;
  cluster.settle();
  EXPECT_EQ(dormant(cluster), layers);
  cluster.kill(stranger);
  cluster.replace(2);
  cluster.settle();
  EXPECT_EQ(cluster.map().lost_partitions, layers);
  EXPECT_EQ(cluster.map().members.size(), 3);
  EXPECT_TRUE(is_whole(cluster.map()));
}

// It comes back empty at its old address.
void replace(IdealCluster& cluster, NodeId id) {
  cluster.kill(id);
  const std::string address = cluster.member(id).address;
  cluster.node(cluster.add()).member.address = address;
}

TEST(Planner, LosingAMachineAtAnyStepAfterARestartOfAllOrOneLosesNothing) {
  for (const NodeId restarted : {1, 3}) {
    for (int steps = 0; steps <= 15; steps += 3) {
      IdealCluster cluster = cluster_of(3);
      cluster.full = {1, 2, 3};  // So that no fill ends.
      for (NodeId id = 1; id <= restarted; ++id) cluster.restart(id);
      for (int i = 0; i < steps; ++i) cluster.step(300ms);
      replace(cluster, 2);
      cluster.settle();
      cluster.full = {};
      cluster.settle();
      EXPECT_TRUE(is_whole(cluster.map()));
      EXPECT_EQ(cluster.map().lost_partitions, 0) << restarted << " " << steps;
    }
  }
}

TEST(Planner, ARestartedNodeReturnsToTheChainsThatItHasDataFor) {
  IdealCluster cluster = cluster_of(4);
  const PartitionMap before = cluster.map();
  cluster.restart(1);
  cluster.settle();
  for (PartitionId id = 0; id < kPartitions; ++id) {
    for (const Copy& copy : before.partitions[id].chain)
      ASSERT_TRUE(holds(cluster.map().partitions[id].chain, copy.member));
  }
}

IdealCluster patient_cluster(int nodes, uint8_t copies) {
  IdealCluster cluster(copies);
  cluster.rejoin_wait = 1min;
  for (int i = 0; i < nodes; ++i) cluster.add();
  cluster.settle();
  return cluster;
}

TEST(Planner, AClusterThatStartsOneNodeAtATimeIsAwaitedFromEachReturn) {
  IdealCluster cluster = patient_cluster(6, 2);
  const PartitionMap before = cluster.map();
  for (NodeId id = 1; id <= 6; ++id) cluster.kill(id);
  for (NodeId id = 1; id <= 5; ++id) {
    cluster.restart(id);
    cluster.settle();
    cluster.step(45s);
    cluster.settle();
    ASSERT_TRUE(cluster.member(6).awaited()) << id;
  }
  cluster.restart(6);
  cluster.settle();
  for (PartitionId id = 0; id < kPartitions; ++id) {
    for (const Copy& copy : before.partitions[id].chain)
      ASSERT_TRUE(holds(cluster.map().partitions[id].chain, copy.member)) << id;
  }
}

TEST(Planner, ANodeThatReturnsEmptyStartsTheWaitAgainForTheRest) {
  IdealCluster cluster = patient_cluster(5, 2);
  for (const NodeId id : {4, 5}) cluster.kill(id);
  cluster.settle();
  cluster.step(45s);
  cluster.replace(4);
  cluster.settle();
  cluster.step(45s);
  cluster.settle();
  EXPECT_TRUE(cluster.member(5).awaited());
}

TEST(Planner, ANodeThatKeepsRestartingDoesNotKeepADeadOneAwaited) {
  IdealCluster cluster = patient_cluster(4, 2);
  cluster.kill(1);
  for (int restarts = 0; restarts < 6; ++restarts) {
    cluster.kill(2);
    for (int i = 0; i < 4; ++i) cluster.step(3s);
    cluster.restart(2);
    for (int i = 0; i < 4; ++i) cluster.step(1s);
  }
  EXPECT_FALSE(cluster.member(1).awaited());
}

TEST(Planner, NodesThatAreBackWithinTheirWaitTakeTheirCopiesBackAndNoOtherIsFilled) {
  for (const uint8_t copies : {2, 3}) {
    IdealCluster cluster = patient_cluster(6, copies);
    const PartitionMap before = cluster.map();
    for (NodeId id = 1; id < copies; ++id) cluster.kill(id);
    cluster.settle();
    cluster.step(50s);
    EXPECT_EQ(count_partitions(cluster, [&](auto& each) { return each.chain.size() == copies; }),
              kPartitions);
    for (NodeId id = copies - 1; id > 0; --id) {
      cluster.restart(id);
      cluster.settle();
    }
    for (PartitionId id = 0; id < kPartitions; ++id) {
      for (const Copy& copy : before.partitions[id].chain)
        ASSERT_TRUE(holds(cluster.map().partitions[id].chain, copy.member));
    }
    EXPECT_TRUE(is_whole(cluster.map()));
  }
}

TEST(Planner, ANodeThatOutstaysItsWaitIsReplaced) {
  IdealCluster cluster = patient_cluster(4, 2);
  cluster.kill(1);
  cluster.settle();
  EXPECT_FALSE(is_whole(cluster.map()));
  cluster.step(1min);
  EXPECT_EQ(cluster.settle().recruits, 0);
  EXPECT_TRUE(is_whole(cluster.map()));
}

TEST(Planner, ANewNodeTakesTheCopiesOfOneThatIsAwaited) {
  IdealCluster cluster = patient_cluster(4, 2);
  cluster.kill(1);
  cluster.settle();
  const NodeId successor = cluster.add();
  cluster.step();
  cluster.step();
  EXPECT_NEAR(cluster.load(successor), 2048, 2);
  EXPECT_LE(cluster.settle().recruits, 2);
  EXPECT_TRUE(is_whole(cluster.map()));
}

TEST(Planner, ANewNodeTakesTheCopiesOfOneThatIsMarkedDownAfterItCame) {
  IdealCluster cluster = patient_cluster(3, 2);
  cluster.kill(1);
  cluster.add();
  cluster.settle();
  EXPECT_TRUE(is_whole(cluster.map()));
}

TEST(Planner, ANewNodeIsNotReadyWhileARepairIsPutOff) {
  IdealCluster cluster = patient_cluster(6, 2);
  for (const NodeId id : {1, 3}) {  // Not one replica set.
    cluster.kill(id);
    cluster.settle();
  }
  const NodeId successor = cluster.add();
  cluster.settle();
  ASSERT_FALSE(is_whole(cluster.map()));
  EXPECT_GT(partitions_to_wait_for(cluster.map(), cluster.map().find(successor).value(), true), 0);
}

TEST(Planner, AStandInThatMadeWayForANewNodeDoesNotTakeItsPlaceBack) {
  IdealCluster cluster = patient_cluster(5, 2);
  const int share = cluster.load(1);
  cluster.kill(1);
  cluster.settle();
  const NodeId successor = cluster.add();
  cluster.deaf = {successor};  // So that no fill ends.
  cluster.settle();
  EXPECT_NEAR(cluster.load(successor), share, 2);
}

TEST(Planner, AJoinerThatHasNotHeardOfItsCopyReplacesNone) {
  IdealCluster cluster = cluster_of(1, 1);
  const NodeId joiner = cluster.add();
  cluster.step();
  cluster.step(kSettleTime);
  cluster.step();
  ASSERT_GT(cluster.load(joiner), 0);
  Situation filled{.nodes = {cluster.node(1), cluster.node(joiner)}};
  filled.nodes[0].report = finished_work(cluster.map(), 1);
  Timers timers;
  EXPECT_TRUE(plan(cluster.map(), filled, timers).partitions == cluster.map().partitions);
}

// The holders of each partition, in no order.
std::vector<std::set<NodeId>> holders_in(const PartitionMap& map) {
  std::vector<std::set<NodeId>> holders;
  for (const Partition& partition : map.partitions) {
    std::set<NodeId>& ids = holders.emplace_back();
    for (const Copy& copy : partition.chain) ids.insert(map.members[copy.member].id);
  }
  return holders;
}

TEST(Planner, NoDataIsSentToStandInsAfterEveryNodeHasStoppedInTurn) {
  for (const uint8_t copies : {1, 2, 3}) {
    IdealCluster cluster = patient_cluster(5, copies);
    const std::vector<std::set<NodeId>> before = holders_in(cluster.map());
    for (NodeId id = 1; id < 5; ++id) {
      cluster.kill(id);
      cluster.settle();
    }
    for (NodeId id = 1; id < 5; ++id) cluster.restart(id);
    while (cluster.step() || dormant(cluster) > 0) {
      const PartitionMap& map = cluster.map();
      const auto held = [&](PartitionId id, const Copy& copy) {
        return before[id].contains(map.members[copy.member].id);
      };
      for (const Member& member : map.members) {
        const Report work = finished_work(map, member.id);
        for (const PartitionTerm& restore : work.restored) {
          const Partition& partition = map.partitions[restore.partition];
          ASSERT_TRUE(held(restore.partition, partition.chain[0])) << int{copies};
        }
      }
    }
    cluster.settle();
    EXPECT_TRUE(holders_in(cluster.map()) == before) << int{copies};
  }
}

TEST(Planner, AMergeMovesOffAHolderThatHasNoRoomForIt) {
  for (const uint8_t copies : {1, 2}) {
    IdealCluster cluster = patient_cluster(8, copies);  // Each move needs a node with no part yet.
    for (NodeId id = 1; id <= 3; ++id) cluster.kill(id);
    cluster.settle();
    cluster.overfull = cluster.full = {1, 2, 3};
    for (NodeId id = 1; id <= 3; ++id) cluster.restart(id);
    cluster.settle();
    ASSERT_GT(dormant(cluster), 0);
    for (int tries = 0; tries < 2; ++tries) {  // The first move may meet a joiner that is full.
      cluster.step(kMergeRoomWait);
      cluster.settle();
    }
    EXPECT_EQ(dormant(cluster), 0) << int{copies};
    EXPECT_EQ(cluster.map().lost_partitions, 0);
  }
}

TEST(Planner, AMergeIsTurnedRoundIfItsHeadIsFullAndEveryOtherNodeHasAPartInIt) {
  for (const auto& [nodes, copies] : {std::pair(2, 1), {4, 2}, {5, 2}, {6, 2}}) {
    IdealCluster cluster = patient_cluster(nodes, copies);
    for (int id = 1; id <= nodes / 2; ++id) cluster.full.insert(id);
    cluster.overfull = cluster.full;
    for (const NodeId id : cluster.full) cluster.kill(id);
    cluster.settle();
    for (const NodeId id : cluster.full) cluster.restart(id);
    cluster.settle();
    ASSERT_GT(dormant(cluster), 0);
    for (int tries = 0; tries < 4 && dormant(cluster) > 0; ++tries) {
      cluster.step(kMergeRoomWait);
      cluster.settle();
    }
    EXPECT_EQ(dormant(cluster), 0) << nodes << " " << copies;
    EXPECT_EQ(cluster.map().lost_partitions, 0);
  }
}

TEST(Planner, ANodeThatReturnsEmptyEndsNoWaitForItsNeighbour) {
  IdealCluster cluster = patient_cluster(6, 2);
  cluster.kill(1);
  cluster.kill(2);
  cluster.settle();
  cluster.replace(1);
  cluster.settle();
  ASSERT_FALSE(cluster.map().find(1));
  EXPECT_TRUE(cluster.member(2).awaited());
}

TEST(Planner, ANewNodeEndsTheWaitForOneMemberAndPrefersItsOwnMachine) {
  IdealCluster cluster = patient_cluster(6, 2);
  cluster.kill(1);
  cluster.kill(2);
  cluster.settle();
  cluster.add(cluster.member(2).memory, cluster.member(2).host);
  cluster.settle();
  EXPECT_TRUE(cluster.member(1).awaited());
  EXPECT_FALSE(cluster.member(2).awaited());
}

TEST(Planner, ANewNodeIsAdmittedOnlyOnceTwoMembersHaveHeardOfIt) {
  IdealCluster cluster = cluster_of(4);
  cluster.deaf = {2, 3, 4};
  const NodeId candidate = cluster.add();
  cluster.settle();
  EXPECT_FALSE(cluster.member(candidate).up);
  cluster.deaf = {3, 4};
  cluster.step();
  EXPECT_TRUE(cluster.member(candidate).up);
}

TEST(Planner, AnOldSnapshotCountsAsEmpty) {
  IdealCluster cluster = after_double_failure();
  const size_t layers = dormant(cluster);
  for (const NodeId id : {1, 2}) {
    cluster.restart(id);
    cluster.node(id).ancestry = {};
  }
  cluster.settle();
  EXPECT_EQ(cluster.map().lost_partitions, layers);
}

TEST(Planner, TheLingeringRegistrationOfAnEarlierProcessIsNotTakenForAnEmptyReturn) {
  IdealCluster cluster = after_double_failure();
  cluster.restart(1);
  cluster.node(1).member.boots = 0;
  cluster.node(1).ancestry = {};
  const NodeId stranger = cluster.add();
  cluster.node(stranger).member.address = cluster.member(2).address;
  cluster.deaf = {1, stranger};
  EXPECT_EQ(cluster.settle().edits, 0);
}

TEST(Planner, ANewcomerAtTheAddressOfALiveMemberIsKeptOut) {
  IdealCluster cluster = cluster_of(2);
  cluster.node(cluster.add()).member.address = cluster.member(1).address;
  EXPECT_EQ(cluster.settle().edits, 0);
}

TEST(Planner, ALoneCopyIsLostOnlyWhenItsNodeIsForgotten) {
  IdealCluster cluster = cluster_of(2, 1);
  cluster.kill(1);
  cluster.settle();
  cluster.step(2 * kMemberRetention);
  cluster.settle();
  EXPECT_EQ(dormant(cluster), kPartitions / 2);
  EXPECT_EQ(cluster.map().lost_partitions, 0);
  cluster.order(1, Verb::kForget);
  cluster.settle();
  EXPECT_EQ(cluster.map().lost_partitions, kPartitions / 2);
  EXPECT_TRUE(is_whole(cluster.map()));
}

TEST(Planner, AFullReceiverIsTriedLessAndLessOften) {
  IdealCluster cluster = cluster_of(3);
  cluster.full = {cluster.add()};
  cluster.settle();
  EXPECT_TRUE(is_whole(cluster.map()));
  int edits = 0;
  for (int i = 0; i < 360; ++i) edits += cluster.step(10s) ? 1 : 0;
  EXPECT_LE(edits, 14);
  cluster.full = {};
  cluster.step(1h);
  cluster.settle();
  EXPECT_EQ(cluster.load(4), 2048);
}

TEST(Planner, RepairAvoidsAFullNodeOrSaysThatItIsStuck) {
  IdealCluster cluster = cluster_of(4);
  const auto stuck = [&] {
    return count_partitions(cluster, [](auto& each) { return each.no_room; });
  };
  cluster.full = {4};
  cluster.kill(1);
  cluster.settle();
  EXPECT_TRUE(is_whole(cluster.map()));
  cluster.kill(2);
  cluster.settle();
  EXPECT_GT(stuck(), 0);
  cluster.full = {};
  cluster.settle();
  EXPECT_EQ(stuck(), 0);
  EXPECT_TRUE(is_whole(cluster.map()));
}

// A full node makes room for repair only as fast as its own objects are read.
TEST(Planner, RepairStaysSpreadOverNodesThatAreAllFull) {
  IdealCluster cluster = cluster_of(20);
  cluster.kill(1);
  while (cluster.load(1) > 0) cluster.step();
  for (NodeId id = 2; id <= 20; ++id) {  // They say so one by one.
    cluster.full.insert(id);
    cluster.deaf.insert(id);
  }
  const int share = kPartitions * 2 / 19;
  for (NodeId id = 2; id <= 40; ++id) {
    cluster.deaf.erase(id);
    cluster.step(2s);
    ASSERT_LE(std::ranges::max(cluster.loads()), share + 10) << id;
  }
}

TEST(Planner, RandomHistoriesEndWholeAndEvenWithNothingLost) {
  for (uint64_t seed = 1; seed <= 12; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    const auto copies = static_cast<uint8_t>(2 + seed % 2);
    IdealCluster cluster(copies, seed);
    cluster.rejoin_wait = 2s * (seed % 3);
    NodeId last = 0;
    while (last < copies + seed % 3) last = cluster.add();
    cluster.settle();
    for (int turn = 0; turn < 40; ++turn) {
      const NodeId id = 1 + random() % last;
      const std::vector<std::function<void()>> events = {
          [&] { cluster.kill(id); },
          [&] { cluster.restart(id); },
          [&] { cluster.order(id, random() % 2 == 0 ? Verb::kDrain : Verb::kUndrain); },
          [&] { cluster.deaf = {random() % 2 * id}; },
          [&] { cluster.full = {random() % 2 * id}; },
          [&] { last = last < 8 ? cluster.add() : last; }};
      events[random() % events.size()]();
      for (uint64_t steps = random() % 5; steps > 0; --steps) cluster.step(600ms);
    }
    cluster.deaf = cluster.full = {};
    for (NodeId id = 1; id <= last; ++id) {
      cluster.restart(id);
      cluster.order(id, Verb::kUndrain);
    }
    cluster.settle();
    EXPECT_TRUE(is_whole(cluster.map()));
    EXPECT_EQ(cluster.map().lost_partitions, 0);
    EXPECT_LE(highest(cluster.loads()), uint64_t{copies} * kPartitions / last + 1);
  }
}

}  // namespace
}  // namespace leasehold::control
