// IdealCluster holds every step of these tests against the rules in fake/map_rules.h.
#include <gtest/gtest.h>

#include <numeric>

#include "control/fake/ideal_cluster.h"
#include "control/planner/rounds.h"
#include "segment/layout.h"

namespace leasehold::control {
namespace {

bool has_a_move(const PartitionMap& map) {
  return std::ranges::any_of(map.partitions, [](const Partition& each) {
    return std::ranges::any_of(each.chain, &Copy::replaced);
  });
}

// Survivors that are past the ceiling for repair could not take back what they gave away.
TEST(Planner, ANewNodeTakesOverRepairsThatHaveNoRoomBeforeAnythingMovesForBalance) {
  IdealCluster cluster = cluster_of(3);
  const int share = cluster.load(1);
  const std::string address = cluster.member(1).address;
  cluster.full = {2, 3};
  cluster.kill(1);
  cluster.settle();
  const NodeId heir = cluster.add();
  cluster.node(heir).member.address = address;
  while (!cluster.map().find(heir)) cluster.step();

  const auto steps_make_no_move = [&](std::set<NodeId> slow) {
    cluster.deaf = std::move(slow);
    for (int step = 0; step < 20; ++step) cluster.step();
    return !has_a_move(cluster.map());
  };
  EXPECT_TRUE(steps_make_no_move({2, 3, heir}));
  EXPECT_TRUE(steps_make_no_move({3, heir}));
  EXPECT_TRUE(steps_make_no_move({heir}));
  EXPECT_EQ(cluster.load(heir), share);
  cluster.deaf = {};
  EXPECT_EQ(cluster.settle().recruits, 0);
}

TEST(Planner, AMovesJoinerIsFilledByTheCopyThatItReplaces) {
  for (const uint8_t copies : {2, 3}) {
    IdealCluster cluster = cluster_of(4, copies);
    const NodeId added = cluster.add();
    for (int step = 0; step < 200; ++step) {
      cluster.handovers_waived = step % 7 == 0;
      cluster.step();
      for (const Partition& each : cluster.map().partitions) {
        if (each.chain.size() == copies || is_joining(each.chain.back())) continue;
        ASSERT_TRUE(each.chain[copies - 1].replaced);
      }
    }
    EXPECT_NEAR(cluster.load(added), kPartitions * copies / 5.0, 1);
  }
}

size_t count_joiners(const PartitionMap& map) {
  return std::ranges::count_if(map.partitions,
                               [](const Partition& each) { return is_joining(each.chain.back()); });
}

TEST(Planner, FillsEndTogetherAndASlowOneHoldsUpTheRestOnlyForAWhile) {
  IdealCluster cluster = cluster_of(4);
  cluster.add();
  const NodeId slow = cluster.add();
  while (!has_a_move(cluster.map())) cluster.step();
  cluster.deaf = {slow};
  while (cluster.step(1ms)) continue;
  for (Duration waited{0}; waited < kLongestMoveRound - 1s; waited += 100ms)
    ASSERT_FALSE(cluster.step(100ms));
  cluster.step(1s);
  ASSERT_TRUE(cluster.step());
  EXPECT_TRUE(std::ranges::any_of(cluster.map().partitions, [](const Partition& each) {
    return std::ranges::count(each.chain, CopyState::kLeaving, &Copy::state) > 0;
  }));
  cluster.deaf = {};
  cluster.settle();
  EXPECT_NEAR(cluster.load(slow), kPartitions / 3.0, 1);
}

TEST(Planner, NoMoveStartsWhileARoundIsUnderWay) {
  IdealCluster cluster = cluster_of(12);
  for (int i = 0; i < 3; ++i) cluster.add();
  for (int step = 0; step < 300; ++step) {
    const size_t joiners = count_joiners(cluster.map());
    cluster.step();
    ASSERT_FALSE(joiners > 0 && count_joiners(cluster.map()) > joiners);
  }
  EXPECT_NEAR(cluster.load(15), kPartitions * 2 / 15.0, 1);
}

TEST(Planner, TheEditorAwaitsEveryHeadsAnswerToAHandoverForAMoment) {
  PartitionMap map = cluster_of(3).map();
  Situation situation;
  for (Partition& partition : map.partitions) partition.handover = true;
  for (const Member& member : map.members)
    situation.nodes.push_back({.member = member, .report = finished_work(map, member.id)});
  EXPECT_FALSE(awaits_answers(map, situation));
  situation.nodes[1].report.quiet.clear();
  EXPECT_TRUE(awaits_answers(map, situation));
  situation.map_age = kLongestAnswer;
  EXPECT_FALSE(awaits_answers(map, situation));
}

// The least part of its table that a member has used when the first of its shards is full.
double least_usable_table(const PartitionMap& map) {
  std::vector<std::array<int, segment::kShards>> held(map.members.size());
  for (PartitionId id = 0; id < kPartitions; ++id) {
    for (const Copy& copy : map.partitions[id].chain) ++held[copy.member][id % segment::kShards];
  }
  double least = 1;
  for (const auto& shards : held) {
    const double mean = std::reduce(shards.begin(), shards.end(), 0.0) / segment::kShards;
    if (mean > 0) least = std::min(least, mean / std::ranges::max(shards));
  }
  return least;
}

TEST(Planner, MembersThatJoinLaterHoldAboutAsMuchInEachShard) {
  for (const auto& [first, together] : {std::pair(2, 58), {30, 30}, {58, 2}, {52, 1}, {50, 5}}) {
    IdealCluster cluster = cluster_of(first);
    for (int members = first; members < 60; members += together) {
      for (int i = 0; i < together; ++i) cluster.add();
      cluster.settle();
    }
    EXPECT_GT(least_usable_table(cluster.map()), 0.6) << first << " and " << together;
  }
}

}  // namespace
}  // namespace leasehold::control
