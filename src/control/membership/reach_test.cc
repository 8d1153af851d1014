// Members that clients or peers cannot reach, in a simulated cluster.
#include "control/fake/controller_test.h"

namespace leasehold::control {
namespace {

void complain_for(SimCluster& sim, const std::vector<size_t>& nodes, Duration duration) {
  for (; duration > 0s; duration -= 1s) {
    for (const size_t node : nodes) sim.complain(0, node);
    sim.run_for(1s);
  }
}

TEST_F(ControllerTest, ANodeThatClientsCannotReachHeadsNoChainUntilTheyCan) {
  SimCluster& sim = form(4);
  complain_for(sim, {2}, 3s);
  EXPECT_EQ(sim.heads(2), 0);
  complain_for(sim, {2}, 3s);
  const uint32_t settled = sim.stored_map().epoch;
  complain_for(sim, {2}, 30s);
  EXPECT_EQ(sim.stored_map().epoch, settled);
  EXPECT_TRUE(sim.healthy());
  EXPECT_EQ(members_down(), 0);
  sim.run_for(15s);
  EXPECT_GT(sim.heads(2), 0.8 * kPartitions / 4);
}

TEST_F(ControllerTest, AClientThatReachesFewNodesDoesNotPileEveryHeadOnThem) {
  for (const size_t nodes : {5, 6}) {  // Without replica sets, and with them.
    SimCluster& sim = form(nodes);
    complain_for(sim, {1, 2, 3, 4}, 10s);
    size_t without_heads = 0;
    for (size_t node = 0; node < nodes; ++node) without_heads += sim.heads(node) == 0 ? 1 : 0;
    EXPECT_EQ(without_heads, 1);
    EXPECT_EQ(sim.violation(), "");
  }
}

TEST_F(ControllerTest, ANodeThatClientsCannotReachCatchesUpAfterARestart) {
  SimCluster& sim = form(4, 2, 1, 1min);
  sim.stop_cleanly(2);
  sim.start(2);
  EXPECT_TRUE(sim.run_until(
      [&] {
        sim.complain(2, 2);
        return sim.status(2).caught_up;
      },
      5s));
}

TEST_F(ControllerTest, ANodeWhoseCutsAreFarApartComesBackAtOnceFromEach) {
  SimCluster& sim = form(4);
  const size_t victim = follower();
  for (int cuts = 0; cuts < 5; ++cuts) {
    for (size_t peer = 0; peer < 4; ++peer) {
      if (peer != victim) sim.cut(victim, peer);
    }
    ASSERT_TRUE(sim.run_until([&] { return !sim.listed_up(victim); }));
    sim.heal();
    ASSERT_TRUE(heals(4s)) << cuts;
    sim.run_for(35s);
  }
}

}  // namespace
}  // namespace leasehold::control
