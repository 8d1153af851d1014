#include <gtest/gtest.h>

#include "control/fake/ideal_cluster.h"
#include "control/fake/map_rules.h"
#include "control/planner/draft.h"

namespace leasehold::control {
namespace {

class Singles : public testing::Test {
 protected:
  void start(const std::vector<uint64_t>& memories, Duration rejoin_wait = 10min) {
    cluster_.rejoin_wait = rejoin_wait;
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

  // Leaves the first of four members out as slow. Returns how many it held.
  int leave_one_out() {
    start({1, 1, 1, 1}, kWait);
    const int held = held_by(1);
    cluster_.node(2).laggard = {1, 3s};
    cluster_.settle();
    cluster_.node(2).laggard = {};
    EXPECT_EQ(cluster_.member(1).slow.stage, Slowness::Stage::kOut);
    // As if that had often happened before.
    cluster_.stored_map().members[*cluster_.map().find(1)].slow.times = kMaxDoublings;
    cluster_.node(1).reconnected = cluster_.member(1).changed;
    return held;
  }

  // Keeps the first of five members down for its whole wait. Returns how many it held.
  int outwait_one() {
    start({1, 1, 1, 1, 1}, kWait);
    const int held = held_by(1);
    cluster_.kill(1);
    cluster_.settle();
    pass(kWait);
    EXPECT_EQ(cluster_.map().lost_singles, held);
    return held;
  }

  // Stops the node, and starts one at its address on another machine.
  NodeId take_address_of(NodeId id) {
    cluster_.kill(id);
    const NodeId stranger = cluster_.add();
    cluster_.node(stranger).member.address = cluster_.node(id).member.address;
    cluster_.settle();
    return stranger;
  }

  int absent_on(NodeId id) const {
    return static_cast<int>(std::ranges::count_if(
        cluster_.map().partitions, [id](const Partition& each) { return each.absent_on(id); }));
  }

  int count_lost() const {
    return static_cast<int>(std::ranges::count_if(
        cluster_.map().partitions, [](const Partition& each) { return each.lost_in != 0; }));
  }

  void pass(Duration time) {
    cluster_.step(time);
    cluster_.settle();
  }

  static constexpr Duration kWait = 75s;
  IdealCluster cluster_{2};
};

TEST_F(Singles, ExpectASilentMemberBackForAMomentAndOneThatHasEndedNotAtAll) {
  start({1, 1, 1, 1, 1});
  cluster_.deaf = {2, 3, 4, 5};  // So that none finds an address refusing.
  const auto lose = [this](NodeId id) {
    cluster_.kill(id);
    for (int step = 0; step < 50 && cluster_.member(id).up; ++step) cluster_.step(100ms);
    ASSERT_FALSE(cluster_.member(id).up);
  };
  lose(1);
  for (int step = 0; step < 15; ++step) cluster_.step(100ms);
  EXPECT_TRUE(cluster_.member(1).expected);
  for (int step = 0; step < 10; ++step) cluster_.step(100ms);
  EXPECT_FALSE(cluster_.member(1).expected);

  lose(2);
  EXPECT_TRUE(cluster_.member(2).expected);
  cluster_.node(5).evidence.ended = {cluster_.member(2).incarnation,
                                     cluster_.member(3).incarnation};
  lose(3);
  EXPECT_FALSE(cluster_.member(2).expected || cluster_.member(3).expected);
}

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

TEST_F(Singles, ANewcomerDoesNotReplaceAMembersOwnWaitWithThatOfTheOthers) {
  start({1, 1, 1}, 5s);
  cluster_.node(1).rejoin_wait = 10min;
  cluster_.restart(1);
  cluster_.settle();
  cluster_.kill(1);
  cluster_.settle();
  cluster_.add();
  cluster_.settle();
  pass(9min);
  EXPECT_EQ(cluster_.map().lost_singles, 0);
}

TEST_F(Singles, StillWaitForAMemberThatRegistersJustAfterAnOutageOfEtcd) {
  start({1, 1, 1}, kWait);
  cluster_.kill(1);
  cluster_.settle();
  cluster_.step(2 * kWait);
  cluster_.step();
  cluster_.restart(1);
  cluster_.settle();
  EXPECT_EQ(cluster_.map().lost_singles, 0);
}

TEST_F(Singles, HoldBackANewNodeAtTheirMembersAddressUntilTheWaitEnds) {
  start({1, 1, 1}, kWait);
  const NodeId stranger = take_address_of(1);
  EXPECT_FALSE(cluster_.map().find(stranger));
  EXPECT_EQ(cluster_.map().lost_singles, 0);
  pass(kWait);
  EXPECT_TRUE(cluster_.member(stranger).up);
}

TEST_F(Singles, TakeBackTheCopiesOfAMemberThatReturnsAfterTheWait) {
  const int held = outwait_one();
  EXPECT_EQ(absent_on(1), held);
  EXPECT_EQ(unpack_map(pack_map(cluster_.map()))->partitions, cluster_.map().partitions);
  EXPECT_EQ(unpack_map(pack_map(cluster_.map()))->members, cluster_.map().members);
  cluster_.restart(1);
  cluster_.settle();
  EXPECT_EQ(absent_on(1), 0);
  EXPECT_EQ(held_by(1), held);
  EXPECT_EQ(count_lost(), 0);
}

TEST_F(Singles, TakeBackTheCopiesOfANodeThatHasLostItsAddressAndLeftTheList) {
  const int held = outwait_one();
  take_address_of(1);
  ASSERT_FALSE(cluster_.map().find(1));
  EXPECT_EQ(absent_on(1), held);
  EXPECT_EQ(unpack_map(pack_map(cluster_.map()))->absentees, cluster_.map().absentees);
  cluster_.node(1).member.address = "elsewhere:1";
  cluster_.restart(1);
  cluster_.settle();
  EXPECT_EQ(absent_on(1), 0);
  EXPECT_EQ(count_lost(), 0);
  EXPECT_TRUE(cluster_.map().absentees.empty());
}

TEST_F(Singles, LoseTheCopiesOfAFormerMemberThatReturnsOnASnapshot) {
  const int held = outwait_one();
  take_address_of(1);
  cluster_.node(1).member.address = "elsewhere:1";
  cluster_.restart(1);
  cluster_.node(1).ancestry = {};
  cluster_.settle();
  EXPECT_EQ(count_lost(), held);
}

TEST_F(Singles, EndAbsentCopiesWhenTheirNodeIsForgottenOrItsMachineReturnsEmpty) {
  for (const bool forgets : {true, false}) {
    cluster_ = IdealCluster(2);
    const int held = outwait_one();
    forgets ? cluster_.order(1, Verb::kForget) : void(cluster_.replace(1));
    cluster_.settle();
    EXPECT_EQ(absent_on(1), 0);
    EXPECT_EQ(count_lost(), held);
    EXPECT_EQ(cluster_.map().lost_singles, held);
  }
}

TEST_F(Singles, KeepAnAbsentCopyUntilTheNodeWithItsRecordOfRemovalsIsBack) {
  const int held = outwait_one();
  cluster_.kill(2);
  cluster_.settle();
  pass(kWait);
  cluster_.restart(1);
  cluster_.settle();
  EXPECT_GT(absent_on(1), 0);
  EXPECT_LT(absent_on(1), held);
  cluster_.restart(2);
  cluster_.settle();
  EXPECT_EQ(absent_on(1) + absent_on(2) + count_lost(), 0);
}

TEST_F(Singles, LoseAnAbsentCopyWithItsRecordOfRemovals) {
  const int held = outwait_one();
  const int before = held_by(2);
  cluster_.replace(2);
  cluster_.settle();
  EXPECT_LT(absent_on(1), held);
  EXPECT_EQ(count_lost(), before);
}

TEST_F(Singles, LoseAnAbsentCopyWhoseRecordIsFull) {
  const int held = outwait_one();
  const PartitionMap& map = cluster_.map();
  const PartitionId id =
      map.partitions.where([](const Partition& each) { return each.absent_on(1); })[0];
  cluster_.stored_map().partitions[id].no_room = true;
  cluster_.settle();
  EXPECT_EQ(absent_on(1), held - 1);
  EXPECT_EQ(count_lost(), 1);
}

TEST_F(Singles, GoToMembersWithRoomWhileThereAreAny) {
  start({1, 1, 1, 1});
  cluster_.node(3).report.roomy = cluster_.node(4).report.roomy = true;
  const int before = held_by(2);
  cluster_.order(1, Verb::kDrain);
  cluster_.settle();
  EXPECT_EQ(held_by(1), 0);
  EXPECT_EQ(held_by(2), before);
}

TEST_F(Singles, KeepBothSidesOfAMergeThatOneOfThemLeaves) {
  for (const NodeId leaves : {1, 2}) {
    cluster_ = IdealCluster(2);
    outwait_one();
    cluster_.overfull = {1};
    cluster_.restart(1);
    const auto merges = [](const Partition& each) { return each.fallback.merging != 0; };
    while (!cluster_.map().partitions.any(merges)) cluster_.step();
    cluster_.kill(leaves);
    cluster_.step();
    cluster_.overfull.clear();
    cluster_.settle();
    pass(kWait);
    EXPECT_TRUE(is_whole(cluster_.map()));
    cluster_.restart(leaves);
    cluster_.settle();
    EXPECT_EQ(absent_on(1) + absent_on(2) + count_lost(), 0);
  }
}

TEST_F(Singles, GetAnotherStandInWhenTheFirstFails) {
  start({1, 1, 1, 1, 1});
  for (const NodeId id : {1, 2}) {
    cluster_.kill(id);
    cluster_.settle();
  }
  EXPECT_FALSE(cluster_.map().partitions.any(
      [](const Partition& each) { return each.single && each.chain.empty(); }));
}

TEST_F(Singles, AreGivenUpOnlyOnceTwoMembersKnowThatTheirsIsDown) {
  start({1, 1, 1, 1}, kWait);
  const int held = held_by(1);
  cluster_.deaf = {3, 4};
  cluster_.kill(1);
  for (int step = 0; step < 40; ++step) cluster_.step(kWait / 10);
  EXPECT_FALSE(cluster_.member(1).up || cluster_.member(1).awaited());
  EXPECT_EQ(cluster_.map().lost_singles, 0);
  cluster_.deaf.clear();
  pass(1s);
  EXPECT_EQ(cluster_.map().lost_singles, held);
}

TEST_F(Singles, OutlastTheWaitOnAMemberThatIsLeftOutAsSlow) {
  const int held = leave_one_out();
  pass(2 * kWait);
  EXPECT_FALSE(cluster_.member(1).up || cluster_.member(1).awaited());
  EXPECT_EQ(cluster_.map().lost_singles, 0);
  pass(11min);
  EXPECT_EQ(held_by(1), held);
  EXPECT_EQ(cluster_.map().lost_singles, 0);
}

TEST_F(Singles, AreGivenUpAWholeWaitAfterAMemberThatIsLeftOutDies) {
  const int held = leave_one_out();
  pass(2 * kWait);
  cluster_.kill(1);
  pass(kWait - 15s);
  EXPECT_EQ(cluster_.map().lost_singles, 0);
  pass(15s);
  EXPECT_EQ(cluster_.map().lost_singles, held);
}

TEST_F(Singles, AreGivenUpOnceAMemberThatIsLeftOutIsCutFromAllOthers) {
  const int held = leave_one_out();
  cluster_.node(1).survey.missed = {2, 3};
  pass(2 * kWait);
  EXPECT_EQ(cluster_.map().lost_singles, 0);
  cluster_.node(4).survey.missed = {1};
  pass(kWait);
  EXPECT_EQ(cluster_.map().lost_singles, held);
}

}  // namespace
}  // namespace leasehold::control
