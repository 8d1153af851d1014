// A simulated cluster whose etcd, or one of whose segments, loses its data or goes back in time.
#include "base/probe.h"
#include "control/fake/controller_test.h"

namespace leasehold::control {
namespace {

void start_all(SimCluster& sim, size_t nodes) {
  for (size_t node = 0; node < nodes; ++node) sim.start(node);
}

void kill_all(SimCluster& sim, size_t nodes) {
  for (size_t node = 0; node < nodes; ++node) sim.kill(node);
}

bool puts_map_back(SimCluster& sim, Duration limit = 3s) {
  const uint32_t before = sim.stored_map().epoch;
  return sim.run_until([&] { return sim.stored_map().epoch > before + kRecoveryGap / 2; }, limit)
      .has_value();
}

TEST_F(ControllerTest, AnEmptiedEtcdIsRefilledWhicheverNodesHaveRestarted) {
  for (size_t restarted = 0; restarted <= 4; ++restarted) {
    SimCluster& sim = form(4);
    sim.etcd().wipe();
    kill_all(sim, restarted);
    start_all(sim, restarted);
    ASSERT_TRUE(puts_map_back(sim)) << restarted;
    ASSERT_TRUE(heals());
    ASSERT_EQ(lost(), 0);
    ASSERT_EQ(sim.violation(), "");
  }
}

// Either no node hears of the edit, or one does.
TEST_F(ControllerTest, AnEtcdThatIsEmptiedInTheMiddleOfAnEditIsRefilled) {
  for (const bool one_hears : {false, true}) {
    SimCluster& sim = form(4);
    sim.on_next_edit([&] {
      for (size_t node = one_hears ? 1 : 0; node < 4; ++node) sim.cut_from_etcd(node, true);
    });
    sim.order(0, "drain", 3);
    sim.run_for(250ms);
    sim.etcd().wipe();
    sim.heal();
    ASSERT_TRUE(puts_map_back(sim));
    ASSERT_TRUE(heals());
    ASSERT_EQ(sim.violation(), "");
  }
}

TEST_F(ControllerTest, AnEmptiedEtcdIsRefilledAfterANodeWasLeftOutOfVouching) {
  SimCluster& sim = form(4);
  const size_t slow = follower();
  sim.set_etcd_down(true);
  sim.pause(slow, 2s);
  sim.run_for(3s);
  sim.etcd().wipe();
  sim.heal();
  ASSERT_TRUE(puts_map_back(sim));
  EXPECT_TRUE(heals());
}

TEST_F(ControllerTest, AMachineThatIsLostTogetherWithEtcdIsDoneWithout) {
  SimCluster& sim = form(3);
  sim.wipe(follower(0));
  sim.etcd().wipe();
  ASSERT_TRUE(puts_map_back(sim, kColdStartWait + 2s));
  ASSERT_TRUE(heals());
  EXPECT_EQ(lost(), 0);
}

TEST_F(ControllerTest, AMemberThatRunsAndDoesNotVoteIsWaitedFor) {
  SimCluster& sim = form(3);
  sim.cut_from_etcd(0, true);
  sim.etcd().wipe();
  EXPECT_FALSE(puts_map_back(sim, 20s));
  sim.heal();
  EXPECT_TRUE(puts_map_back(sim));
}

// The last two have taken writes that the first three know nothing of.
TEST_F(ControllerTest, NodesThatStoppedFirstDoNotPutTheirMapBackWithoutTheRest) {
  SimCluster& sim = form(5);
  for (size_t node = 0; node < 5; ++node) {
    sim.stop_cleanly(node);
    sim.run_for(3s);
  }
  sim.etcd().wipe();
  start_all(sim, 3);
  EXPECT_FALSE(puts_map_back(sim, 20s));
  // The last could have gone on with new nodes.
  sim.start(3);
  EXPECT_FALSE(puts_map_back(sim, 20s));
  sim.start(4);
  EXPECT_TRUE(puts_map_back(sim));
  EXPECT_TRUE(heals());
  EXPECT_EQ(lost(), 0);
}

// The first three last saw node 4 as down. It has since returned, and taken writes with node 3.
TEST_F(ControllerTest, MostMembersDoNotPutTheirMapBackWithoutTwoThatMayHaveGoneOn) {
  for (const bool paused : {false, true}) {
    SimCluster& sim = form(5);
    sim.kill(4);
    ASSERT_TRUE(heals());
    for (size_t node = 0; node < 3; ++node) paused ? sim.pause(node, 12s) : sim.kill(node);
    sim.run_for(3s);
    sim.start(4);
    sim.run_for(8s);
    for (const size_t node : {3, 4}) sim.kill(node);
    sim.etcd().wipe();
    start_all(sim, 3);
    EXPECT_FALSE(puts_map_back(sim, 20s));
    start_all(sim, 5);
    EXPECT_TRUE(heals());
    EXPECT_EQ(lost(), 0);
    ASSERT_EQ(sim.violation(), "");
  }
}

TEST_F(ControllerTest, ForgottenNodesThatReturnDoNotOverruleTheRest) {
  SimCluster& sim = form(5);
  for (size_t node = 0; node < 5; ++node) {
    sim.stop_cleanly(node);
    sim.run_for(300ms);
  }
  sim.etcd().wipe();
  start_all(sim, 2);
  sim.run_for(2s);
  for (const size_t gone : {2, 3, 4}) sim.order(0, "forget", gone);
  ASSERT_TRUE(heals());
  const uint64_t counted = lost();
  sim.forget_writes();
  start_all(sim, 5);
  sim.run_for(3s);
  EXPECT_TRUE(heals());
  EXPECT_EQ(sim.stored_map().members.size(), 5);
  EXPECT_GE(lost(), counted);
}

TEST_F(ControllerTest, AnEtcdThatHoldsAnothersHeadIsNotBelieved) {
  SimCluster& sim = form(3);
  const FakeEtcd backup = sim.etcd();
  sim.kill(0);
  ASSERT_TRUE(heals());
  kill_all(sim, 3);
  sim.etcd().restore(backup);
  sim.etcd().change_id();
  sim.start(0);
  EXPECT_FALSE(sim.run_until([&] { return sim.serving(0); }, 20s));
  start_all(sim, 3);
  EXPECT_TRUE(heals());
  EXPECT_EQ(lost(), 0);
}

TEST_F(ControllerTest, EmptyNodesLeaveAnEtcdThatHoldsAnothersHeadAsItIs) {
  SimCluster& sim = form(5);
  kill_all(sim, 5);
  sim.etcd().change_id();
  for (const size_t node : {0, 1}) sim.wipe(node);
  start_all(sim, 2);
  EXPECT_FALSE(sim.run_until([&] { return sim.serving(0); }, 20s));
  start_all(sim, 5);
  sim.run_for(2s);
  for (const size_t gone : {0, 1}) sim.order(2, "forget", gone);
  EXPECT_TRUE(puts_map_back(sim));
  EXPECT_TRUE(heals());
}

// Its map lists only one other member, which has since gone on with a new one.
TEST_F(ControllerTest, ANodeThatHasLongBeenDeadDoesNotPutItsMapBackAlone) {
  SimCluster& sim = form(3);
  sim.wipe(2);
  ASSERT_TRUE(heals());
  sim.order(0, "forget", 2);
  sim.run_for(2s);
  sim.kill(0);
  sim.start(2);
  EXPECT_FALSE(heals(10s));
  sim.order(1, "forget", 0);
  ASSERT_TRUE(heals());
  kill_all(sim, 3);
  sim.etcd().wipe();
  sim.start(0);
  EXPECT_FALSE(sim.run_until([&] { return sim.serving(0); }, 20s));
  start_all(sim, 3);
  EXPECT_TRUE(heals());
}

TEST_F(ControllerTest, MembersThatWereDrainedAndStoppedDoNotHoldTheMapBack) {
  SimCluster& sim = form(4);
  for (const size_t node : {2, 3}) sim.order(0, "drain", node);
  sim.run_for(10s);
  for (const size_t node : {2, 3}) sim.stop_cleanly(node);
  ASSERT_TRUE(heals());
  sim.etcd().wipe();
  EXPECT_TRUE(puts_map_back(sim, kColdStartWait + 2s));
  ASSERT_TRUE(heals());
  sim.etcd().wipe();
  sim.kill(0);
  sim.start(0);
  EXPECT_TRUE(puts_map_back(sim, kColdStartWait + 2s));
}

TEST_F(ControllerTest, MembersThatAreGoneWithEtcdAreWaitedForUntilTheyAreForgotten) {
  SimCluster& sim = form(4);
  kill_all(sim, 4);
  sim.etcd().wipe();
  start_all(sim, 2);
  EXPECT_FALSE(puts_map_back(sim, 20s));
  for (const size_t gone : {2, 3}) sim.order(0, "forget", gone);
  EXPECT_TRUE(puts_map_back(sim));
  EXPECT_TRUE(heals());
}

// The backup lists node 0 as in sync, and it has missed writes since.
TEST_F(ControllerTest, ABackupOfEtcdIsNotBelieved) {
  for (const bool all_restart : {false, true}) {
    SimCluster& sim = form(3);
    const FakeEtcd backup = sim.etcd();
    sim.kill(0);
    ASSERT_TRUE(heals());
    if (all_restart) kill_all(sim, 3);
    sim.etcd().restore(backup);
    start_all(sim, 3);
    ASSERT_TRUE(puts_map_back(sim));
    ASSERT_TRUE(heals());
    ASSERT_EQ(sim.violation(), "");
  }
}

TEST_F(ControllerTest, ANodeLearnsFromItsPeersThatEtcdHasGoneBack) {
  SimCluster& sim = form(3);
  const FakeEtcd backup = sim.etcd();
  sim.pause(0, 6s);
  sim.run_for(4s);
  ASSERT_TRUE(sim.writable());
  for (const size_t node : {1, 2}) sim.cut_from_etcd(node, true);
  sim.etcd().restore(backup);
  sim.run_for(10s);
  ASSERT_EQ(sim.violation(), "");
  sim.heal();
  EXPECT_TRUE(heals());
}

// While it is alone, nothing can tell it that it is out of date.
TEST_F(ControllerTest, ANodeThatHasGoneOnAloneFromABackupIsOverruled) {
  SimCluster& sim = form(3);
  const FakeEtcd backup = sim.etcd();
  sim.kill(0);
  ASSERT_TRUE(heals());
  kill_all(sim, 3);
  sim.etcd().restore(backup);
  for (int restarts = 0; restarts < 5; ++restarts) {  // Until its epoch is the higher.
    sim.kill(0);
    sim.start(0);
    sim.run_for(7s);
  }
  start_all(sim, 3);
  ASSERT_TRUE(puts_map_back(sim));
  sim.run_for(kFenceWait);
  sim.excuse_violation();
  EXPECT_TRUE(heals());
  EXPECT_EQ(lost(), 0);
}

TEST_F(ControllerTest, NewNodesThatReachAnEmptiedEtcdFirstWaitForTheMembers) {
  SimCluster& sim = form(5);
  for (const size_t spare : {3, 4}) {
    sim.wipe(spare);
    ASSERT_TRUE(heals());
    sim.order(0, "forget", spare);
  }
  sim.run_for(2s);
  for (size_t node = 0; node < 3; ++node) sim.cut_from_etcd(node, true);
  sim.etcd().wipe();
  start_all(sim, 5);
  EXPECT_FALSE(sim.run_until([&] { return sim.serving(3) || sim.serving(4); }, 20s));
  sim.heal();
  ASSERT_TRUE(puts_map_back(sim));
  EXPECT_TRUE(heals());
  EXPECT_EQ(lost(), 0);
}

// Every node is down, and the first two have rebooted, as has etcd.
void lose_two_with_etcd(SimCluster& sim, size_t nodes) {
  kill_all(sim, nodes);
  sim.etcd().wipe();
  for (const size_t node : {0, 1}) sim.wipe(node);
}

bool two_serve_alone(SimCluster& sim) {
  start_all(sim, 2);
  return sim.run_until([&] { return sim.serving(0) || sim.serving(1); }, 20s).has_value();
}

TEST_F(ControllerTest, NodesThatLostTheirSegmentsWithEtcdFoundNoCluster) {
  for (const size_t nodes : {3, 4, 5}) {
    SimCluster& sim = form(nodes);
    lose_two_with_etcd(sim, nodes);
    EXPECT_FALSE(two_serve_alone(sim));
    start_all(sim, nodes);
    // They were on two machines, so they may have had the last writes.
    EXPECT_FALSE(puts_map_back(sim, 10s));
    for (const size_t gone : {0, 1}) sim.order(2, "forget", gone);
    ASSERT_TRUE(puts_map_back(sim));
    EXPECT_TRUE(heals());
    EXPECT_GT(lost(), 0);
    ASSERT_EQ(sim.violation(), "");
  }
}

TEST_F(ControllerTest, ACharterThatAnOldMemberHasSeenFoundsNothing) {
  SimCluster& sim = form(4);
  lose_two_with_etcd(sim, 4);
  sim.etcd().init();
  sim.start(2);
  sim.run_for(1s);
  sim.kill(2);
  EXPECT_FALSE(two_serve_alone(sim));
}

TEST_F(ControllerTest, ACharterFromASnapshotFoundsNothing) {
  SimCluster& sim = form(4);
  lose_two_with_etcd(sim, 4);
  sim.etcd().init();
  sim.etcd().change_id();
  EXPECT_FALSE(two_serve_alone(sim));
}

TEST_F(ControllerTest, NoBackupFromBeforeTheFirstMapFoundsAgain) {
  for (const Duration age : {0ms, 100ms, 300ms, 500ms}) {
    SimCluster& sim = form(2);
    lose_two_with_etcd(sim, 2);
    sim.etcd().init();
    start_all(sim, 2);
    sim.run_for(age);
    const FakeEtcd backup = sim.etcd();
    ASSERT_TRUE(backup.read({Keys("default").head()}).empty());
    ASSERT_TRUE(sim.run_until([&] { return sim.serving(0) && sim.serving(1); }, 20s));
    lose_two_with_etcd(sim, 2);
    sim.etcd().restore(backup);
    EXPECT_FALSE(two_serve_alone(sim));
  }
}

TEST_F(ControllerTest, OldMembersStayOutOfAClusterThatWasFoundedInTheirPlace) {
  SimCluster& sim = form(5);
  lose_two_with_etcd(sim, 5);
  sim.etcd().init();
  ASSERT_TRUE(two_serve_alone(sim));
  sim.run_for(1s);
  start_all(sim, 5);
  EXPECT_FALSE(sim.run_until([&] { return !sim.serving(0) || !sim.serving(1); }, 5s));
  for (const size_t node : {2, 3, 4}) EXPECT_FALSE(sim.status(node).health.ok());
}

TEST_F(ControllerTest, ACloneOfASegmentDoesNotDisplaceItsRunningMember) {
  SimCluster& sim = form(3);
  sim.kill(2);
  ASSERT_TRUE(heals());
  sim.clone(0, 2);
  EXPECT_TRUE(writes_go_on_for(3s));
  EXPECT_FALSE(sim.status(2).health.ok());
  // It is a move if the first has stopped.
  sim.kill(0);
  sim.clone(0, 2);
  EXPECT_TRUE(sim.run_until([&] { return sim.serving(2); }, 5s));
}

TEST_F(ControllerTest, AnOldCopyOfASegmentCountsAsEmptyHoweverOftenItIsStarted) {
  SimCluster& sim = form(2, 1);
  sim.kill(0);
  const auto go_back = sim.copy_segment(0);
  sim.start(0);
  ASSERT_TRUE(heals());
  sim.run_for(2s);
  go_back();
  for (int starts = 0; starts < 3; ++starts) {
    sim.kill(0);
    sim.start(0);
  }
  ASSERT_TRUE(heals());
  EXPECT_GT(lost(), 0);
}

// Each of these processes registers, and none lives to be admitted.
TEST_F(ControllerTest, ASegmentIsStillKnownAfterACrashLoop) {
  SimCluster& sim = form(2, 1);
  const size_t victim = follower();
  sim.cut_from_etcd(follower(0), true);
  sim.pause(follower(0), 30s);
  for (int starts = 0; starts < 40; ++starts) {
    sim.kill(victim);
    sim.start(victim);
    sim.run_for(600ms);
  }
  sim.heal();
  ASSERT_TRUE(heals());
  EXPECT_EQ(lost(), 0);
}

TEST_F(ControllerTest, ASnapshotOfARunningNodeYieldsToTheOtherCopy) {
  for (const size_t node : {0, 1}) {
    SimCluster& sim = form(2);
    const auto go_back = sim.copy_segment(node);
    sim.run_for(100ms);
    go_back();
    kill_all(sim, 2);
    start_all(sim, 2);
    ASSERT_TRUE(heals());
    ASSERT_EQ(lost(), 0);
    ASSERT_EQ(sim.violation(), "");
  }
}

TEST_F(ControllerTest, ASnapshotFromBeforeACleanStopCountsAsEmpty) {
  SimCluster& sim = form(2, 1);
  const size_t victim = follower();
  const auto go_back = sim.copy_segment(victim);
  sim.run_for(100ms);
  sim.stop_cleanly(victim);
  sim.run_for(1s);
  go_back();
  sim.start(victim);
  ASSERT_TRUE(heals());
  EXPECT_GT(lost(), 0);
}

// A backup is put back only while every node runs, since a node on its own would believe it.
TEST_F(ControllerTest, RandomLossesOfEtcdAmongOtherFaultsLoseNothing) {
  constexpr uint64_t kHistories = 6;
  const uint64_t batch =
      GTEST_FLAG_GET(shuffle) ? testing::UnitTest::GetInstance()->random_seed() : 0;
  for (uint64_t seed = batch * kHistories; seed < (batch + 1) * kHistories; ++seed) {
    SCOPED_TRACE(seed);
    const auto copies = static_cast<uint8_t>(2 + seed % 2);
    SimCluster& sim = form(copies + 1 + seed % 3, copies, seed, 2s * (seed % 3));
    const FakeEtcd backup = sim.etcd();
    for (int turn = 0; turn < 30; ++turn) {
      inject_fault(false);
      sim.run_for(1ms * sim.draw(sim.draw(2) == 0 ? 200 : 3000));
      if (sim.draw(4) == 0) sim.etcd().wipe();
      if (sim.draw(8) == 0 && sim.healthy()) sim.etcd().restore(backup);
      if (sim.draw(3) == 0) sim.heal();
      if (sim.draw(3) != 0) sim.start(sim.draw(nodes_));
    }
    sim.heal();
    start_all(sim, nodes_);
    sim.run_for(20s);
    for (size_t node = 0; node < nodes_; ++node) sim.order(node, "undrain", node);
    ASSERT_TRUE(heals(3min));
    ASSERT_EQ(sim.violation(), "");
    ASSERT_EQ(lost(), 0);
  }
}

}  // namespace
}  // namespace leasehold::control
