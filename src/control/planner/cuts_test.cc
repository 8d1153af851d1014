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

}  // namespace
}  // namespace leasehold::control
