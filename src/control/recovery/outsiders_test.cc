// Who may edit a map, and who may serve by it, while the members that are up cannot reach etcd.
#include "control/fake/controller_test.h"

namespace leasehold::control {
namespace {

void stop_the_first(SimCluster& sim, size_t count) {
  for (size_t node = 0; node < count; ++node) {
    sim.stop_cleanly(node);
    sim.run_for(1s);
  }
}

TEST_F(ControllerTest, AClusterWhoseLastNodesWereKilledStartsWithoutThem) {
  for (const auto& [nodes, copies] : {std::pair<size_t, uint8_t>(3, 2), {3, 1}, {7, 2}}) {
    SimCluster& sim = form(nodes, copies, 1, 1h);
    const size_t stopped = nodes / 2 + 1;
    stop_the_first(sim, stopped);
    for (size_t node = stopped; node < nodes; ++node) sim.kill(node);
    sim.run_for(3s);
    for (size_t node = 0; node < stopped; ++node) sim.start(node);
    for (size_t node = 0; node < stopped; ++node)
      EXPECT_TRUE(sim.run_until([&] { return sim.status(node).caught_up; }, 10s)) << nodes;
    for (size_t node = stopped; node < nodes; ++node) sim.start(node);
    EXPECT_TRUE(heals());
    EXPECT_EQ(lost(), 0);
    ASSERT_EQ(sim.violation(), "");
  }
}

// Half of the members may go on by themselves, and fewer may not.
TEST_F(ControllerTest, TheLastNodesAndThoseThatReturnNeverServeApart) {
  for (const size_t stopped : {3, 4}) {
    SimCluster& sim = form(6, 2, 1, 1h);
    stop_the_first(sim, stopped);
    sim.run_for(2s);
    for (size_t last = stopped; last < nodes_; ++last) {
      sim.cut_from_etcd(last, true);
      for (size_t node = 0; node < stopped; ++node) {
        sim.cut(node, last);
        sim.cut(last, node);
      }
    }
    for (size_t node = 0; node < stopped; ++node) sim.start(node);
    sim.run_for(15s);
    EXPECT_EQ(sim.serving(5), stopped == 3);
    EXPECT_EQ(sim.serving(0), stopped == 4);
    sim.heal();
    EXPECT_TRUE(heals());
    ASSERT_EQ(sim.violation(), "");
  }
}

TEST_F(ControllerTest, TheLastNodesPutNoMapBackOverTheWritesOfThoseThatReturned) {
  SimCluster& sim = form(5, 2, 1, 1h);
  stop_the_first(sim, 3);
  sim.run_for(2s);
  for (const size_t last : {3, 4}) {
    sim.cut_from_etcd(last, true);
    for (size_t node = 0; node < 3; ++node) {
      sim.cut(node, last);
      sim.cut(last, node);
    }
  }
  for (size_t node = 0; node < 3; ++node) sim.start(node);
  sim.run_for(15s);
  ASSERT_TRUE(sim.serving(0));
  for (size_t node = 0; node < 3; ++node) sim.kill(node);
  sim.etcd().wipe();
  sim.heal();
  sim.run_for(20s);
  EXPECT_FALSE(sim.serving(3));
  for (size_t node = 0; node < 3; ++node) sim.start(node);
  EXPECT_TRUE(heals());
  EXPECT_EQ(lost(), 0);
}

TEST_F(ControllerTest, TheLastTwoToStopTakeOnlyWhatTheyHeldWithThem) {
  SimCluster& sim = form(5, 2, 1, 1h);
  const PartitionMap before = sim.stored_map();
  stop_the_first(sim, 5);
  for (const size_t node : {3, 4}) sim.wipe(node);
  for (size_t node = 0; node < 5; ++node) sim.start(node);
  sim.run_for(20s);
  const auto on_last_two = [&](const Copy& copy) {
    return before.members[copy.member].address >= "3";
  };
  const auto only_there = std::ranges::count_if(before.partitions, [&](const Partition& each) {
    return std::ranges::all_of(each.chain, on_last_two);
  });
  EXPECT_EQ(lost(), only_there);
  // The simulation writes to the first partitions only.
  constexpr PartitionId kWritten = 24;
  const Partitions& partitions = sim.stored_map().partitions;
  EXPECT_TRUE(std::none_of(partitions.begin() + kWritten, partitions.end(), has_lost_layer));
  const size_t closed = to_recover();
  EXPECT_GT(closed, 0);
  sim.recover_empty(0);
  EXPECT_TRUE(heals());
  EXPECT_EQ(lost(), only_there + closed);
}

}  // namespace
}  // namespace leasehold::control
