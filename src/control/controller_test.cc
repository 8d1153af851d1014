// Controllers in a simulated cluster. All times here are simulated.
#include "control/fake/controller_test.h"

#include <nlohmann/json.hpp>
#include <ranges>

#include "base/probe.h"

namespace leasehold::control {
namespace {

TEST_F(ControllerTest, AnIdleClusterWritesNothingToEtcd) {
  SimCluster& sim = form(4);
  const Revision before = sim.etcd().revision();
  EXPECT_TRUE(writes_go_on_for(20s));
  EXPECT_EQ(sim.etcd().revision(), before);
}

TEST_F(ControllerTest, WritesResumeWithinASecondOfAKillEvenOfTheEditor) {
  SimCluster& sim = form(4);
  sim.relayed = true;
  for (size_t round = 0; round < 6; ++round) {
    const size_t victim = follower(round % 2);
    sim.run_for(1ms * sim.draw(1000));
    sim.kill(victim);
    EXPECT_LT(time_to_writes(), 900ms);
    sim.start(victim);
    ASSERT_TRUE(heals());
    sim.run_for(3s);
  }
}

TEST_F(ControllerTest, WritesResumeWithinTwoSecondsOfSilenceEvenOfTheEditor) {
  SimCluster& sim = form(4);
  for (size_t round = 0; round < 6; ++round) {
    sim.run_for(1ms * sim.draw(1000));
    sim.pause(follower(round % 2), 3s);
    EXPECT_LT(time_to_writes(), 1900ms);
    sim.run_for(3s);
    ASSERT_TRUE(heals());
    sim.run_for(1s);
  }
}

TEST_F(ControllerTest, ANodeThatOnlyItsWatcherCannotReachIsChallengedAndStaysUp) {
  SimCluster& sim = form(2);  // So that it is not shunned.
  const uint64_t before = probe_counts()["control.challenged"];
  sim.cut(0, 1);
  sim.run_for(10s);
  EXPECT_EQ(probe_counts()["control.challenged"], before + 2);
  EXPECT_EQ(sim.stored_map().epoch, 1);
}

TEST_F(ControllerTest, NodesThatStallAgainAndAgainAreNotMarkedDown) {
  SimCluster& sim = form(4);
  for (int round = 0; round < 100; ++round) {
    sim.pause(sim.draw(4), 1ms * sim.draw(600));
    sim.run_for(700ms);
  }
  EXPECT_EQ(sim.stored_map().epoch, 1);
}

TEST_F(ControllerTest, ANodeThatKeepsStallingIsLeftOutUntilItStopsEvenTheEditor) {
  for (const size_t nth : {1, 0}) {
    SimCluster& sim = form(4);
    const size_t slow = follower(nth);
    EXPECT_TRUE(stall_until(
        {slow}, [&] { return !sim.listed_up(slow); }, 2500ms));
    stall_until(
        {slow}, [] { return false; }, 1s);
    EXPECT_FALSE(stall_until(
        {slow}, [&] { return !sim.writable() || members_down() != 1; }, 1min));
    EXPECT_TRUE(sim.status(slow).stalling);
    EXPECT_TRUE(heals(4s));
    ASSERT_EQ(sim.violation(), "");
  }
}

TEST_F(ControllerTest, NodesThatAllStallAlikeKeepTheirPlaces) {
  SimCluster& sim = form(6);
  for (int round = 0; round < 150; ++round) {
    for (size_t node = 0; node < nodes_; ++node) sim.pause(node, 2ms * (round + sim.draw(40)));
    sim.run_for(400ms);
  }
  EXPECT_TRUE(sim.status(0).stalling);
  EXPECT_EQ(sim.stored_map().epoch, 1);
}

TEST_F(ControllerTest, OfTwoNodesThatStallInASmallClusterOnlyOneIsLeftOut) {
  form(8, 3);
  EXPECT_FALSE(stall_until(
      {follower(1), follower(2)}, [&] { return members_down() > 1; }, 20s));
  EXPECT_EQ(members_down(), 1);
}

TEST_F(ControllerTest, ANodeThatStallsStaysIfItHasAnOnlyCopy) {
  form(4, 1);
  EXPECT_FALSE(stall_until(
      {follower()}, [&] { return members_down() > 0; }, 10s));
}

TEST_F(ControllerTest, ANodeThatStallsIsTakenBackWhenTooFewOthersAreLeft) {
  SimCluster& sim = form(3);
  const size_t slow = follower(1);
  const size_t other = follower(2);
  stall_until(
      {slow}, [] { return false; }, 5s);
  ASSERT_FALSE(sim.listed_up(slow));
  sim.kill(other);
  EXPECT_TRUE(stall_until(
      {slow}, [&] { return sim.listed_up(slow); }, 2s));
}

TEST_F(ControllerTest, ANodeOnANewSegmentHasCaughtUpOnlyOnceNoCopyIsMissing) {
  SimCluster& sim = form(4);
  for (size_t node = 0; node < 4; ++node) {
    ASSERT_TRUE(sim.status(node).caught_up);
    sim.wipe(node);
    sim.start(node);
    ASSERT_TRUE(sim.run_until([&] { return sim.status(node).caught_up; }));
  }
  EXPECT_TRUE(heals());
  EXPECT_EQ(lost(), 0);
}

TEST_F(ControllerTest, ARollingRestartPilesHeadsOnNoNode) {
  for (const int nodes : {5, 16}) {
    SimCluster& sim = form(nodes, 2, 1, 1min);
    for (size_t node = 0; node < nodes_; ++node) {
      sim.stop_cleanly(node);
      sim.start(node);
      ASSERT_TRUE(sim.run_until([&] { return sim.status(node).caught_up; }, 5s));
      std::vector<int> heads(nodes_);
      for (const Partition& each : sim.stored_map().partitions) ++heads[each.chain[0].member];
      ASSERT_GT(std::ranges::min(heads), 0) << node;
      if (nodes == 16) ASSERT_LE(std::ranges::max(heads), kPartitions / 8) << node;  // One set's.
    }
    sim.run_for(10s);
    for (size_t node = 0; node < nodes_; ++node)
      EXPECT_LT(sim.heads(node), 1.25 * kPartitions / nodes) << node;
  }
}

TEST_F(ControllerTest, ANewNodeHasNotCaughtUpWhileADeadMemberIsListedAsUp) {
  SimCluster& sim = form(4);
  const size_t spare = follower(1);
  const size_t silent = follower(2);
  sim.wipe(spare);
  sim.run_for(2s);
  sim.order(silent, "forget", spare);
  ASSERT_TRUE(heals());
  sim.pause(silent, 1h);
  sim.start(spare);
  ASSERT_TRUE(sim.run_until([&] { return sim.status(spare).caught_up; }));
  EXPECT_FALSE(sim.listed_up(silent));
  EXPECT_EQ(describe(sim.status(spare))["copies_missing"], 0);
}

TEST_F(ControllerTest, AClusterThatHasStoppedCanStartOneNodeAtATime) {
  SimCluster& sim = form(4);
  sim.set_rejoin_wait(1h);
  for (int round = 0; round < 2; ++round) {
    for (size_t node = 0; node < 4; ++node) sim.kill(node);
    for (size_t node = 0; node < 4; ++node) {
      sim.start(node);
      ASSERT_TRUE(sim.run_until([&] { return sim.status(node).caught_up; }, 10s));
    }
    ASSERT_TRUE(heals());
  }
  EXPECT_EQ(lost(), 0);
}

TEST_F(ControllerTest, AMachineThatHasRebootedDoesNotHoldUpAStartOfOneNodeAtATime) {
  for (size_t rebooted = 0; rebooted < 5; ++rebooted) {
    SimCluster& sim = form(5, 2, 1, 1h);
    for (size_t node = 0; node < 5; ++node) sim.kill(node);
    sim.wipe(rebooted);
    for (size_t node = 0; node < 5; ++node) {
      sim.start(node);
      ASSERT_TRUE(sim.run_until([&] { return sim.status(node).caught_up; }, 10s)) << rebooted;
    }
    ASSERT_TRUE(heals());
    ASSERT_EQ(lost(), 0);
  }
}

TEST_F(ControllerTest, AClusterThatWasStoppedInTurnStartsInTheSameOrder) {
  SimCluster& sim = form(4, 2, 1, 1h);
  for (size_t node = 0; node < 4; ++node) {
    sim.stop_cleanly(node);
    sim.run_for(2 * kLeaseTtl);
  }
  for (size_t node = 0; node < 4; ++node) {
    sim.start(node);
    ASSERT_TRUE(sim.run_until([&] { return sim.status(node).caught_up; }, 10s)) << node;
  }
  ASSERT_TRUE(heals());
  EXPECT_EQ(sim.etcd().read(Keys("default").nodes()).size(), 4);
}

TEST_F(ControllerTest, ANewSegmentThatWasOpenedBeforeStillWaitsForTheRepair) {
  SimCluster& sim = form(4);
  const size_t node = follower();
  sim.wipe(node);
  sim.start(node);
  sim.kill(node);
  sim.start(node);
  ASSERT_TRUE(sim.run_until([&] { return sim.status(node).caught_up; }));
  EXPECT_EQ(describe(sim.status(node))["copies_missing"], 0);
}

TEST_F(ControllerTest, ADrainIsNotAcceptedWhileAMemberHasNotSaidWhatItKeeps) {
  SimCluster& sim = form(4);
  sim.kept_bytes = SimCluster::kMemory * 70 / 100;
  sim.run_for(1s);
  sim.cut(0, 2);
  std::optional<bool> accepted;
  sim.order(0, "drain", 1, [&](const auto& answer) { accepted = answer.ok(); });
  sim.run_for(700ms);
  sim.heal();
  sim.run_for(2s);
  EXPECT_EQ(accepted, false);
}

TEST_F(ControllerTest, ADrainCountsTheCopiesOfAMemberThatIsDown) {
  SimCluster& sim = form(5, 2, 1, 1h);
  sim.kept_bytes = SimCluster::kMemory * 60 / 100;
  sim.kill(4);
  sim.run_for(5s);
  std::optional<bool> accepted;
  sim.order(0, "drain", 1, [&](const auto& answer) { accepted = answer.ok(); });
  sim.run_for(1s);
  EXPECT_EQ(accepted, false);
}

TEST_F(ControllerTest, ADrainIsRefusedIfTheKeptObjectsWouldNotFit) {
  SimCluster& sim = form(4);
  for (const uint64_t percent : {70, 65}) {
    sim.kept_bytes = SimCluster::kMemory * percent / 100;
    sim.run_for(1s);
    std::optional<bool> accepted;
    sim.order(0, "drain", 1, [&](const auto& answer) { accepted = answer.ok(); });
    sim.run_for(1s);
    EXPECT_EQ(accepted, percent == 65);
  }
}

TEST_F(ControllerTest, ANodeWhoseRepliesFromEtcdAreOftenLostStillBecomesTheEditor) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    sim_ = std::make_unique<SimCluster>(1, 1, seed);
    sim_->set_flakiness(0.4);
    sim_->run_for(3s);
    sim_->heal();
    ASSERT_TRUE(heals(10s)) << seed;
  }
}

TEST_F(ControllerTest, ANodeBehindLongQueuesIsNotTakenForDead) {
  SimCluster& sim = form(4);
  const size_t slow = follower();
  sim.delay_etcd(slow, 1200ms);
  EXPECT_FALSE(sim.run_until([&] { return !sim.listed_up(slow); }, 20s));
}

TEST_F(ControllerTest, ANodeThatStaysTooSlowToServeIsMarkedDown) {
  SimCluster& sim = form(2);  // So that it is not shunned.
  const size_t slow = follower();
  sim.delay_etcd(slow, 400ms);
  sim.cut(slow, follower(0));
  EXPECT_TRUE(sim.run_until([&] { return !sim.listed_up(slow); }, 8s));
  sim.delay_etcd(slow, 0s);
  sim.heal();
  EXPECT_TRUE(heals());
}

TEST_F(ControllerTest, ACleanStopFailsOverWithoutWaiting) {
  SimCluster& sim = form(4);
  for (const size_t nth : {1, 0}) {
    sim.stop_cleanly(follower(nth));
    EXPECT_LT(time_to_writes(), kFenceWait / 2);
    ASSERT_TRUE(heals());
  }
}

TEST_F(ControllerTest, EveryNodeRestartingAtOnceLosesNothing) {
  SimCluster& sim = form(4);
  for (size_t node = 0; node < 4; ++node) sim.kill(node);
  for (size_t node = 0; node < 4; ++node) {
    sim.start(node);
    sim.run_for(1s);
  }
  ASSERT_TRUE(heals());
  EXPECT_EQ(lost(), 0);
}

TEST_F(ControllerTest, CopiesThatDieTogetherAreBothHolders) {
  SimCluster& sim = form(4);
  const size_t first = follower(1);
  const size_t second = follower(2);
  sim.kill(first);
  sim.run_for(700ms);
  sim.wipe(second);
  ASSERT_LT(time_to_writes(), 5s);
  sim.start(second);
  sim.run_for(5s);
  sim.start(first);
  ASSERT_TRUE(heals());
  EXPECT_EQ(lost(), 0);
}

TEST_F(ControllerTest, NodesVouchForEachOtherWithoutEtcdUntilTheGraceEnds) {
  SimCluster& sim = form(3);
  sim.set_etcd_down(true);
  EXPECT_TRUE(writes_go_on_for(kVouchGrace - 10s));
  sim.run_for(20s);
  for (size_t node = 0; node < 3; ++node) EXPECT_FALSE(sim.serving(node));
  sim.heal();
  EXPECT_TRUE(heals());
  EXPECT_EQ(sim.stored_map().epoch, 1);
}

TEST_F(ControllerTest, VouchingStopsWhenTheSilentCouldGoOnByThemselves) {
  for (const size_t nodes : {2, 4}) {
    SimCluster& sim = form(nodes);
    sim.set_etcd_down(true);
    for (size_t nth = 1; nth <= nodes / 2; ++nth) sim.pause(follower(nth), 10s);
    sim.run_for(kFenceWait);
    for (size_t node = 0; node < nodes; ++node) EXPECT_FALSE(sim.serving(node));
    sim.run_for(3s);
    for (size_t node = 0; node < nodes; ++node) EXPECT_FALSE(sim.serving(node));
    EXPECT_TRUE(heals());
    ASSERT_EQ(sim.violation(), "");
  }
}

TEST_F(ControllerTest, WithThreeCopiesOneIsLeftOutThoughAnotherIsDown) {
  SimCluster& sim = form(6, 3, 1, 1h);
  const size_t editor = follower(0);
  const size_t down = follower(1);
  const size_t staying = follower(2);
  sim.kill(down);
  sim.run_for(5s);
  // Only the editor and the member that is down reach etcd, and each other.
  for (size_t node = 0; node < nodes_; ++node) {
    if (node == editor || node == down) continue;
    sim.cut_from_etcd(node, true);
    for (const size_t other : {editor, down}) {
      sim.cut(node, other);
      sim.cut(other, node);
    }
  }
  sim.start(down);
  sim.run_for(30s);
  EXPECT_TRUE(sim.serving(staying));
  sim.heal();
  EXPECT_TRUE(heals());
}

TEST_F(ControllerTest, AnEditThatNeedsATermBeyondTheLastIsNotMade) {
  SimCluster& sim = form(4);
  PartitionMap worn = sim.stored_map();
  worn.lineage = extended(worn.lineage, {1, ++worn.epoch});
  for (Partition& partition : worn.partitions) partition.term = kMaxTerm;
  ASSERT_TRUE(sim.etcd().transact(store_map(Keys("default"), {}, 0, worn)).ok());
  sim.run_for(2s);
  sim.excuse_violation();  // The leap in the terms.
  const size_t editor = follower(0);
  sim.kill(follower());
  sim.run_for(10s);
  EXPECT_TRUE(sim.serving(editor));
  EXPECT_EQ(top_term(sim.stored_map()), kMaxTerm);
}

TEST_F(ControllerTest, WithoutEtcdTheRestGoOnWhenOneOfSixDiesOrFallsSilent) {
  for (const size_t nth : {0, 1}) {
    for (const bool dies : {false, true}) {
      SimCluster& sim = form(6);
      const size_t victim = follower(nth);
      const auto rest_serve = [&] {
        for (size_t node = 0; node < nodes_; ++node) {
          if (node != victim && !sim.serving(node)) return false;
        }
        return true;
      };
      sim.set_etcd_down(true);
      sim.run_for(2s);
      dies ? sim.kill(victim) : sim.pause(victim, 1min);
      sim.run_for(dies ? 0s : 1200ms);
      EXPECT_FALSE(sim.run_until(std::not_fn(rest_serve), 10s)) << nth << dies;
      sim.heal();
      EXPECT_LT(time_to_writes(), 4s);
      ASSERT_EQ(sim.violation(), "");
    }
  }
}

TEST_F(ControllerTest, WithoutEtcdTheRestGoOnWhenOneOfFiveRestarts) {
  for (const size_t nth : {0, 1}) {
    SimCluster& sim = form(5);
    const size_t victim = follower(nth);
    const size_t other = follower(2);
    sim.set_etcd_down(true);
    sim.run_for(2s);
    sim.kill(victim);
    sim.start(victim);
    EXPECT_FALSE(sim.run_until([&] { return !sim.serving(other); }, 10s)) << nth;
  }
}

// It has etcd to itself, and marks all the others down. Then a node joins it: one of them that has
// restarted or has reached etcd again, or a new one.
TEST_F(ControllerTest, AMemberThatIsLeftOutTakesNoWritesWhileTheRestServe) {
  for (int helper = 0; helper < 3; ++helper) {
    SimCluster& sim = form(6);
    const size_t loner = follower(0);
    const size_t spare = follower(1);
    const size_t other = follower(2);
    sim.wipe(spare);
    sim.run_for(2s);
    sim.order(loner, "forget", spare);
    sim.run_for(20s);
    for (size_t node = 0; node < nodes_; ++node) {
      if (node == loner || node == spare) continue;
      sim.cut_from_etcd(node, true);
      for (const size_t apart : {loner, spare}) {
        sim.cut(node, apart);
        sim.cut(apart, node);
      }
    }
    sim.run_for(8s);
    ASSERT_TRUE(sim.serving(other));
    ASSERT_FALSE(sim.listed_up(other));
    if (helper == 1) sim.kill(other);
    if (helper < 2) {
      sim.uncut(other, loner);
      sim.cut_from_etcd(other, false);
    }
    sim.start(helper < 2 ? other : spare);
    sim.run_for(8s);
    // Two members are too few for fresh copies, so they write only where one of them has a copy.
    EXPECT_TRUE(helper < 2 ? sim.partly_writable() : !sim.writable());
    ASSERT_EQ(sim.violation(), "") << helper;
  }
}

TEST_F(ControllerTest, NodesThatOnlyTheEditorHasMarkedDownGoOnServing) {
  SimCluster& sim = form(4);
  const size_t loner = follower(0);
  const size_t other = follower(1);
  sim.set_etcd_down(true);
  sim.run_for(2s);
  for (size_t node = 0; node < nodes_; ++node) {
    if (node == loner) continue;
    sim.cut_from_etcd(node, true);
    sim.cut(node, loner);
    sim.cut(loner, node);
  }
  sim.set_etcd_down(false);
  sim.run_for(8s);
  ASSERT_TRUE(sim.serving(other));
  ASSERT_FALSE(sim.listed_up(other));
  sim.heal();
  EXPECT_TRUE(heals());
}

TEST_F(ControllerTest, AnEditorThatMissedTheOutcomeOfItsEditDoesNotVouch) {
  SimCluster& sim = form(3, 1);
  sim.stop_cleanly(2);
  sim.run_for(3s);
  sim.on_next_edit([&] {
    for (const size_t node : {0, 1}) sim.cut_from_etcd(node, true);
  });
  sim.start(2);
  sim.run_for(10s);
  EXPECT_TRUE(sim.serving(2));
  EXPECT_FALSE(sim.serving(0) || sim.serving(1));
}

TEST_F(ControllerTest, WritesGoOnThoughEtcdIsLostAsANewEditorAdmitsANode) {
  SimCluster& sim = form(4);
  const size_t author = follower(0);
  const size_t returning = follower();
  sim.stop_cleanly(returning);
  ASSERT_TRUE(heals());
  sim.run_for(5s);
  sim.pause(author, 200ms);
  ASSERT_TRUE(sim.etcd().transact({.erases = {{Keys("default").seat()}}}).ok());
  sim.run_for(2s);
  ASSERT_NE(follower(0), author);
  sim.on_edit([&] {
    if (sim.listed_up(returning)) sim.set_etcd_down(true);
  });
  sim.start(returning);
  ASSERT_TRUE(sim.run_until([&] { return sim.listed_up(returning); }));
  sim.run_for(5s);
  EXPECT_TRUE(writes_go_on_for(10s));
}

TEST_F(ControllerTest, ANodeThatCannotRenewItsLeaseSaysThatEtcdIsOutOfReach) {
  SimCluster& sim = form(3);
  sim.etcd().fails_renewals = true;
  sim.run_for(2 * kLeaseTtl);
  EXPECT_FALSE(sim.run_until([&] { return sim.status(0).etcd_reachable; }, 10s));
  sim.etcd().fails_renewals = false;
  EXPECT_TRUE(sim.run_until([&] { return sim.status(0).etcd_reachable && sim.healthy(); }));
}

TEST_F(ControllerTest, ANodeThatRestartsDoesNotCountTheCopiesOfItsLastProcess) {
  SimCluster& sim = form(3);
  for (const size_t node : {0, 1, 2}) sim.kill(node);
  sim.wipe(0);
  for (const size_t node : {0, 1, 2}) sim.start(node);
  const auto seems_whole = [&] {
    return std::ranges::any_of(std::array{0, 1, 2}, [&](size_t node) {
      return describe(sim.status(node)).at("copies_missing") == 0;
    });
  };
  ASSERT_TRUE(sim.run_until(seems_whole));
  EXPECT_GT(sim.stored_map().epoch, 1);
}

// A join takes an admission, and rounds of moves. Either no member hears of the edit, or one does.
TEST_F(ControllerTest, WritesGoOnThoughEtcdIsLostInTheMiddleOfAnEdit) {
  for (size_t edits = 0; edits < 4; ++edits) {
    for (const bool one_hears : {false, true}) {
      SCOPED_TRACE(testing::Message() << edits << " " << one_hears);
      SimCluster& sim = form(4);
      sim.stop_cleanly(follower());
      ASSERT_TRUE(heals());
      const size_t hearer = follower(2);
      const uint32_t last = sim.stored_map().epoch + 1 + edits;
      sim.on_edit([&] {
        if (sim.stored_map().epoch != last) return;
        for (size_t node = 0; node < nodes_; ++node)
          sim.cut_from_etcd(node, !one_hears || node != hearer);
      });
      sim.start(follower());
      ASSERT_TRUE(sim.run_until([&] { return sim.stored_map().epoch >= last; }));
      sim.set_etcd_down(true);
      sim.run_for(2s);
      EXPECT_TRUE(writes_go_on_for(5s));
      sim.heal();
      EXPECT_TRUE(heals());
      ASSERT_EQ(sim.violation(), "");
    }
  }
}

TEST_F(ControllerTest, AHandoverEndsWhenEtcdIsLostAndIsNotCompletedLater) {
  SimCluster& sim = form(3);
  const size_t restarted = follower();
  sim.stop_cleanly(restarted);
  sim.start(restarted);
  ASSERT_TRUE(sim.run_until([&] { return sim.holding_writes(); }));
  sim.set_etcd_down(true);
  const PartitionMap before = sim.stored_map();
  ASSERT_TRUE(is_handing_over(before));
  EXPECT_TRUE(sim.run_until([&] { return !sim.holding_writes(); }));
  sim.heal();
  ASSERT_TRUE(sim.run_until([&] { return sim.stored_map().epoch > before.epoch; }));
  for (PartitionId id = 0; id < kPartitions; ++id) {
    const Partition& was = before.partitions[id];
    const Partition& now = sim.stored_map().partitions[id];
    if (was.handover) {
      ASSERT_EQ(now.chain, was.chain);
      ASSERT_GT(now.term, was.term);
    } else if (was.chain.size() == before.copies) {  // A move may begin, and add a copy at the end.
      ASSERT_TRUE(std::ranges::equal(std::span(now.chain).first(before.copies), was.chain, {},
                                     &Copy::member, &Copy::member));
    }
  }
}

// It fills up before the heads have reported, or just before the edit that would end the handover.
TEST_F(ControllerTest, AHandoverEndsWhenEtcdIsFull) {
  for (const Duration delay : {0ms, 25ms, 50ms}) {
    SimCluster& sim = form(3);
    const size_t restarted = follower();
    sim.stop_cleanly(restarted);
    sim.start(restarted);
    ASSERT_TRUE(sim.run_until([&] { return sim.holding_writes(); }));
    sim.run_for(delay);
    sim.etcd().set_full(true);
    sim.run_for(2s);
    EXPECT_FALSE(sim.holding_writes());
    EXPECT_TRUE(writes_go_on_for(5s));
    sim.etcd().set_full(false);
    sim.kill(restarted);
    EXPECT_TRUE(heals());
    ASSERT_EQ(sim.violation(), "");
  }
}

TEST_F(ControllerTest, EtcdEndingEveryLeaseEarlyChangesNothing) {
  SimCluster& sim = form(4);
  sim.etcd().revoke_leases();
  EXPECT_TRUE(writes_go_on_for(10s));
  EXPECT_EQ(sim.stored_map().epoch, 1);
}

TEST_F(ControllerTest, ManyRegistrationsVanishingUnderASteadyEditorChangesNothing) {
  SimCluster& sim = form(5);
  const size_t straggler = follower();
  for (const Member& member : sim.stored_map().members) {
    if (member.id == sim.stored_map().author) continue;
    ASSERT_TRUE(sim.etcd().transact({.erases = {{Keys("default").node(member)}}}).ok());
  }
  sim.cut_from_etcd(straggler, true);
  sim.run_for(300ms);
  sim.heal();
  EXPECT_TRUE(writes_go_on_for(5s));
  EXPECT_EQ(sim.stored_map().epoch, 1);
}

TEST_F(ControllerTest, ANodeCutOffAsItsLeaseIsRevokedStopsBeforeItIsDropped) {
  SimCluster& sim = form(4);
  const size_t victim = follower();
  const NodeId editor = sim.stored_map().author;
  const Keys keys("default");
  sim.cut_from_etcd(victim, true);
  for (const Member& member : sim.stored_map().members) {
    if (member.address != std::to_string(victim)) continue;
    ASSERT_NE(member.id, editor);
    ASSERT_TRUE(sim.etcd().transact({.erases = {{keys.node(member)}}}).ok());
  }
  sim.run_for(3s);
  EXPECT_FALSE(sim.serving(victim));
  EXPECT_TRUE(sim.writable());
}

TEST_F(ControllerTest, AnOutsiderEditsOnlyOnceTheMembersHaveStoppedVouching) {
  SimCluster& sim = form(4, 1);
  for (const size_t node : {2, 3}) sim.order(0, "drain", node);
  sim.run_for(10s);
  for (const size_t node : {2, 3}) sim.stop_cleanly(node);
  sim.run_for(3s);
  for (const size_t node : {0, 1}) sim.cut_from_etcd(node, true);
  sim.run_for(3s);
  sim.wipe(2);
  sim.start(2);
  const uint32_t epoch = sim.stored_map().epoch;
  EXPECT_TRUE(writes_go_on_for(kVouchGrace - 20s));
  ASSERT_TRUE(sim.run_until([&] { return sim.stored_map().epoch > epoch; }));
  EXPECT_FALSE(sim.serving(0) || sim.serving(1));
}

TEST_F(ControllerTest, AnOutsiderTakesOverOnceTheMembersAreForgotten) {
  SimCluster& sim = form(2, 1);
  sim.stop_cleanly(1);
  sim.run_for(1s);
  sim.kill(0);
  sim.start(1);
  sim.run_for(20s);
  EXPECT_FALSE(sim.serving(1));
  sim.order(1, "forget", 0, [&](const auto&) { sim.recover_empty(1); });
  EXPECT_TRUE(heals());
  EXPECT_GT(lost(), 0);
}

TEST_F(ControllerTest, ANodeCutFromItsPeersIsShunnedUntilItReachesThemAgain) {
  SimCluster& sim = form(4);
  int excused = 0;
  for (const size_t nth : {1, 0}) {
    const size_t victim = follower(nth);
    for (size_t peer = 0; peer < 4; ++peer) {
      if (peer != victim) sim.cut(victim, peer);
    }
    EXPECT_LT(time_to_writes(), 2s);
    // A round may fall in the instant in which an edit of the repair has reached only some nodes.
    const auto is_stalled = [&] {
      if (sim.writable()) return false;
      for (size_t node = 0; node < 4; ++node) {
        if (node != victim && sim.status(node).map->epoch + 1 == sim.stored_map().epoch)
          return ++excused > 1;
      }
      return true;
    };
    EXPECT_FALSE(sim.run_until(is_stalled, 15s));
    for (size_t node = 0; node < 4; ++node) EXPECT_EQ(sim.listed_up(node), node != victim);
    sim.heal();
    ASSERT_TRUE(heals());
    sim.run_for(3s);
  }
}

TEST_F(ControllerTest, ANodeThatIsShunnedOftenIsStillBackWithinAMinute) {
  SimCluster& sim = form(4);
  const size_t victim = follower();
  for (int cuts = 0; cuts <= kMaxDoublings; ++cuts) {
    for (size_t peer = 0; peer < 4; ++peer) {
      if (peer != victim) sim.cut(victim, peer);
    }
    ASSERT_TRUE(sim.run_until([&] { return !sim.listed_up(victim); }));
    sim.heal();
    ASSERT_TRUE(sim.run_until([&] { return sim.healthy(); }, 1min)) << cuts;
  }
}

// The cut ends at each moment around the one at which the editor acts on it. That is soon if it is
// from every peer, and later if it is of one link.
TEST_F(ControllerTest, NobodyIsShunnedOnceEveryNodeHasReportedNoCopyMissing) {
  for (const bool from_all : {false, true}) {
    const Duration shortest = from_all ? 500ms : 3s;
    int shunned = 0;
    for (Duration cut = shortest; cut < shortest + 2s; cut += 100ms) {
      SimCluster& sim = form(4);
      const size_t victim = follower();
      const auto none_missing = [&] {
        const std::array<size_t, 4> nodes{0, 1, 2, 3};
        return std::all_of(nodes.begin(), nodes.end(), [&](size_t node) {
          return describe(sim.status(node))["copies_missing"] == 0;
        });
      };
      for (size_t peer = 0; peer < 4; ++peer) {
        if (from_all ? peer != victim : peer == follower(2)) sim.cut(victim, peer);
      }
      const uint64_t before = probe_counts()["control.shunned"];
      sim.run_for(cut);
      if (cut >= 2s) EXPECT_FALSE(members_down() == 0 && none_missing());
      sim.heal();
      ASSERT_TRUE(sim.run_until(none_missing));
      const uint64_t by_then = probe_counts()["control.shunned"];
      sim.run_for(2s);
      EXPECT_EQ(probe_counts()["control.shunned"], by_then) << cut.count();
      shunned += by_then > before ? 1 : 0;
    }
    EXPECT_GT(shunned, 0);
    EXPECT_LT(shunned, 20);
  }
}

TEST_F(ControllerTest, ComplainingOfDyingNodesGetsNobodyShunned) {
  SimCluster& sim = form(5, 1);
  const uint64_t before = probe_counts()["control.shunned"];
  for (const size_t node : {0, 1, 2}) sim.kill(node);
  sim.run_for(10s);
  EXPECT_TRUE(sim.serving(3) && sim.serving(4));
  EXPECT_EQ(probe_counts()["control.shunned"], before);
}

TEST_F(ControllerTest, OfTwoDrainsAtOnceOnlyOneIsAcceptedIfOnlyOneCanEnd) {
  for (const Duration gap : {0ms, 25ms, 300ms}) {
    SimCluster& sim = form(3);
    int accepted = 0;
    int refused = 0;
    for (const size_t node : {0, 1}) {
      sim.order(node, "drain", node,
                [&](const auto& answer) { ++(answer.ok() ? accepted : refused); });
      sim.run_for(gap);
    }
    sim.run_for(2s);
    const std::vector<Member>& members = sim.stored_map().members;
    EXPECT_EQ(std::count_if(members.begin(), members.end(), std::mem_fn(&Member::draining)), 1);
    EXPECT_EQ(std::pair(accepted, refused), std::pair(1, 1));
  }
}

// --gtest_random_seed with --gtest_shuffle and --gtest_repeat runs further histories.
TEST_F(ControllerTest, RandomFaultsGiveNoStaleReadAndTheClusterHeals) {
  constexpr uint64_t kHistories = 8;
  const uint64_t batch =
      GTEST_FLAG_GET(shuffle) ? testing::UnitTest::GetInstance()->random_seed() : 0;
  for (uint64_t seed = batch * kHistories; seed < (batch + 1) * kHistories; ++seed) {
    SCOPED_TRACE(seed);
    const auto copies = static_cast<uint8_t>(std::array{2, 2, 3, 1}[seed % 4]);
    const bool may_lose_data = seed % 8 >= 4 || copies == 1;
    SimCluster& sim = form(copies + 1 + seed % 3, copies, seed);
    sim.set_rejoin_wait(2s * (seed % 3));
    for (int turn = 0; turn < 30; ++turn) {
      inject_fault(may_lose_data);
      sim.run_for(1ms * sim.draw(sim.draw(2) == 0 ? 200 : 3000));
      if (sim.draw(4) == 0) sim.heal();
      if (sim.draw(3) != 0) sim.start(sim.draw(nodes_));
    }
    sim.heal();
    for (size_t node = 0; node < nodes_; ++node) sim.start(node);
    sim.run_for(10s);
    for (size_t node = 0; node < nodes_; ++node) sim.order(node, "undrain", node);
    const auto is_healed = [&] {
      if (may_lose_data && to_recover() > 0) sim.recover_empty(0);
      return sim.healthy();
    };
    ASSERT_TRUE(sim.run_until(is_healed, 3min));
    ASSERT_EQ(sim.violation(), "");
    ASSERT_TRUE(may_lose_data || lost() == 0);
  }
}

}  // namespace
}  // namespace leasehold::control
