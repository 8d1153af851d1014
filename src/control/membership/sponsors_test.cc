// Serving on sponsors' word, in a simulated cluster. Times are simulated.
#include "base/probe.h"
#include "control/fake/controller_test.h"

namespace leasehold::control {
namespace {

using Places = std::set<size_t>;

std::vector<size_t> sponsors_of(const SimCluster& sim, size_t node) {
  std::vector<size_t> places;
  for (const Member& member : sim.stored_map().members) {
    if (std::ranges::count(sim.listing(node).sponsors.current, member.incarnation) > 0)
      places.push_back(std::stoul(member.address));
  }
  return places;
}

// One that is not the editor, nor sponsored by it.
size_t far_from_the_editor(const SimCluster& sim) {
  size_t node = 0;
  while (node == sim.editor() || std::ranges::count(sponsors_of(sim, node), sim.editor()) > 0)
    ++node;
  return node;
}

void cut_from_sponsors(SimCluster& sim, size_t node) {
  for (const size_t sponsor : sponsors_of(sim, node)) sim.cut(node, sponsor);
}

void cut_off(SimCluster& sim, const Places& side, size_t nodes) {
  for (const size_t inside : side) {
    sim.cut_from_etcd(inside, true);
    for (size_t outside = 0; outside < nodes; ++outside) {
      if (side.contains(outside)) continue;
      sim.cut(inside, outside);
      sim.cut(outside, inside);
    }
  }
}

bool one_lapses(const SimCluster& sim, size_t nodes, const Places& except) {
  for (size_t node = 0; node < nodes; ++node) {
    if (!except.contains(node) && !sim.serving(node)) return true;
  }
  return false;
}

size_t notices(SimCluster& sim) { return sim.etcd().read(Keys("default").notices()).size(); }

TEST_F(ControllerTest, WritesPassAPausedNodeWithinASecondEvenTheEditor) {
  SimCluster& sim = form(6, 2, 1, 1min);
  for (size_t round = 0; round < 6; ++round) {
    sim.run_for(1ms * sim.draw(1000));
    sim.pause(follower(round % 2), 2s);
    EXPECT_LE(time_to_writes(), 850ms);
    ASSERT_TRUE(heals());
    sim.run_for(20s);  // Its watcher forgets how slow it was.
  }
}

TEST_F(ControllerTest, ARackThatTakesEtcdsLeaderAlongStopsNoOtherNodeEvenWithTheEditorInIt) {
  constexpr size_t kRacks = 4;
  for (const size_t nth : {0, 1}) {
    SimCluster& sim = form(12, 2, 1 + nth, 1min, kRacks);
    const size_t rack = follower(nth) % kRacks;
    const Places inside{rack, rack + kRacks, rack + 2 * kRacks};
    const auto lapses = [&] { return one_lapses(sim, nodes_, inside); };
    cut_off(sim, inside, nodes_);
    sim.set_etcd_down(true);
    EXPECT_FALSE(sim.run_until(lapses, 3s));
    sim.set_etcd_down(false);
    sim.run_until([&] { return lapses() || sim.writable(); }, kPeerTimeout + 300ms);
    EXPECT_TRUE(sim.writable());
    EXPECT_FALSE(sim.run_until(lapses, 2s));
    EXPECT_EQ(members_down(), inside.size());
    ASSERT_EQ(sim.violation(), "");
  }
}

TEST_F(ControllerTest, SponsorsAreInThreeRacksAgainOnceALostRackIsBack) {
  SimCluster& sim = form(9, 2, 1, 1min, 3);
  const auto expect_apart = [&] {
    for (size_t node = 0; node < nodes_; ++node) {
      Places racks;
      for (const size_t sponsor : sponsors_of(sim, node)) racks.insert(sponsor % 3);
      EXPECT_EQ(racks.size(), 3) << node;
      EXPECT_TRUE(sim.listing(node).sponsors.former.empty()) << node;
    }
  };
  expect_apart();
  cut_off(sim, {0, 3, 6}, nodes_);
  sim.run_for(3s);
  sim.heal();
  ASSERT_TRUE(heals());
  sim.run_for(2 * kSponsoredFenceWait);
  expect_apart();
}

// Its sponsors may be marked down before it, and replaced in a map that it never sees.
TEST_F(ControllerTest, ANodeThatIsCutOffWithTwoSponsorsIsWaitedOut) {
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    SimCluster& sim = form(8, 2, seed, 1min);
    const size_t node = far_from_the_editor(sim);
    const std::vector<size_t> sponsors = sponsors_of(sim, node);
    cut_off(sim, {node, sponsors[0], sponsors[1]}, nodes_);
    sim.run_for(3s);
    EXPECT_TRUE(sim.serving(node));
    sim.run_for(kSponsoredTime - 3s + 100ms);
    EXPECT_FALSE(sim.serving(node));
    EXPECT_LT(time_to_writes(), 4s);
    ASSERT_EQ(sim.violation(), "") << seed;
  }
}

TEST_F(ControllerTest, ANodeThatIsCutOffWithOneSponsorStopsAndIsSoonReplaced) {
  SimCluster& sim = form(8, 2, 1, 1min);
  const size_t node = far_from_the_editor(sim);
  cut_off(sim, {node, sponsors_of(sim, node)[0]}, nodes_);
  sim.run_for(kFenceWait);
  EXPECT_FALSE(sim.serving(node));
  EXPECT_LT(time_to_writes(), 1500ms);
}

// Its sponsors say that they do not hear it, lose etcd, and hear it again.
TEST_F(ControllerTest, ASponsorsReportFromBeforeTheMarkFencesNobody) {
  SimCluster& sim = form(8, 2, 1, 1min);
  const size_t node = far_from_the_editor(sim);
  const std::vector<size_t> sponsors = sponsors_of(sim, node);
  isolate(node);
  sim.on_next_edit([&] {
    sim.heal();
    cut_off(sim, {node, sponsors[0], sponsors[1]}, nodes_);
  });
  sim.run_for(1500ms);
  EXPECT_TRUE(sim.serving(node) && !sim.listed_up(node));
  EXPECT_LT(time_to_writes(), 8s);
}

// The one that is left out has etcd to itself, and has long dropped the rest when one joins it.
TEST_F(ControllerTest, APromiseOfAllButOneGivesSponsorsNoFurtherTime) {
  SimCluster& sim = form(8);
  const size_t loner = follower(0);
  Places rest;
  for (size_t nth = 1; nth < nodes_; ++nth) rest.insert(follower(nth));
  cut_off(sim, rest, nodes_);
  sim.run_for(10s);
  ASSERT_FALSE(one_lapses(sim, nodes_, {loner}));
  const size_t deserter = *rest.rbegin();
  isolate(deserter);
  sim.run_for(kFenceWait);
  for (const size_t node : rest) EXPECT_FALSE(sim.serving(node)) << node;
}

TEST_F(ControllerTest, ANodeThatItsSponsorsDoNotAnswerServesOnEtcdUntilTheyDo) {
  SimCluster& sim = form(8);
  const size_t node = far_from_the_editor(sim);
  cut_from_sponsors(sim, node);
  EXPECT_FALSE(sim.run_until([&] { return !sim.serving(node); }, 1s));
  EXPECT_EQ(notices(sim), 1);
  sim.heal();
  EXPECT_FALSE(sim.run_until([&] { return !sim.serving(node); }, 5s));
  EXPECT_EQ(notices(sim), 0);
}

TEST_F(ControllerTest, ANodeThatServesOnEtcdIsFencedByTheMap) {
  SimCluster& sim = form(8);
  const size_t node = far_from_the_editor(sim);
  cut_from_sponsors(sim, node);
  sim.run_for(1s);
  ASSERT_TRUE(sim.serving(node));
  isolate(node);
  const std::string registration = Keys("default").node(sim.listing(node));
  ASSERT_TRUE(sim.etcd().transact({.erases = {{registration}}}).ok());
  sim.run_for(2s);
  EXPECT_TRUE(sim.writable());
}

// A full etcd still answers its reads.
TEST_F(ControllerTest, ANodeThatCanLeaveNoNoticeTakesNoTimeFromEtcd) {
  SimCluster& sim = form(8);
  const size_t node = far_from_the_editor(sim);
  sim.etcd().set_full(true);
  cut_from_sponsors(sim, node);
  sim.run_for(kFenceWait);
  EXPECT_FALSE(sim.run_until([&] { return sim.serving(node); }, 2s));
}

TEST_F(ControllerTest, ANodeThatItsSponsorsHearOutlastsTheLossOfItsRegistration) {
  SimCluster& sim = form(6);
  const size_t node = follower();
  sim.cut_from_etcd(node, true);
  const std::string registration = Keys("default").node(sim.listing(node));
  ASSERT_TRUE(sim.etcd().transact({.erases = {{registration}}}).ok());
  EXPECT_TRUE(writes_go_on_for(1200ms));
  sim.heal();
  EXPECT_TRUE(writes_go_on_for(3s));
  EXPECT_EQ(sim.stored_map().epoch, 1);
}

TEST_F(ControllerTest, NodesThatAllPauseTogetherBlameNobody) {
  SimCluster& sim = form(8);
  for (int round = 0; round < 5; ++round) {
    for (size_t node = 0; node < nodes_; ++node) sim.pause(node, 1200ms + 1ms * sim.draw(200));
    sim.run_for(4s);
  }
  EXPECT_EQ(sim.stored_map().epoch, 1);
}

TEST_F(ControllerTest, AStallIsWaitedForLongerWhileManyNodesAreShortOfCores) {
  SimCluster& sim = form(8);
  const std::vector<size_t> starved{follower(1), follower(2), follower(3), follower(4)};
  const size_t node = follower(6);
  const auto never = [] { return false; };
  stall_until(starved, never, 3s);
  sim.pause(node, 1500ms);
  stall_until(starved, never, 3s);
  EXPECT_EQ(sim.stored_map().epoch, 1);
}

// --gtest_random_seed with --gtest_shuffle and --gtest_repeat runs further histories.
TEST_F(ControllerTest, RandomFaultsOfSponsorsGiveNoStaleRead) {
  constexpr uint64_t kHistories = 3;
  const uint64_t batch =
      GTEST_FLAG_GET(shuffle) ? testing::UnitTest::GetInstance()->random_seed() : 0;
  for (uint64_t seed = batch * kHistories; seed < (batch + 1) * kHistories; ++seed) {
    SCOPED_TRACE(seed);
    SimCluster& sim = form(5 + seed % 4, 2, seed, 1min, seed % 2 == 0 ? 0 : 3);
    for (int turn = 0; turn < 20; ++turn) {
      const size_t node = sim.draw(nodes_);
      Places side{node};
      for (const size_t sponsor : sponsors_of(sim, node)) {
        if (sim.draw(2) == 0) side.insert(sponsor);
      }
      const size_t kind = sim.draw(3);
      kind == 0   ? cut_off(sim, side, nodes_)
      : kind == 1 ? cut_from_sponsors(sim, node)
                  : inject_fault(false);
      sim.run_for(1ms * sim.draw(sim.draw(2) == 0 ? 700 : 6000));
      if (sim.draw(2) == 0) sim.heal();
      for (size_t each = 0; each < nodes_ && sim.draw(4) != 0; ++each) sim.start(each);
    }
    sim.heal();
    for (size_t node = 0; node < nodes_; ++node) sim.start(node);
    sim.run_for(10s);
    for (size_t node = 0; node < nodes_; ++node) sim.order(node, "undrain", node);
    ASSERT_TRUE(heals(2min));
    ASSERT_EQ(sim.violation(), "");
    ASSERT_EQ(lost(), 0);
  }
}

}  // namespace
}  // namespace leasehold::control
