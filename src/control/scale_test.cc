// A thousand nodes are founded, take in ten more, and lose a rack.
#include "control/fake/controller_test.h"
#include "control/fake/ideal_cluster.h"
#include "control/fake/map_rules.h"

namespace leasehold::control {
namespace {

constexpr size_t kFounders = 1000;
constexpr size_t kNewcomers = 10;
constexpr size_t kRacks = 50;

// The editor reads every member's record, and a newcomer calls every member once. What the others
// pay must not grow with the cluster, so each limit is far below one message for each member.
class AThousandNodes : public ControllerTest {
 protected:
  struct Limits {
    Duration time;
    uint32_t edits;
    size_t peers;
    uint64_t etcd_bytes;
  };
  static constexpr double kRequestsASecond = 150;  // Calls both ways, and requests to etcd.
  static constexpr double kCallBytesASecond = 100'000;

  void step(const char* name, size_t nodes, Limits limits) {
    nodes_ = nodes;
    SCOPED_TRACE(name);
    const uint32_t epoch = sim_->stored_map().epoch;
    const double seconds =
        sim_->run_until([this] { return is_sound(); }, limits.time).value_or(kNever) / 1.0s;
    ASSERT_LE(seconds, limits.time / 1.0s);
    EXPECT_LE(sim_->stored_map().epoch - epoch, limits.edits);
    SimCluster::Traffic most;
    const std::optional<size_t> editor = sim_->editor();
    for (size_t node = 0; node < kFounders; ++node) {
      SimCluster::Traffic its = sim_->take_traffic(node);
      if (node == editor) continue;
      most.calls = std::max(most.calls, its.calls);
      most.call_bytes = std::max(most.call_bytes, its.call_bytes);
      most.etcd_requests = std::max(most.etcd_requests, its.etcd_requests);
      most.etcd_bytes = std::max(most.etcd_bytes, its.etcd_bytes);
      if (its.peers.size() > most.peers.size()) most.peers = std::move(its.peers);
    }
    fmt::print(
        "{}: {:.1f} s, {} edits; at most {} calls of {} B with {} peers, and {} of {} B "
        "with etcd\n",
        name, seconds, sim_->stored_map().epoch - epoch, most.calls, most.call_bytes,
        most.peers.size(), most.etcd_requests, most.etcd_bytes);
    EXPECT_LE(most.calls + most.etcd_requests, kRequestsASecond * seconds);
    EXPECT_LE(most.call_bytes, kCallBytesASecond * seconds);
    EXPECT_LE(most.peers.size(), limits.peers);
    EXPECT_LE(most.etcd_bytes, limits.etcd_bytes);
  }

  // Moves for balance may follow, and would take minutes of this clock.
  bool is_sound() const {
    const PartitionMap& map = sim_->stored_map();
    const auto lacks_a_copy = [&](const Partition& each) {
      return !are_enough(map, each, [&](const Copy& copy) {
        return map.members[copy.member].up && !is_joining(copy);
      });
    };
    if (!sim_->writable() || count_up(map) != nodes_ || map.partitions.any(lacks_a_copy))
      return false;
    size_t serving = 0;
    for (size_t node = 0; node < kFounders + kNewcomers; ++node)
      serving += sim_->serving(node) ? 1 : 0;
    return serving == nodes_;
  }
};

TEST_F(AThousandNodes, EachPaysLittleForAFoundingAJoinAndARacksLoss) {
  sim_ = std::make_unique<SimCluster>(kFounders + kNewcomers, 2, 1, 0s, kRacks);
  for (size_t i = 0; i < kNewcomers; ++i) sim_->kill(kFounders + i);
  step("founding", kFounders, {5s, 3, 50, 300'000});

  for (size_t i = 0; i < kNewcomers; ++i) sim_->start(kFounders + i);
  step("join", kFounders + kNewcomers, {15s, 10, 50, 300'000});

  for (size_t node = kNewcomers; node < kFounders; node += kRacks) {
    for (size_t other = 0; other < kFounders + kNewcomers; ++other) sim_->cut(other, node);
    sim_->kill(node);
  }
  step("rack", kFounders + kNewcomers - kFounders / kRacks, {10s, 60, 100, 1'000'000});
}

TEST(AThousandPlaces, AreEvenAfterAFoundingAJoinAndARacksLoss) {
  IdealCluster cluster(2);
  NodeId last = 0;
  const auto add = [&](size_t count) {
    for (; count > 0; --count) {
      last = cluster.add();
      cluster.node(last).member.rack = std::to_string(last % kRacks);
    }
  };
  const auto settle = [&](const char* step) {
    fmt::print("{}: {} edits\n", step, cluster.settle().edits);
    const std::vector<int> loads = cluster.loads();
    for (size_t i = 0; i < loads.size(); ++i) {
      if (!cluster.map().members[i].up) continue;
      ASSERT_GE(loads[i], 8) << step;
      ASSERT_LE(loads[i], 9) << step;
    }
    EXPECT_TRUE(is_whole(cluster.map())) << step;
    EXPECT_EQ(cluster.map().lost_partitions, 0U) << step;
  };
  add(kFounders);
  settle("founding");
  add(kNewcomers);
  settle("join");
  for (NodeId id = kRacks; id <= last; id += kRacks) cluster.kill(id);
  settle("rack");
}

}  // namespace
}  // namespace leasehold::control
