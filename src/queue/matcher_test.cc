// The order in which a large cluster's items are taken, with notices that arrive at once.
#include "queue/matcher.h"

#include <gtest/gtest.h>

#include <random>

#include "cluster/test_outlet.h"

namespace leasehold::queue {
namespace {

using Via = wire::Take::Via;

class SixtyNodes : public testing::TestWithParam<uint64_t> {
 protected:
  static constexpr size_t kNodes = 60;
  static constexpr uint32_t kBatch = 4;

  struct Node {
    Matcher matcher;
    std::deque<Time> items;
  };

  SixtyNodes() {
    for (NodeId id = 0; id < kNodes; ++id) {
      std::vector<Member> peers;
      for (NodeId peer = 0; peer < kNodes; ++peer) {
        if (peer != id) peers.push_back({.id = peer});
      }
      nodes_[id].matcher.set_peers(peers);
    }
  }

  Supply supply(NodeId id) const {
    const std::deque<Time>& items = nodes_[id].items;
    return {items.size(), items.empty() ? 0s : now_ - items.front()};
  }

  void send_notices(NodeId from) {
    for (auto& [to, notice] : nodes_[from].matcher.take_notices()) {
      notice.node = from;
      nodes_[to].matcher.hear(notice, now_);
    }
  }

  // Adds the ages of the items that it is given.
  std::vector<wire::Lead> ask(NodeId id, const wire::Take& take, std::vector<Duration>& ages) {
    Node& node = nodes_[id];
    const Matcher::Plan plan = node.matcher.plan(take, supply(id), now_);
    for (uint32_t left = plan.here; left > 0; --left, node.items.pop_front())
      ages.push_back(now_ - node.items.front());
    if (take.via == Via::kLead)
      node.matcher.advertise_to(take.home, plan.here == 0, supply(id), now_);
    send_notices(id);
    return plan.leads;
  }

  void take(NodeId home) {
    std::vector<Duration> ages;
    for (bool led = true; led && ages.empty();) {
      const std::vector<wire::Lead> leads = ask(home, {.home = home, .count = kBatch}, ages);
      for (const wire::Lead& lead : leads) {
        ask(lead.node,
            {.via = Via::kLead, .home = home, .count = lead.count, .least_age = lead.least_age},
            ages);
      }
      led = !leads.empty();
    }
    if (ages.empty()) return;
    ++takes_;
    Duration oldest{0};
    for (NodeId id = 0; id < kNodes; ++id) oldest = std::max(oldest, supply(id).oldest);
    out_of_order_ += oldest > std::ranges::max(ages) * 5 / 4 + 1500ms ? 1 : 0;
  }

  std::array<Node, kNodes> nodes_;
  Time now_{1s};
  size_t takes_ = 0;
  size_t out_of_order_ = 0;
};

INSTANTIATE_TEST_SUITE_P(Seeds, SixtyNodes, testing::Values(1, 2, 3));

// 120 writers put as much as 180 takers take. Each keeps to one node.
TEST_P(SixtyNodes, NoTakePassesOverAMuchOlderItem) {
  std::mt19937_64 random(GetParam());
  std::vector<NodeId> writers(120);
  std::vector<std::pair<NodeId, Time>> takers(180);
  for (NodeId& node : writers) node = random() % kNodes;
  for (auto& [home, due] : takers) {
    home = random() % kNodes;
    due = now_ + random() % 1000 * 1ms;
    take(home);
  }
  for (const Time end = now_ + 20s; now_ < end; now_ += 20ms) {
    for (const NodeId node : writers) {
      if (random() % 100 < 12) nodes_[node].items.push_back(now_);
    }
    for (NodeId id = 0; id < kNodes; ++id) {
      nodes_[id].matcher.tick(supply(id), now_);
      send_notices(id);
    }
    for (auto& [home, due] : takers) {
      if (now_ < due) continue;
      take(home);
      due = now_ + 500ms + random() % 1000 * 1ms;
    }
  }
  EXPECT_GT(takes_, 3000U);
  EXPECT_EQ(out_of_order_, 0U);
}

// One of a thousand nodes, where a taker waits and waits.
class IdleTaker : public testing::Test {
 protected:
  static constexpr NodeId kPeers = 999;

  IdleTaker() {
    std::vector<Member> peers(kPeers);
    for (NodeId id = 0; id < kPeers; ++id) peers[id].id = id;
    matcher_.set_peers(peers);
  }

  // The wants that are sent meanwhile.
  std::vector<Matcher::Addressed> wait(Duration time, uint64_t min_step = 0) {
    for (const Time end = now_ + time; now_ < end; now_ += 100ms) {
      if (matcher_.takers() == 0) {
        const wire::Take take{.count = 1, .min_step = min_step, .wait = 5s};
        matcher_.plan(take, {}, now_);
        matcher_.park(take, {std::make_shared<cluster::Answer>()}, now_);
      }
      matcher_.tick({}, now_ + 50ms);
    }
    return matcher_.take_notices();
  }

  Matcher matcher_;
  Time now_{1s};
};

TEST_F(IdleTaker, CostsAFewNoticesASecondAndYetEachPeerHearsAgain) {
  wait(2min);
  const std::vector<Matcher::Addressed> wants = wait(128s);
  EXPECT_LE(wants.size(), 128U * 32);
  EXPECT_GE(std::ranges::count(wants, NodeId{7}, &Matcher::Addressed::to), 2);
}

TEST_F(IdleTaker, TellsEveryPeerOfANewStepAtOnce) {
  wait(2min);
  const auto has_step = [](const Matcher::Addressed& each) { return each.notice.min_step == 9; };
  EXPECT_GE(std::ranges::count_if(wait(7s, 9), has_step), kPeers);
}

TEST_F(IdleTaker, IsMadeKnownAgainToAPeerWhoseOfferMayHaveBeenLost) {
  wait(2min);
  matcher_.hear({.node = 7, .kind = wire::QueueNotice::Kind::kAdvert}, now_);
  EXPECT_EQ(std::ranges::count(wait(1s), NodeId{7}, &Matcher::Addressed::to), 1);
}

}  // namespace
}  // namespace leasehold::queue
