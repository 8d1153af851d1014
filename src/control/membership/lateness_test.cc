// A cluster that is late all over loses nothing, and does not wait for members that are lost.
#include "control/fake/controller_test.h"

namespace leasehold::control {
namespace {

constexpr size_t kStormNodes = 20;
constexpr size_t kStormRacks = 5;

// Each node is held up again and again: its process, or all its packets. The holds grow for the
// first two seconds, to about `usual`, and one in thirty is then five times as long.
class Storm {
 public:
  Storm(SimCluster& sim, Duration usual) : sim_(sim), usual_(usual) {}

  std::optional<Duration> run_until(const std::function<bool()>& condition, Duration limit) {
    for (const Duration began = age_; age_ - began < limit; age_ += kTick) {
      for (size_t node = 0; node < kStormNodes; ++node) step(node);
      if (sim_.run_until(condition, kTick)) return age_ - began;
    }
    return std::nullopt;
  }
  void run_for(Duration duration) {
    run_until([] { return false; }, duration);
  }
  void calm_down() {
    usual_ = 0s;
    run_for(8s);
  }
  void lose(size_t node) {
    lost_.insert(node);
    set_silent(node, true);
  }

 private:
  void step(size_t node) {
    if (lost_.contains(node)) return;
    if (silent_.contains(node) && age_ >= held_until_[node]) set_silent(node, false);
    if (age_ < held_until_[node] || usual_ == 0s || sim_.draw(20) != 0) return;
    const Duration typical = usual_ * std::min<int64_t>(age_ / 100ms, 20) / 20;
    const Duration hold =
        typical * (age_ > 2s && sim_.draw(30) == 0 ? 500 : 25 + sim_.draw(100)) / 100;
    held_until_[node] = age_ + hold;
    sim_.draw(4) == 0 ? set_silent(node, true) : sim_.pause(node, hold);
  }

  void set_silent(size_t node, bool silent) {
    silent ? void(silent_.insert(node)) : void(silent_.erase(node));
    sim_.cut_from_etcd(node, silent);
    for (size_t other = 0; other < kStormNodes; ++other) {
      if (other == node) continue;
      if (!silent && !silent_.contains(other)) sim_.uncut(node, other);
      if (!silent) continue;
      sim_.cut(node, other);
      sim_.cut(other, node);
    }
  }

  SimCluster& sim_;
  Duration usual_;
  Duration age_{0};
  std::array<Duration, kStormNodes> held_until_{};
  std::set<size_t> silent_;
  std::set<size_t> lost_;
};

TEST_F(ControllerTest, MembersThatWereAllLateAreSoonBackWithEveryWrite) {
  SimCluster& sim = form(kStormNodes, 2, 1, 1min, kStormRacks);
  Storm storm(sim, 800ms);
  storm.run_for(12s);
  storm.calm_down();
  EXPECT_TRUE(sim.healthy());
  EXPECT_EQ(lost(), 0);
}

TEST_F(ControllerTest, NoMemberGoesWhileAThirdOfThemPauseInSeveralRacks) {
  for (const uint64_t seed : {1, 2, 3}) {
    SimCluster& sim = form(12, 2, seed, 1min, 4);
    for (const size_t node : {1, 4, 7, 10}) sim.pause(follower(node), 1500ms);
    EXPECT_FALSE(sim.run_until([&] { return members_down() > 0; }, 5s)) << seed;
  }
}

// One that is held five times as long as the rest stands out. With no patience, about 15 go.
TEST_F(ControllerTest, HardlyAnyMemberGoesInAStormOfHolds) {
  size_t gone = 0;
  for (const uint64_t seed : {1, 2, 3}) {
    SimCluster& sim = form(kStormNodes, 2, seed, 1min, kStormRacks);
    size_t down = 0;
    sim.on_edit([&] {
      gone += members_down() - std::min(members_down(), std::exchange(down, members_down()));
    });
    Storm(sim, 400ms).run_for(12s);
    sim.on_edit(nullptr);
  }
  EXPECT_LE(gone, 2);
}

TEST_F(ControllerTest, MachinesThatAreLostInSeveralRacksAreReplacedBeforeCallsTimeOut) {
  SimCluster& sim = form(12, 2, 1, 1min, 4);
  for (const size_t node : {1, 4, 7, 10}) isolate(follower(node));
  EXPECT_TRUE(sim.run_until([&] { return members_down() == 4; }, 6s));
}

TEST_F(ControllerTest, ASwampedNodeStaysThoughWritesGoUnansweredButNotForEver) {
  SimCluster& sim = form(6, 2, 1, 1min);
  const size_t node = follower();
  sim.set_threads(node, SimCluster::Threads::kSwamped);
  EXPECT_FALSE(sim.run_until([&] { return members_down() > 0; }, 20s));
  EXPECT_TRUE(sim.run_until([&] { return !sim.listed_up(node); }, 10s));
}

TEST_F(ControllerTest, AHungNodeGoesThoughItAnswersItsHealthChecks) {
  SimCluster& sim = form(6, 2, 1, 1min);
  const size_t node = follower();
  sim.set_threads(node, SimCluster::Threads::kHung);
  EXPECT_TRUE(sim.run_until([&] { return !sim.listed_up(node); }, 4s));
  EXPECT_EQ(members_down(), 1);
}

TEST_F(ControllerTest, OfManyNodesThatSeemHungAtOnceOnlyAFewGoAtFirst) {
  SimCluster& sim = form(kStormNodes, 2, 1, 1min, kStormRacks);
  // The editor is not among them, since the next one would time the complaints anew.
  for (size_t nth = 1; nth < kStormNodes; nth += 3)
    sim.set_threads(follower(nth), SimCluster::Threads::kHung);
  EXPECT_FALSE(sim.run_until([&] { return members_down() > 0; }, 5s));
  EXPECT_FALSE(sim.run_until([&] { return members_down() > 1; }, 10s));
  EXPECT_TRUE(sim.run_until([&] { return members_down() > 3; }, 15s));
}

TEST_F(ControllerTest, ASilentMachineIsReplacedInTimeThoughManyHaveJustBeenLate) {
  SimCluster& sim = form(kStormNodes, 2, 1, 1min, kStormRacks);
  for (size_t node = 0; node < kStormNodes; node += 2) sim.pause(node, 400ms);
  sim.run_for(1s);
  const size_t node = follower();
  isolate(node);
  EXPECT_TRUE(sim.run_until([&] { return !sim.listed_up(node) && sim.writable(); }, 2s));
}

TEST_F(ControllerTest, ANodeThatHearsNobodyPingsOnlyAFew) {
  SimCluster& sim = form(kStormNodes);
  const size_t node = follower();
  isolate(node);
  sim.run_for(8s);
  EXPECT_EQ(sim.status(node).silent.size(), 5);
}

// The editor is held up like the rest, so this takes longer than in a calm cluster.
TEST_F(ControllerTest, ALostRackIsNotWaitedForWhileAllAreLate) {
  SimCluster& sim = form(kStormNodes, 2, 1, 1min, kStormRacks);
  Storm storm(sim, 400ms);
  storm.run_for(4s);
  for (size_t node = 1; node < kStormNodes; node += kStormRacks) storm.lose(node);
  EXPECT_TRUE(storm.run_until([&] { return members_down() == kStormNodes / kStormRacks; }, 7s));
}

TEST_F(ControllerTest, ALostMachineIsReplacedThoughAllStayLateAndSoonOnceTheyAreNot) {
  SimCluster& sim = form(kStormNodes, 2, 1, 1min, kStormRacks);
  Storm storm(sim, 400ms);
  storm.run_for(4s);
  storm.lose(0);
  EXPECT_TRUE(storm.run_until([&] { return !sim.listed_up(0); }, 7s));
  storm.calm_down();
  isolate(1);
  EXPECT_TRUE(sim.run_until([&] { return !sim.listed_up(1); }, 3s));
}

}  // namespace
}  // namespace leasehold::control
