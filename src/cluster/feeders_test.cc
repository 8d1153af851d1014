#include "cluster/feeders.h"

#include <gtest/gtest.h>

#include <map>
#include <set>

namespace leasehold::cluster {
namespace {

class FeedersTest : public testing::Test {
 protected:
  // A request's id is the node that asked.
  struct Answers final : Outlet {
    void reply(uint32_t id, wire::Response response) override {
      if (response.status != Status::kOk) return void(sent_away.insert(id));
      wire::Feeder feeder;
      EXPECT_TRUE(wire::decode(response.body.value_or(""), feeder));
      feeders[id] = feeder.node;
    }
    bool closed() const override { return false; }

    std::map<NodeId, NodeId> feeders;
    std::set<NodeId> sent_away;
  };
  using Feeds = std::map<NodeId, NodeId>;

  void ask(NodeId node, NodeId failed = 0) {
    feeders_.ask({piece_, node, failed}, {answers_, static_cast<uint32_t>(node)}, now_);
  }
  void end(NodeId node, bool can_feed = true) { feeders_.end_feed({piece_, node, can_feed}, now_); }
  Feeds take() { return std::exchange(answers_->feeders, {}); }
  void pass(Duration time) { feeders_.expire(now_ += time); }

  Feeders feeders_;
  wire::PieceId piece_{.version = 1};
  std::shared_ptr<Answers> answers_ = std::make_shared<Answers>();
  Time now_{1s};
};

TEST_F(FeedersTest, TheHoldersTripleAndEachFeedsTwoAtATime) {
  for (NodeId node = 1; node < 81; ++node) ask(node);
  std::set<NodeId> holders{0};
  for (size_t round = 0; round < 4; ++round) {
    const Feeds feeds = take();
    std::multiset<NodeId> busy;
    for (const auto& [node, feeder] : feeds) busy.insert(feeder);
    ASSERT_EQ(feeds.size(), 2 * holders.size());
    for (const NodeId holder : holders) ASSERT_EQ(busy.count(holder), 2U);
    for (const auto& [node, feeder] : feeds) {
      holders.insert(node);
      end(node);
    }
  }
  EXPECT_EQ(holders.size(), 81U);
}

TEST_F(FeedersTest, ANodeThatCannotFeedOrHasFailedToIsNotChosen) {
  ask(1);
  end(1, false);
  ask(2);
  end(2);
  ask(3);
  EXPECT_EQ(take(), (Feeds{{1, 0}, {2, 0}, {3, 2}}));
  ask(3, 2);
  ask(4);
  ask(5);
  EXPECT_EQ(take(), (Feeds{{3, 0}, {4, 0}}));
}

TEST_F(FeedersTest, ANodeThatNeverFinishesHoldsOthersUpOnlyBriefly) {
  for (NodeId node = 1; node <= 7; ++node) ask(node);
  EXPECT_EQ(take().size(), 2U);
  pass(500ms);
  EXPECT_EQ(take().size(), 2U);
  pass(500ms);
  EXPECT_EQ(take().size(), 2U);
  EXPECT_EQ(answers_->sent_away.size(), 1U);
}

TEST_F(FeedersTest, HoldersAreOfOnePieceAndAreForgotten) {
  ask(1);
  end(1);
  ++piece_.version;
  ask(2);
  --piece_.version;
  pass(10s);
  ask(3);
  EXPECT_EQ(take(), (Feeds{{1, 0}, {2, 0}, {3, 0}}));
}

}  // namespace
}  // namespace leasehold::cluster
