// When a cluster from before groups may begin to hash by group.
#include <gtest/gtest.h>

#include "control/fake/ideal_cluster.h"

namespace leasehold::control {
namespace {

// Its three members have each started again, and have found no key that would move.
class Grouping : public testing::Test {
 protected:
  Grouping() {
    IdealCluster cluster(2);
    for (int i = 0; i < 3; ++i) cluster.add();
    cluster.settle();
    map_ = cluster.map();
    map_.hashing = Hashing::kWholeKey;
    for (const Member& member : map_.members) {
      cluster.restart(member.id);
      situation_.nodes.emplace_back(cluster.node(member.id)).report.can_group = true;
    }
  }

  bool begins() {
    Timers timers;
    return plan(map_, situation_, timers).hashing == Hashing::kByGroup;
  }

  PartitionMap map_;
  Situation situation_;
};

TEST_F(Grouping, BeginsOnceEveryMemberIsBackWithNoKeyThatWouldMove) { EXPECT_TRUE(begins()); }

TEST_F(Grouping, RaisesEveryTermAboveAllEarlierOnes) {
  const Term highest = map_.partitions[7].term += 50;
  Timers timers;
  const PartitionMap next = plan(map_, situation_, timers);
  for (const Partition& each : next.partitions) ASSERT_GT(each.term, highest);
}

TEST_F(Grouping, WaitsWhileAMemberHasSuchAKey) {
  situation_.nodes[1].report.can_group = false;
  EXPECT_FALSE(begins());
}

TEST_F(Grouping, WaitsWhileAMemberIsAway) {
  situation_.nodes.pop_back();
  EXPECT_FALSE(begins());
}

TEST_F(Grouping, WaitsWhileAMemberMayHaveTakenAWriteSinceItsReport) {
  situation_.nodes[1].member = map_.members[1];
  EXPECT_FALSE(begins());
}

TEST_F(Grouping, BeginsOnceEveryMemberHasComeBackEmpty) {
  for (Presence& node : situation_.nodes) {
    node.member.id += 100;
    node.adopted = UINT32_MAX;
  }
  Timers timers;
  for (int round = 0; round < 30; ++round) {
    timers.begin_round(round * kLongestRound);
    map_ = plan(map_, situation_, timers);
  }
  EXPECT_EQ(map_.hashing, Hashing::kByGroup);
}

}  // namespace
}  // namespace leasehold::control
