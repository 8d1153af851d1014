// Prints what the planner does with simulated clusters: balance, movement, and the cost of the map.
#include <fmt/core.h>

#include <numeric>

#include "base/units.h"
#include "control/fake/ideal_cluster.h"

namespace leasehold::control {
namespace {

// How far the highest count is above the mean of the members that take copies, in percent.
double overshoot(const IdealCluster& cluster) {
  const std::vector<int> counts = cluster.loads();
  const std::vector<Member>& members = cluster.map().members;
  const auto takers = std::count_if(members.begin(), members.end(),
                                    [](const Member& each) { return each.up && !each.draining; });
  const double mean =
      std::accumulate(counts.begin(), counts.end(), 0.0) / static_cast<double>(takers);
  return 100 * (*std::max_element(counts.begin(), counts.end()) / mean - 1);
}

void settle_and_print(IdealCluster& cluster, const char* event, double least_moves) {
  const IdealCluster::Costs costs = cluster.settle();
  const std::vector<int> next = cluster.next_copies();
  fmt::print("| {} | {} | {:.1f}% | {} | {:.1f}, {} | {} | {:.1f} | {} | {} | {:.1f} ms |\n",
             cluster.map().members.size(), event, overshoot(cluster), cluster.strays(),
             std::accumulate(next.begin(), next.end(), 0.0) / static_cast<double>(next.size()),
             *std::max_element(next.begin(), next.end()), costs.fills, least_moves, costs.edits,
             format_size(costs.bytes),
             std::chrono::duration<double, std::milli>(costs.longest_plan).count());
}

void print_figures(int nodes) {
  IdealCluster cluster(2);
  for (int i = 0; i < nodes; ++i) cluster.add();
  settle_and_print(cluster, "first map", 0);
  cluster.restart(3);
  settle_and_print(cluster, "restart", cluster.load(3));
  cluster.kill(1);
  settle_and_print(cluster, "loss", cluster.load(1));
  cluster.add();
  settle_and_print(cluster, "replacement", 2.0 * kPartitions / nodes);
  cluster.add();
  settle_and_print(cluster, "join", 2.0 * kPartitions / (nodes + 1));
  cluster.add();
  settle_and_print(cluster, "second join", 2.0 * kPartitions / (nodes + 2));
  for (const NodeId id : {2, 5}) {
    cluster.order(id, Verb::kDrain);
    settle_and_print(cluster, "drain", cluster.load(id));
  }
  for (int i = 0; i < 2; ++i) cluster.add();
  settle_and_print(cluster, "two joins", 4.0 * kPartitions / (nodes + 2));
  fmt::print(stderr, "clients get a map of {} at {} nodes\n",
             format_size(wire::encode(cluster.map()).size()), nodes);
}

// The least possible is what the rack held, which would leave its partners' partitions as strays.
// Its members are found to be down in so many `waves`.
void print_lost_rack(int nodes, int each, bool roomy, int waves) {
  IdealCluster cluster(2);
  cluster.rejoin_wait = 1min;
  for (int i = 0; i < nodes; ++i) {
    Presence& node = cluster.node(cluster.add());
    node.member.rack = std::to_string(i / each);
    node.report.roomy = roomy;
  }
  cluster.settle();
  int held = 0;
  for (int id = each + 1; id <= 2 * each; ++id) held += cluster.load(id);
  for (int wave = 0; wave < waves; ++wave) {
    for (int id = each + 1 + wave; id <= 2 * each; id += waves) cluster.kill(id);
    cluster.settle();
  }
  cluster.step(2min);
  const std::string event =
      fmt::format("a rack of {} lost in {}, {}", each, waves, roomy ? "roomy" : "full");
  settle_and_print(cluster, event.c_str(), held);
}

// What the first map's partners mean for a loss.
void print_exposure(int nodes) {
  IdealCluster cluster(2);
  for (int i = 0; i < nodes; ++i) cluster.add();
  cluster.settle();
  std::map<std::pair<int, int>, int> shared;
  for (const Partition& partition : cluster.map().partitions)
    ++shared[std::minmax<int>(partition.chain[0].member, partition.chain[1].member)];
  int most = 0;
  for (const auto& [pair, count] : shared) most = std::max(most, count);
  fmt::print(stderr, "of {} pairs of nodes, {} share partitions: {} at most\n",
             nodes * (nodes - 1) / 2, shared.size(), most);
}

// The first map has two members, and the rest come in groups of that size.
void print_growth(int nodes, int group) {
  IdealCluster cluster(2);
  for (int added = 0; added < nodes;) {
    cluster.settle();
    for (int i = added == 0 ? 2 : group; i > 0; --i, ++added) cluster.add();
  }
  settle_and_print(cluster, fmt::format("grown from 2, by {}", group).c_str(),
                   2.0 * kPartitions * group / nodes);
}

}  // namespace
}  // namespace leasehold::control

int main() {
  fmt::print(
      "| Members | Event | Fullest over mean | Strays | Next copies: mean, most "
      "| Copies moved | Least possible | Edits | Map bytes written | Longest plan |\n"
      "|---|---|---|---|---|---|---|---|---|---|\n");
  for (const int nodes : {6, 60, 256, 600}) leasehold::control::print_figures(nodes);
  for (const auto& [nodes, each] : {std::pair(40, 8), {60, 10}, {64, 16}, {256, 16}, {600, 40}}) {
    for (const auto& [roomy, waves] : {std::pair(false, 1), {true, 1}, {false, 3}, {false, each}})
      leasehold::control::print_lost_rack(nodes, each, roomy, waves);
  }
  leasehold::control::print_exposure(60);
  for (const int nodes : {6, 60, 600}) leasehold::control::print_growth(nodes, nodes - 2);
  leasehold::control::print_growth(60, 1);
}
