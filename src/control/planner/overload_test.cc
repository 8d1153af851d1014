// Many slow members in a large cluster show overload, and are not taken out.
#include <gtest/gtest.h>

#include "control/fake/ideal_cluster.h"
#include "control/planner/draft.h"

namespace leasehold::control {
namespace {

constexpr int kCrowd = 120;

// Members of different replica sets, and for each another that names it.
std::vector<std::pair<NodeId, NodeId>> slow_and_accusers(const PartitionMap& map, size_t count) {
  std::vector<std::pair<NodeId, NodeId>> pairs;
  std::set<uint16_t> sets;
  for (const Partition& partition : map.partitions) {
    const Member& member = map.members[partition.chain[0].member];
    if (pairs.size() < count && sets.insert(member.set).second)
      pairs.emplace_back(member.id, map.members[partition.chain[1].member].id);
  }
  return pairs;
}

size_t down_after_a_while(IdealCluster& cluster) {
  for (int step = 0; step < 12; ++step) cluster.step(300ms);
  return cluster.map().members.size() - count_up(cluster.map());
}

TEST(Planner, OfManyMembersThatAreAboutAsSlowOnlyAFarWorseOneIsLeftOut) {
  IdealCluster cluster = cluster_of(kCrowd);
  const auto pairs = slow_and_accusers(cluster.map(), 4);
  for (const auto& [slow, accuser] : pairs) cluster.node(accuser).laggard = {slow, 2s};
  EXPECT_EQ(down_after_a_while(cluster), 0);
  EXPECT_EQ(cluster.member(pairs[0].first).slow.stage, Slowness::Stage::kNone);
  cluster.node(pairs[0].second).laggard.wait = 10s;
  EXPECT_EQ(down_after_a_while(cluster), 1);
  EXPECT_FALSE(cluster.member(pairs[0].first).up);
}

TEST(Planner, TwoSlowMembersThatShareAPartitionAreNotBothLeftOut) {
  IdealCluster cluster = cluster_of(kCrowd);
  const auto pairs = slow_and_accusers(cluster.map(), 2);
  PartitionMap& map = cluster.stored_map();
  for (size_t i = 0; i < 2; ++i) {
    const MemberIndex member = *map.find(pairs[i].first);
    map.members[member].slow = {.stage = Slowness::Stage::kDemoted, .since = map.epoch, .lag = 3s};
    cluster.node(pairs[i].second).laggard = {pairs[i].first, 3s};
  }
  cluster.step(1s);
  for (size_t i = 0; i < 2; ++i) map.partitions[0].chain[i].member = *map.find(pairs[i].first);
  cluster.step(1s);
  EXPECT_EQ(count_up(cluster.map()), kCrowd - 1);
}

TEST(Planner, MembersThatStallAreLeftOutOnlyIfTheyAreFew) {
  IdealCluster cluster = cluster_of(kCrowd);
  const auto pairs = slow_and_accusers(cluster.map(), 3);
  for (const auto& [slow, other] : pairs) cluster.node(slow).pace = Pace::kStalling;
  EXPECT_EQ(down_after_a_while(cluster), 0);
  cluster.node(pairs[0].first).pace = Pace::kSteady;
  EXPECT_EQ(down_after_a_while(cluster), 2);
  cluster.node(pairs[0].first).pace = Pace::kStalling;
  EXPECT_EQ(down_after_a_while(cluster), 2);
}

}  // namespace
}  // namespace leasehold::control
