#include "client/core/timeouts.h"

#include <gtest/gtest.h>

#include <deque>

namespace leasehold::client {
namespace {

using rpc::Effect;

struct Asking final : rpc::Flow {
  using Flow::Flow;
  std::optional<bool> advance(Time /*now*/) override { return false; }
  bool finished() const override { return true; }
  bool sending() const override { return false; }
};

class TimeoutsTest : public testing::Test {
 protected:
  static constexpr Duration kTimeout = 200ms;

  TimeoutsTest() {
    for (NodeId id = 1; id <= 8; ++id)
      nodes_.emplace_back("node:1", id, credentials_, Transport::kTcp);
  }

  Asking begin(size_t node, Effect effect = Effect::kNone) {
    Asking flow(nodes_[node]);
    flow.effect = effect;
    flow.allowance = timeouts_.allowance(nodes_[node], effect, now_);
    flow.began_at = flow.moved_at = now_;
    return flow;
  }
  // Says whether the answer came in time.
  bool ask(size_t node, Duration takes, Effect effect = Effect::kNone) {
    Asking flow = begin(node, effect);
    flow.longest_wait = std::min(takes, kTimeout + flow.allowance);
    now_ += flow.longest_wait;
    const bool is_answered = flow.longest_wait == takes;
    is_answered ? timeouts_.note_answer(flow, now_) : timeouts_.note_timeout(flow, now_);
    return is_answered;
  }

  wire::Credentials credentials_;
  std::deque<rpc::Endpoint> nodes_;
  Timeouts timeouts_{10s};
  Time now_ = 1h;
};

TEST_F(TimeoutsTest, AreNotStretchedByADeadNodeOrADeadRack) {
  for (int i = 0; i < 20; ++i) ask(0, kNever);
  for (size_t node = 1; node < 7; ++node) {
    ask(7, 1ms);
    ask(node, kNever);
  }
  for (size_t node = 0; node < nodes_.size(); ++node) EXPECT_EQ(begin(node).allowance, 0s);
}

TEST_F(TimeoutsTest, CountTheFlowsThatMeetOneFaultTogetherOnce) {
  std::vector<Asking> flows;
  flows.reserve(nodes_.size());
  while (flows.size() < nodes_.size()) flows.push_back(begin(flows.size()));
  now_ += kTimeout;
  for (const Asking& flow : flows) timeouts_.note_timeout(flow, now_);
  EXPECT_EQ(timeouts_.allowance(now_), 0s);
}

TEST_F(TimeoutsTest, GrowUntilNodesThatAreAllLateAnswerWithinOneCall) {
  const Time began = now_;
  for (size_t node = 0; !ask(node, 5s); ++node) ASSERT_LT(node, 4);
  EXPECT_LT(now_ - began, 10s);
  EXPECT_TRUE(ask(7, 5s));
  EXPECT_LT(timeouts_.allowance(now_), 7s);
}

TEST_F(TimeoutsTest, LearnLittleFromOneStallAndUnlearnIt) {
  Asking flow = begin(0);
  flow.longest_wait = 9s;
  timeouts_.note_answer(flow, now_);
  EXPECT_LT(begin(0).allowance, 500ms);
  EXPECT_LT(timeouts_.allowance(now_ + 5min), 1ms);
  for (int i = 0; i < 50; ++i) ask(0, 1ms);
  EXPECT_LE(begin(0).allowance, 1ms);
}

TEST_F(TimeoutsTest, DelayNoLookAtTheMapSoonAfterAnOverloadHasEnded) {
  for (size_t node = 0; node < nodes_.size(); ++node) ask(node, 1500ms);
  EXPECT_GT(timeouts_.recent_allowance(now_), 1500ms);
  EXPECT_GT(timeouts_.allowance(now_ + 10s), 1500ms);
  EXPECT_EQ(timeouts_.recent_allowance(now_ + 10s), 0s);
}

TEST_F(TimeoutsTest, OfOneLateNodeOutlastThePromptAnswersOfOthers) {
  EXPECT_TRUE(ask(0, 150ms));
  for (int i = 0; i < 100; ++i) ask(1, 1ms);
  EXPECT_TRUE(ask(0, 400ms));
  for (int i = 0; i < 100; ++i) ask(1, 1ms);
  EXPECT_FALSE(ask(2, 400ms));
}

TEST_F(TimeoutsTest, OfWritesOutlastPromptReads) {
  EXPECT_TRUE(ask(0, 150ms, Effect::kLasting));
  for (int i = 0; i < 100; ++i) ask(0, 1ms);
  EXPECT_EQ(begin(0).allowance, 0s);
  EXPECT_TRUE(ask(0, 400ms, Effect::kLasting));
}

}  // namespace
}  // namespace leasehold::client
