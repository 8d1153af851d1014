// Members that are far slower than the rest, in a simulated cluster. Times are simulated.
#include "control/fake/controller_test.h"

namespace leasehold::control {
namespace {

using Stage = Slowness::Stage;

// A delay of 100 ms then holds up writes for seconds.
class SlowMembersTest : public ControllerTest {
 protected:
  SimCluster& form(size_t nodes, uint8_t copies = 2, uint64_t seed = 1, Duration rejoin_wait = 0s) {
    SimCluster& sim = ControllerTest::form(nodes, copies, seed, rejoin_wait);
    sim.writes_queue = 40;
    return sim;
  }
};

Stage stage_of(const SimCluster& sim, size_t node) { return sim.listing(node).slow.stage; }

bool is_touched(const SimCluster& sim) {
  return std::ranges::any_of(sim.stored_map().members,
                             [](const Member& member) { return member.slow != Slowness{}; });
}

// The node that has the other copy of the first partition that this one heads.
size_t partner_of(const SimCluster& sim, size_t node) {
  const PartitionMap& map = sim.stored_map();
  const auto shared = std::ranges::find_if(map.partitions, [&](const Partition& each) {
    return map.members[each.chain[0].member].id == sim.listing(node).id;
  });
  return std::stoul(map.members[shared->chain[1].member].address);
}

TEST_F(SlowMembersTest, ASlowNodeLosesItsHeadsAndThenItsPlaceAndGetsBothBack) {
  for (const auto& [nodes, copies] : {std::pair(3, 2), {8, 2}, {5, 3}, {9, 3}}) {
    SCOPED_TRACE(nodes);
    SimCluster& sim = form(nodes, copies, 1, 75s);
    const size_t slow = follower(nodes % 2);
    const size_t heads = sim.heads(slow);
    sim.slow_down(slow, 100ms);
    const auto demoted = sim.run_until([&] { return sim.heads(slow) == 0; }, 2s);
    ASSERT_TRUE(demoted);
    EXPECT_TRUE(sim.listed_up(slow));
    ASSERT_TRUE(
        sim.run_until([&] { return !sim.listed_up(slow) && sim.writable(); }, 3s - *demoted));
    EXPECT_EQ(members_down(), 1);
    sim.slow_down(slow, 0s);
    EXPECT_TRUE(sim.run_until([&] { return sim.heads(slow) > 0.8 * heads; }, 45s));
    EXPECT_TRUE(heals());
    EXPECT_EQ(sim.violation(), "");
  }
}

TEST_F(SlowMembersTest, ALastCopyIsNotTakenOutForACutWhileItsPartnerIsOutAsSlow) {
  SimCluster& sim = form(8, 2, 1, 1h);
  const size_t slow = follower();
  const size_t last = partner_of(sim, slow);
  sim.slow_down(slow, 100ms);
  ASSERT_TRUE(sim.run_until([&] { return !sim.listed_up(slow) && sim.writable(); }));
  for (size_t other = 0; other < nodes_; ++other) {
    if (other != last) sim.cut(other, last);
  }
  EXPECT_FALSE(sim.run_until([&] { return !sim.listed_up(last); }, 15s));
}

TEST_F(SlowMembersTest, WaitsOfTensOfMillisecondsChangeNothing) {
  SimCluster& sim = form(8);
  sim.writes_queue = 1;
  sim.slow_down(3, 40ms);
  EXPECT_FALSE(sim.run_until([&] { return is_touched(sim); }, 15s));
}

TEST_F(SlowMembersTest, ANodeThatHoldsUpWritesForLessThanAFailoverKeepsItsCopies) {
  SimCluster& sim = form(8);
  sim.writes_queue = 8;
  sim.slow_down(3, 100ms);
  EXPECT_FALSE(sim.run_until([&] { return members_down() > 0; }, 30s));
  EXPECT_EQ(sim.heads(3), 0);
}

TEST_F(SlowMembersTest, ANodeThatCopesAsATailKeepsItsCopies) {
  SimCluster& sim = form(8);
  sim.slow_down(3, 100ms);
  ASSERT_TRUE(sim.run_until([&] { return sim.heads(3) == 0; }, 2s));
  sim.slow_down(3, 0s);
  EXPECT_FALSE(sim.run_until([&] { return members_down() > 0 || sim.heads(3) > 0; }, 8s));
  EXPECT_TRUE(sim.run_until([&] { return !is_touched(sim); }, 60s));
  EXPECT_NEAR(sim.heads(3), kPartitions / 8.0, 40);
}

TEST_F(SlowMembersTest, ANodeThatStaysSlowIsTriedLessAndLessOften) {
  SimCluster& sim = form(4, 2, 1, 1h);
  const size_t slow = follower();
  sim.slow_down(slow, 100ms);
  int returns = 0;
  bool was_up = true;
  sim.on_edit([&] { returns += !std::exchange(was_up, sim.listed_up(slow)) && was_up ? 1 : 0; });
  sim.run_for(200s);
  EXPECT_EQ(returns, 3);  // After 20, 40 and 80 s.
}

TEST_F(SlowMembersTest, ANodeThatIsOutForASpellHasNoCopyMadeElsewhereHoweverShortItsRejoinWait) {
  SimCluster& sim = form(8, 2, 1, 5s);
  sim.slow_down(3, 100ms);
  ASSERT_TRUE(sim.run_until([&] { return !sim.listed_up(3); }, 4s));
  sim.slow_down(3, 0s);
  EXPECT_FALSE(sim.run_until([&] { return !sim.listed_up(3) && !sim.listing(3).awaited(); }, 25s));
  EXPECT_TRUE(sim.healthy());
}

TEST_F(SlowMembersTest, NoNodeIsTouchedInAClusterThatIsBusyAllOver) {
  SimCluster& sim = form(8);
  for (size_t node = 0; node < nodes_; ++node) sim.slow_down(node, node == 3 ? 100ms : 20ms);
  EXPECT_FALSE(sim.run_until([&] { return is_touched(sim); }, 15s));
}

TEST_F(SlowMembersTest, ANodeThatLagsSinceItHasMoreToDoIsNotTouched) {
  SimCluster& sim = form(8);
  sim.slow_down(3, 100ms, /*times_the_work=*/2);
  EXPECT_FALSE(sim.run_until([&] { return is_touched(sim); }, 15s));
}

TEST_F(SlowMembersTest, ANodeThatLagsWhileItsSinglePartitionsAreMergedIsJudgedOnlyAfterwards) {
  SimCluster& sim = form(5, 2, 1, 75s);
  sim.wants_singles = true;
  sim.run_for(2s);
  const size_t node = follower();
  sim.kill(node);
  sim.run_for(4s);
  sim.holds_restores = true;
  sim.start(node);
  ASSERT_TRUE(sim.run_until([&] { return sim.listed_up(node); }, 4s));
  sim.slow_down(node, 100ms);
  EXPECT_FALSE(sim.run_until([&] { return is_touched(sim); }, 8s));
  sim.holds_restores = false;
  EXPECT_TRUE(sim.run_until([&] { return !sim.listed_up(node); }, 8s));
}

TEST_F(SlowMembersTest, ShortSpellsOfSlownessChangeNothing) {
  SimCluster& sim = form(8);
  for (int spells = 0; spells < 10; ++spells) {
    sim.slow_down(3, 100ms);
    sim.run_for(500ms);
    sim.slow_down(3, 0s);
    sim.run_for(1s);
  }
  EXPECT_FALSE(is_touched(sim));
}

TEST_F(SlowMembersTest, ASlowNodeThatHasALastCopyStays) {
  SimCluster& sim = form(8, 2, 1, 75s);
  sim.kill(partner_of(sim, 3));
  sim.run_for(4s);
  sim.slow_down(3, 100ms);
  EXPECT_FALSE(sim.run_until([&] { return !sim.listed_up(3); }, 15s));
}

TEST_F(SlowMembersTest, ANodeThatIsOutReturnsAtOnceIfItsPartnerIsLost) {
  SimCluster& sim = form(8, 2, 1, 75s);
  const size_t partner = partner_of(sim, 3);
  sim.slow_down(3, 100ms);
  ASSERT_TRUE(sim.run_until([&] { return !sim.listed_up(3) && sim.writable(); }, 4s));
  sim.wipe(partner);
  sim.start(partner);
  EXPECT_TRUE(sim.run_until([&] { return sim.listed_up(3); }, 8s));
  EXPECT_EQ(lost(), 0);
}

// As in a closed loop, where the whole queue is at the slowest of those that are in.
TEST_F(SlowMembersTest, AQueueThatPassesFromNodeToNodeMovesNoData) {
  SimCluster& sim = form(8, 2, 1, 75s);
  const size_t next = partner_of(sim, 3) == 4 ? 5 : 4;
  sim.slow_down(3, 100ms);
  size_t absences = 0;
  sim.on_edit([&, was_up = true]() mutable {
    absences += std::exchange(was_up, members_down() == 0) && !was_up ? 1 : 0;
    sim.slow_down(3, sim.listed_up(3) ? 100ms : 0s);
    sim.slow_down(next, sim.listed_up(3) ? 0s : 100ms);
    EXPECT_LE(members_down(), 1);
  });
  sim.run_for(90s);
  EXPECT_EQ(absences, 1);
  EXPECT_EQ(stage_of(sim, 3), Stage::kExcused);
  EXPECT_TRUE(sim.healthy());
}

TEST_F(SlowMembersTest, AnExcusedNodeThatGetsFarWorseGoesAgain) {
  SimCluster& sim = form(8, 2, 1, 75s);
  const size_t next = partner_of(sim, 3) == 4 ? 5 : 4;
  sim.slow_down(3, 30ms);
  ASSERT_TRUE(sim.run_until([&] { return !sim.listed_up(3); }, 5s));
  sim.slow_down(next, 30ms);
  ASSERT_TRUE(sim.run_until([&] { return stage_of(sim, 3) == Stage::kExcused; }, 5s));
  sim.slow_down(next, 0s);
  ASSERT_TRUE(heals());
  sim.slow_down(3, 100ms);
  EXPECT_TRUE(sim.run_until([&] { return !sim.listed_up(3); }, 5s));
}

// In a small cluster, only one node at a time may be in any stage.
TEST_F(SlowMembersTest, AFarSlowerNodeTakesThePlaceOfOneThatWasALittleSlow) {
  for (const Stage stage : {Stage::kDemoted, Stage::kOut, Stage::kExcused}) {
    SCOPED_TRACE(static_cast<int>(stage));
    SimCluster& sim = form(8, 2, 1, 75s);
    const size_t next = partner_of(sim, 3) == 4 ? 5 : 4;
    sim.slow_down(3, 30ms);
    ASSERT_TRUE(
        sim.run_until([&] { return stage_of(sim, 3) >= std::min(stage, Stage::kOut); }, 5s));
    sim.slow_down(3, 0s);
    if (stage == Stage::kExcused) sim.slow_down(next, 30ms);
    ASSERT_TRUE(sim.run_until([&] { return stage_of(sim, 3) == stage; }, 5s));
    sim.slow_down(next, 150ms);
    size_t most_down = 0;
    sim.on_edit([&] { most_down = std::max<size_t>(most_down, members_down()); });
    EXPECT_TRUE(sim.run_until([&] { return !sim.listed_up(next) && sim.listed_up(3); }, 6s));
    EXPECT_EQ(most_down, 1);
    EXPECT_EQ(sim.violation(), "");
  }
}

}  // namespace
}  // namespace leasehold::control
