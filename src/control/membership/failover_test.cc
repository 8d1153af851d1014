// How soon writes resume where there is evidence, and that a stall is none. Times are simulated.
#include "base/probe.h"
#include "control/fake/controller_test.h"

namespace leasehold::control {
namespace {

TEST_F(ControllerTest, AProcessThatIsSeenToEndNeedsNoFence) {
  SimCluster& sim = form(6);
  for (size_t round = 0; round < 6; ++round) {
    const size_t victim = follower(round % 2);
    sim.run_for(1ms * sim.draw(1000));
    sim.kill(victim);
    EXPECT_LE(time_to_writes(), 150ms);
    sim.start(victim);
    ASSERT_TRUE(heals());
    sim.run_for(3s);
  }
}

TEST_F(ControllerTest, ASilentMachineIsFencedWhileItIsWaitedFor) {
  SimCluster& sim = form(6);
  for (size_t round = 0; round < 6; ++round) {
    sim.run_for(1ms * sim.draw(1000));
    isolate(follower(round % 2));
    EXPECT_LE(time_to_writes(), 950ms);
    sim.heal();
    ASSERT_TRUE(heals());
    sim.run_for(3s);
  }
}

TEST_F(ControllerTest, APausedNodeWithoutSponsorsIsFencedBeforeItsWaitIsOver) {
  SimCluster& sim = form(3, 2, 1, 1min);
  for (size_t round = 0; round < 6; ++round) {
    sim.run_for(1ms * sim.draw(1000));
    sim.pause(follower(round % 2), 2s);
    EXPECT_LE(time_to_writes(), 1500ms);
    ASSERT_TRUE(heals());
    sim.run_for(20s);  // Its watcher forgets how slow it was.
  }
}

// A full etcd still answers its reads, and takes no registration.
TEST_F(ControllerTest, ASuspectStopsServingThoughItGoesOnReadingTheMap) {
  SimCluster& sim = form(3);  // So that it has no sponsors.
  const size_t suspect = follower();
  isolate(suspect);
  sim.on_next_edit([&] {
    sim.etcd().set_full(true);
    sim.heal();
  });
  ASSERT_TRUE(sim.run_until([&] { return sim.stored_map().epoch > 1; }));
  sim.run_for(kFenceWait);
  EXPECT_TRUE(sim.listed_up(suspect));
  EXPECT_FALSE(sim.run_until([&] { return sim.serving(suspect); }, 1s));
  sim.etcd().set_full(false);
  EXPECT_TRUE(heals());
}

TEST_F(ControllerTest, AMachineThatIsSilentForAMomentIsNotMarkedDown) {
  SimCluster& sim = form(6);
  sim.on_edit([&] { EXPECT_EQ(members_down(), 0); });
  for (int round = 0; round < 40; ++round) {
    isolate(sim.draw(6));
    sim.run_for(1ms * sim.draw(250));
    sim.heal();
    sim.run_for(3s);
  }
}

TEST_F(ControllerTest, NoWriteWaitsForANodeThatDepartsEvenTheEditor) {
  SimCluster& sim = form(6, 2, 1, 1min);
  for (size_t round = 0; round < 6; ++round) {
    const size_t node = follower(round % 2);
    sim.on_edit([&] { EXPECT_FALSE(is_failing_over(sim.stored_map())); });
    sim.depart(node);
    int rounds_held_up = 0;  // One may fall between two nodes' readings of the edit.
    sim.run_until([&] { return (rounds_held_up += sim.writable() ? 0 : 1) > 1; }, 500ms);
    EXPECT_LE(rounds_held_up, 1);
    ASSERT_FALSE(sim.running(node));
    sim.start(node);
    ASSERT_TRUE(heals());
    sim.run_for(3s);
  }
}

TEST_F(ControllerTest, NodesThatStopTogetherDoNotDepart) {
  SimCluster& sim = form(6);
  const uint64_t before = probe_counts()["control.departure_announced"];
  for (size_t node = 0; node < nodes_; ++node) sim.depart(node);
  sim.run_for(200ms);
  for (size_t node = 0; node < nodes_; ++node) EXPECT_FALSE(sim.running(node));
  EXPECT_EQ(probe_counts()["control.departure_announced"], before);
}

TEST_F(ControllerTest, ANodeThatNoEditorHearsStopsAllTheSame) {
  SimCluster& sim = form(4);
  sim.set_etcd_down(true);
  sim.depart(0);
  EXPECT_TRUE(sim.run_until([&] { return !sim.running(0); }, 1100ms));
}

TEST_F(ControllerTest, NodesThatRestartReadOnlyTheEditsThatTheyMissed) {
  SimCluster& sim = form(16, 2, 1, 1min);
  const size_t node = follower();
  const uint64_t whole_map = pack_map(sim.stored_map()).size();
  sim.etcd().set_full(true);  // So that no edit follows.
  sim.kill(node);
  sim.start(node);
  const uint64_t before = sim.etcd().log_bytes_read();
  sim.run_for(1s);
  EXPECT_NE(sim.status(node).map->epoch, 0);
  EXPECT_LT(sim.etcd().log_bytes_read() - before, whole_map / 10);
}

}  // namespace
}  // namespace leasehold::control
