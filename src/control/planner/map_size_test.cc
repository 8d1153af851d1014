#include <gtest/gtest.h>

#include <numeric>
#include <random>

#include "base/units.h"
#include "control/fake/ideal_cluster.h"

namespace leasehold::control {
namespace {

TEST(Planner, RandomStopsInTurnAndPartialStartsLeaveAMapThatEtcdTakes) {
  constexpr size_t kNodes = 60;
  constexpr size_t kLargestRequest = 1536 * kKiB;  // etcd's default.
  IdealCluster cluster(2);
  cluster.rejoin_wait = 1h;
  std::vector<NodeId> nodes(kNodes);
  for (NodeId& id : nodes) id = cluster.add();
  cluster.settle();
  std::mt19937_64 random(cluster.map().cluster);
  size_t running = kNodes;
  for (const size_t started : {40, 31, 50, 35, 45}) {
    for (size_t i = 0; i < running; ++i) {
      cluster.kill(nodes[i]);
      for (int step = 0; step < 4; ++step) cluster.step(1s);
    }
    EXPECT_LT(pack_map(cluster.map()).size(), kLargestRequest / 4);
    std::ranges::shuffle(nodes, random);
    for (running = 0; running < started; ++running) cluster.restart(nodes[running]);
    cluster.settle();
  }
}

}  // namespace
}  // namespace leasehold::control
