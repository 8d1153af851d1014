#include "control/planner/witnesses.h"

#include "control/fake/controller_test.h"
#include "control/fake/ideal_cluster.h"

namespace leasehold::control {
namespace {

// Each letter names the host of a member, which is down if it is a capital.
IdealCluster cluster_on(std::string_view hosts, uint8_t copies = 2) {
  IdealCluster cluster(copies);
  for (const char host : hosts) cluster.add(1, {static_cast<char>(std::tolower(host))});
  cluster.settle();
  for (size_t i = 0; i < hosts.size(); ++i) {
    if (std::isupper(hosts[i]) != 0) cluster.kill(i + 1);
  }
  cluster.settle();
  return cluster;
}

bool admits(IdealCluster& cluster, NodeId node) {
  cluster.settle();
  cluster.step(2 * kOutsiderWait);
  cluster.settle();
  return cluster.member(node).up;
}

bool admits_a_stranger(std::string_view hosts, uint8_t copies = 2) {
  IdealCluster cluster = cluster_on(hosts, copies);
  return admits(cluster, cluster.add());
}

TEST(Planner, AStrangerNeedsWitnessesOnAsManyMachinesAsThereAreCopies) {
  EXPECT_TRUE(admits_a_stranger("abC"));
  EXPECT_TRUE(admits_a_stranger("aaA"));
  EXPECT_TRUE(admits_a_stranger("aB", 1));
  for (const char* hosts : {"aB", "aBC", "aaBC", "aAA", "AB"})
    EXPECT_FALSE(admits_a_stranger(hosts)) << hosts;
  EXPECT_FALSE(admits_a_stranger("abCD", 3));
  EXPECT_FALSE(admits_a_stranger("A", 1));
}

TEST(Planner, StrangersJoinTogetherOnceTheMembersThatAreDownAreForgotten) {
  for (const char* hosts : {"ABc", "AB"}) {
    IdealCluster cluster = cluster_on(hosts);
    const std::array strangers{cluster.add(), cluster.add()};
    for (const NodeId gone : {1, 2}) {
      EXPECT_FALSE(admits(cluster, strangers[0]));
      EXPECT_TRUE(lacks_witnesses(cluster.map(), strangers[0]));
      cluster.order(gone, Verb::kForget);
    }
    EXPECT_TRUE(admits(cluster, strangers[0]));
    EXPECT_EQ(cluster.member(strangers[0]).changed, cluster.member(strangers[1]).changed);
  }
}

TEST(Planner, ASuccessorNeedsWitnessesOnlyIfItAddsAMachine) {
  const auto admits_successor = [](const char* hosts, const char* host) {
    IdealCluster cluster = cluster_on(hosts);
    const NodeId successor = cluster.replace(2);
    if (std::exchange(cluster.node(successor).member.host, host) != host)
      cluster.order(2, Verb::kForget);  // It has only copies.
    return admits(cluster, successor);
  };
  EXPECT_TRUE(admits_successor("aBC", "b"));
  EXPECT_TRUE(admits_successor("aBC", "x"));
  EXPECT_TRUE(admits_successor("aAC", "a"));
  EXPECT_FALSE(admits_successor("aAC", "x"));
}

// The witness crashes knowing the stranger only as a candidate.
TEST_F(ControllerTest, AMapIsNotPutBackOverWritesThatACandidateWentOnToTake) {
  SimCluster& sim = form(4);
  const auto [editor, witness, other, stranger] =
      std::array{follower(0), follower(1), follower(2), follower(3)};
  sim.wipe(stranger);
  ASSERT_TRUE(heals());
  sim.order(editor, "forget", stranger);
  sim.kill(other);
  sim.run_for(5s);
  sim.on_edit([&, witness = witness, stranger = stranger] {
    if (sim.listed_up(stranger)) sim.kill(witness);
  });
  sim.start(stranger);
  sim.run_for(10s);
  ASSERT_TRUE(sim.writable() && !sim.running(witness));
  sim.on_edit([] {});
  sim.etcd().wipe();
  for (const size_t node : {editor, stranger}) sim.wipe(node);
  for (const size_t node : {editor, witness, other}) sim.start(node);
  sim.run_for(20s);
  EXPECT_FALSE(sim.serving(witness));
  ASSERT_EQ(sim.violation(), "");
  sim.forget_writes();
  for (const size_t node : {editor, stranger}) sim.order(witness, "forget", node);
  EXPECT_TRUE(heals());
  EXPECT_GT(lost(), 0);
}

}  // namespace
}  // namespace leasehold::control
