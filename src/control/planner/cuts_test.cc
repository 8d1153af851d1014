#include "control/fake/controller_test.h"

namespace leasehold::control {
namespace {

void sever(SimCluster& sim, size_t one, size_t other) {
  sim.cut(one, other);
  sim.cut(other, one);
}

TEST_F(ControllerTest, TheSmallerSideOfACutIsTakenOut) {
  for (uint64_t seed = 1; seed <= 3; ++seed) {
    SimCluster& sim = form(7, 3, seed, 1h);
    for (size_t other = 2; other < nodes_; ++other) {
      sever(sim, 0, other);
      sever(sim, 1, other);
    }
    sim.run_for(15s);
    for (size_t node = 0; node < nodes_; ++node) EXPECT_EQ(sim.listed_up(node), node >= 2) << seed;
    EXPECT_TRUE(sim.writable());
    ASSERT_EQ(sim.violation(), "");
  }
}

TEST_F(ControllerTest, TheSoundEndOfALinkReturnsOnceTheOtherEndHasLostAllItsLinks) {
  for (const size_t nodes : {3, 5}) {
    SimCluster& sim = form(nodes, 2, 1, 1h);
    sever(sim, 0, 1);
    ASSERT_TRUE(sim.run_until([&] { return members_down() == 1; }));
    sim.run_for(2s);
    const size_t faulty = sim.listed_up(0) ? 0 : 1;
    for (size_t other = 2; other < nodes; ++other) sever(sim, faulty, other);
    sim.run_for(15s);
    for (size_t node = 0; node < nodes; ++node)
      EXPECT_EQ(sim.listed_up(node), node != faulty) << nodes;
    EXPECT_TRUE(sim.writable()) << nodes;
    sim.heal();
    EXPECT_TRUE(heals());
    ASSERT_EQ(sim.violation(), "");
  }
}

TEST_F(ControllerTest, ALastCompleteCopyIsNotTakenOutForACut) {
  SimCluster& sim = form(5, 2, 1, 1h);
  sim.kill(0);
  sim.run_for(2s);
  for (size_t other = 2; other < nodes_; ++other) {
    sever(sim, 1, other);
    sim.run_for(6s);
    EXPECT_EQ(members_down(), 1);
  }
}

TEST_F(ControllerTest, APairThatIsCutFromTheRestServesItsOwnPartitions) {
  for (const Duration gap : {0s, 10s}) {
    SimCluster& sim = form(5, 2, 1, 1h);
    for (const size_t inside : {0, 1}) {
      for (size_t other = 2; other < nodes_; ++other) sever(sim, inside, other);
      sim.run_for(gap);
    }
    sim.run_for(15s);
    const Partitions settled = sim.stored_map().partitions;
    EXPECT_TRUE(writes_go_on_for(20s));
    EXPECT_EQ(members_down(), 0);
    EXPECT_TRUE(sim.stored_map().partitions == settled);
    EXPECT_TRUE(sim.healthy());
    sim.heal();
    EXPECT_TRUE(heals());
    ASSERT_EQ(sim.violation(), "");
  }
}

TEST_F(ControllerTest, ChainsGoRoundACutLinkBetweenTwoLastCopies) {
  SimCluster& sim = form(5, 2, 1, 1h);
  sim.kill(4);
  sim.run_for(2s);
  sever(sim, 1, 2);
  sim.run_for(8s);
  EXPECT_TRUE(writes_go_on_for(10s));
  EXPECT_EQ(members_down(), 1);
  sim.heal();
  sim.start(4);
  EXPECT_TRUE(heals());
  EXPECT_EQ(lost(), 0);
}

struct CutHistory {
  static constexpr size_t kNodes = 6;
  static constexpr size_t kRacks = 3;

  // They may fail in one direction only, and not all at once.
  void cut_off(const std::set<size_t>& side) {
    const size_t ways = sim.draw(4);
    const size_t longest_gap = sim.draw(2) == 0 ? 1 : 2000;
    const bool from_etcd = sim.draw(3) == 0;
    for (const size_t inside : side) {
      sim.cut_from_etcd(inside, from_etcd);
      for (size_t outside = 0; outside < kNodes; ++outside) {
        if (side.contains(outside)) continue;
        if (ways != 0) sim.cut(inside, outside);
        if (ways != 1) sim.cut(outside, inside);
        sim.run_for(1ms * sim.draw(longest_gap));
      }
    }
  }
  std::set<size_t> some_rack() {
    const size_t rack = sim.draw(kRacks);
    return {rack, rack + kRacks};
  }
  std::set<size_t> some_pair() {
    const PartitionMap& map = sim.stored_map();
    std::set<size_t> pair;
    for (const Copy& copy : map.partitions[sim.draw(kPartitions)].chain)
      pair.insert(std::stoul(map.members[copy.member].address));
    return pair;
  }

  SimCluster& sim;
};

// In turn: a rack is cut off, a chain's two nodes are cut off, and those are cut from each other.
TEST_F(ControllerTest, RandomCutsLeaveTheSoundNodesUpAndTakingWrites) {
  constexpr uint64_t kHistories = 9;
  const uint64_t batch =
      GTEST_FLAG_GET(shuffle) ? testing::UnitTest::GetInstance()->random_seed() : 0;
  for (uint64_t seed = batch * kHistories; seed < (batch + 1) * kHistories; ++seed) {
    SCOPED_TRACE(seed);
    SimCluster& sim =
        form(CutHistory::kNodes, 2, seed, seed % 2 == 0 ? 0s : 1h, CutHistory::kRacks);
    CutHistory history{sim};
    const std::set<size_t> side = seed % 3 == 0 ? history.some_rack() : history.some_pair();
    const bool within = seed % 3 == 2;
    within ? sever(sim, *side.begin(), *side.rbegin()) : history.cut_off(side);
    sim.run_for(20s);
    EXPECT_TRUE(writes_go_on_for(10s));
    EXPECT_LE(members_down(), within ? 1 : side.size());
    for (size_t node = 0; node < nodes_; ++node)
      EXPECT_TRUE(side.contains(node) || sim.serving(node)) << node;
    sim.heal();
    ASSERT_TRUE(heals());
    ASSERT_EQ(sim.violation(), "");
    ASSERT_EQ(lost(), 0);
  }
}

}  // namespace
}  // namespace leasehold::control
