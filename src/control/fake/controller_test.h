// The fixture of the tests of Controllers in a simulated cluster.
#pragma once

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "control/fake/sim_cluster.h"
#include "control/planner/draft.h"

namespace leasehold::control {

class ControllerTest : public testing::Test {
 protected:
  ControllerTest() { spdlog::set_level(spdlog::level::off); }
  ~ControllerTest() override { spdlog::set_level(spdlog::level::info); }
  void TearDown() override { EXPECT_EQ(sim_->violation(), ""); }

  SimCluster& form(size_t nodes, uint8_t copies = 2, uint64_t seed = 1, Duration rejoin_wait = 0s,
                   size_t racks = 0) {
    nodes_ = nodes;
    sim_ = std::make_unique<SimCluster>(nodes, copies, seed, rejoin_wait, racks);
    EXPECT_TRUE(heals());
    sim_->run_for(kColdStartWait);
    return *sim_;
  }

  bool heals(Duration limit = 60s) {
    return sim_->run_until([&] { return sim_->healthy(); }, limit).has_value();
  }
  size_t to_recover() const {
    return std::ranges::count_if(sim_->stored_map().partitions, has_lost_layer);
  }
  Duration time_to_writes() {
    return sim_->run_until([&] { return sim_->writable(); }).value_or(kNever);
  }
  bool writes_go_on_for(Duration duration) {
    return !sim_->run_until([&] { return !sim_->writable(); }, duration);
  }
  size_t follower(size_t nth = 1) { return (sim_->editor().value() + nth) % nodes_; }
  uint64_t lost() { return sim_->stored_map().lost_partitions; }

  // Those nodes run for 50 ms in each 500, until the condition holds or the time is up.
  std::optional<Duration> stall_until(const std::vector<size_t>& nodes,
                                      const std::function<bool()>& condition, Duration limit) {
    for (Duration spent{0}; spent < limit; spent += 500ms) {
      for (const size_t node : nodes) sim_->pause(node, 450ms);
      if (const auto took = sim_->run_until(condition, 500ms)) return spent + *took;
    }
    return std::nullopt;
  }
  void isolate(size_t node) {
    sim_->cut_from_etcd(node, true);
    for (size_t other = 0; other < nodes_; ++other) {
      if (other == node) continue;
      sim_->cut(node, other);
      sim_->cut(other, node);
    }
  }
  size_t members_down() const { return nodes_ - count_up(sim_->stored_map()); }

  // Any fault but the loss of etcd's data.
  void inject_fault(bool may_lose_data);

  size_t nodes_ = 0;
  std::unique_ptr<SimCluster> sim_;
};

inline void ControllerTest::inject_fault(bool may_lose_data) {
  SimCluster& sim = *sim_;
  const size_t node = sim.draw(3) == 0 ? sim.editor().value_or(0) : sim.draw(nodes_);
  const size_t other = (node + 1 + sim.draw(nodes_ - 1)) % nodes_;
  const std::vector<std::function<void()>> faults = {
      [&] { sim.kill(node); },
      [&] { sim.stop_cleanly(node); },
      [&] { sim.depart(node); },
      [&] { isolate(node); },
      [&] { may_lose_data ? sim.wipe(node) : sim.kill(node); },
      [&] { sim.pause(node, 1ms * sim.draw(6000)); },
      [&] { sim.step_clock_back(node, 1ms * sim.draw(20000)); },
      [&] { sim.cut(node, other); },
      [&] { sim.cut_from_etcd(node, true); },
      [&] { sim.set_etcd_down(true); },
      [&] { sim.set_flakiness(0.3); },
      [&] { sim.etcd().revoke_leases(); },
      [&] { sim.order(other, sim.draw(2) == 0 ? "drain" : "undrain", node); },
      [&] { sim.order(other, may_lose_data ? "forget" : "undrain", node); },
  };
  faults[sim.draw(faults.size())]();
}

}  // namespace leasehold::control
