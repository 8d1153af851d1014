// Safety is counted in machines, some of which run several nodes.
#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "control/fake/ideal_cluster.h"
#include "control/fake/map_rules.h"
#include "control/membership/readiness.h"
#include "control/planner/draft.h"
#include "control/status.h"

namespace leasehold::control {
namespace {

class Safety : public testing::Test {
 protected:
  // Each letter names the host of a node.
  void add(std::string_view hosts) {
    for (const char host : hosts) cluster_.add(1, {host});
  }
  void form(std::string_view hosts) {
    add(hosts);
    cluster_.settle();
  }
  void kill(const std::vector<NodeId>& ids) {
    for (const NodeId id : ids) cluster_.kill(id);
    cluster_.settle();
  }
  void forget(const std::vector<NodeId>& ids) {
    for (const NodeId id : ids) cluster_.order(id, Verb::kForget);
    cluster_.settle();
  }

  // How many partitions would acknowledge a write that is on one machine.
  size_t unsafe() const {
    const PartitionMap& map = cluster_.map();
    return std::ranges::count_if(map.partitions, [&](const Partition& partition) {
      return are_enough(map, partition, [](const Copy&) { return true; }) &&
             std::ranges::all_of(partition.chain, [&](const Copy& copy) {
               return map.members[copy.member].host == map.members[partition.chain[0].member].host;
             });
    });
  }
  uint64_t figure(const char* name) const {
    return describe({std::make_shared<PartitionMap>(cluster_.map()), 2}).at(name);
  }
  bool is_ready(NodeId id) const {
    return partitions_to_wait_for(cluster_.map(), *cluster_.map().find(id),
                                  cluster_.member(id).untried) == 0;
  }

  IdealCluster cluster_{2};
};

TEST_F(Safety, AMachineWithTwoHoldersIsOneLoss) {
  form("XXY");
  cluster_.full = {1, 2};  // So that no fill ends.
  kill({1});
  kill({3});
  kill({2});
  forget({1, 2});
  cluster_.restart(3);
  form("X");
  EXPECT_EQ(cluster_.map().lost_partitions, 0);
  EXPECT_TRUE(is_whole(cluster_.map()));
}

// It comes back at its address, or is forgotten first.
TEST_F(Safety, AMachineThatIsLostAgainInItsRepairIsOneLoss) {
  for (const bool forgotten : {false, true}) {
    cluster_ = IdealCluster(2);
    form("WXYZ");
    cluster_.full = {1, 2, 3, 4, 5};  // So that no fill ends.
    kill({1});
    if (forgotten) forget({1});
    const NodeId heir = cluster_.replace(1);
    cluster_.settle();
    kill({2});
    kill({heir});
    cluster_.replace(heir);
    cluster_.settle();
    cluster_.full = {};
    cluster_.restart(2);
    cluster_.settle();
    EXPECT_EQ(cluster_.map().lost_partitions, 0);
    EXPECT_TRUE(is_whole(cluster_.map())) << forgotten;
  }
}

TEST_F(Safety, ASecondMachineIsASecondLoss) {
  form("XXYZ");
  cluster_.full = {1, 2, 3, 4};
  kill({1});
  kill({2, 3});
  forget({1, 3});
  EXPECT_GT(figure("partitions_to_recover"), 0);
  cluster_.order(0, Verb::kRecover);
  cluster_.step();
  EXPECT_GT(cluster_.map().lost_partitions, 0);
}

TEST_F(Safety, NoWriteIsTakenOnOneMachineWhileTheOtherIsDown) {
  form("XXYY");
  kill({3, 4});
  EXPECT_EQ(unsafe(), 0);
  EXPECT_EQ(figure("copies_missing"), kPartitions);
  forget({3, 4});
  EXPECT_EQ(unsafe(), kPartitions);
  EXPECT_EQ(figure("copies_missing"), 0);
}

TEST_F(Safety, ACrashInAMoveWithinAMachineLeavesCopiesApart) {
  form("XXYYZZ");
  cluster_.deaf = {2};  // So that its fills do not end.
  cluster_.order(1, Verb::kDrain);
  cluster_.settle();
  const PartitionMap before = cluster_.map();
  const auto moving = std::ranges::find_if(before.partitions, [&](const Partition& each) {
    return holds(each, *before.find(1)) && holds(each, *before.find(2));
  });
  ASSERT_NE(moving, before.partitions.end());
  kill({before.members[moving->chain[moving->chain[0].replaced ? 1 : 0].member].id});
  EXPECT_EQ(unsafe(), 0);
  cluster_.deaf = {};
  cluster_.settle();
  EXPECT_TRUE(is_whole(cluster_.map()));
}

TEST_F(Safety, CopiesOnOneMachineAreMissingAndHoldUpReadinessOnceThereIsAnother) {
  form("XX");
  add("Y");
  cluster_.step();  // It is a candidate first.
  cluster_.step();
  EXPECT_EQ(figure("copies_missing"), kPartitions);
  EXPECT_FALSE(is_ready(3));
  cluster_.settle();
  EXPECT_EQ(figure("copies_missing"), 0);
  EXPECT_TRUE(is_ready(3));
}

TEST_F(Safety, ContainersThatShareAKernelAreOneMachine) {
  add("ABC");
  cluster_.node(1).member.kernel = cluster_.node(2).member.kernel = 7;
  cluster_.settle();
  EXPECT_EQ(cluster_.load(3), kPartitions);
}

TEST_F(Safety, TheLossOfHoldersThatTurnOutToShareAMachineIsCounted) {
  form("XYZ");
  kill({1, 2, 3});
  cluster_.node(2).member.host = "X";
  cluster_.restart(1);
  cluster_.restart(2);
  cluster_.settle();
  kill({1, 2});
  forget({1, 2});
  EXPECT_GT(cluster_.map().lost_partitions, 0);
}

TEST_F(Safety, ANodeIsNotReadyWhileItsOldCopiesHaveNoRoom) {
  form("XY");
  cluster_.full = {1};
  cluster_.restart(1);
  cluster_.settle();
  ASSERT_GT(figure("partitions_no_room"), 0);
  EXPECT_FALSE(is_ready(1));
}

TEST_F(Safety, ANodeDoesNotWaitForRoomWhileAMemberIsAwaited) {
  form("XY");
  cluster_.full = {1};
  cluster_.restart(1);
  cluster_.settle();
  PartitionMap map = cluster_.map();
  map.members.push_back({.id = 3, .host = "Z"});
  EXPECT_GT(partitions_to_wait_for(map, *map.find(1), false), 0);
  map.members.back().rejoin_wait = 1min;
  EXPECT_EQ(partitions_to_wait_for(map, *map.find(1), false), 0);
}

TEST_F(Safety, ALayerWhoseHoldersAreUpIsNotUnavailable) {
  form("WXYZ");
  kill({1, 2});
  ASSERT_GT(figure("partitions_unavailable"), 0);
  for (const NodeId id : {1, 2}) cluster_.restart(id);
  cluster_.step();
  EXPECT_EQ(figure("partitions_unavailable"), 0);
  EXPECT_EQ(describe({.copies = 2}).at("partitions_unavailable"), 0);
}

}  // namespace
}  // namespace leasehold::control
