// How partitions pass between nodes, over links that lose or delay what they are given.
#include "queue/registry.h"

#include <gtest/gtest.h>

namespace leasehold::queue {
namespace {

constexpr Duration kLeaseTime = 30s;
constexpr ItemId kItem{0, 1};

// Four nodes. Each has a copy of one item, whose head is at first node 0.
class Handovers : public testing::Test {
 protected:
  Handovers() {
    map_.copies = 2;
    map_.partitions.resize(kPartitions);
    for (NodeId id = 1; id <= 4; ++id) {
      map_.members.push_back({.id = id, .incarnation = id, .up = true});
      nodes_.emplace_back(clock_).with(
          "q", [](Registry::Queue& queue, Time) { queue.backlog.add(kItem, {}); });
    }
    move_to(0, {0, 1, 2, 3});
    run(100ms, true);
  }

  void move_to(uint16_t head, const std::vector<size_t>& told) {
    ++map_.epoch;
    ++map_.partitions[0].term;
    map_.partitions[0].chain = {{head, CopyState::kInSync}};
    for (const size_t node : told) adopt(node);
  }
  void adopt(size_t node) { nodes_[node].adopt(map_, map_.members[node], kLeaseTime); }

  void run(Duration time, bool linked) {
    for (const Time end = clock_.now() + time; clock_.now() < end; clock_.advance(20ms)) {
      for (Registry& node : nodes_) {
        node.tick();
        for (const Message& message : node.take_due().value_or(Registry::Due{}).messages) {
          if (linked) deliver(node, message);
        }
      }
    }
  }

  void deliver(Registry& from, const Message& message) {
    const std::string_view frame = message.frame;
    wire::Header header;
    wire::Handover handover;
    ASSERT_TRUE(wire::decode(frame.substr(0, sizeof header), header));
    if (header.type != wire::Handover::kType) return;
    ASSERT_TRUE(wire::decode(frame.substr(sizeof header), handover));
    from.on_handover_reply(header.id, nodes_[message.to - 1].inherit(handover));
  }

  bool take(size_t node) {
    bool taken = false;
    nodes_[node].with("q", [&](Registry::Queue& queue, Time now) {
      queue.backlog.pick({.claim = ++claim_, .max_deliveries = 10}, 1, now, kLeaseTime);
      taken = queue.backlog.commit(kItem, claim_, false);
    });
    return taken;
  }

  ManualClock clock_;
  PartitionMap map_;
  std::deque<Registry> nodes_;
  uint64_t claim_ = 0;
};

TEST_F(Handovers, ALeaseHoldsHoweverLongItTakesToPassOn) {
  ASSERT_TRUE(take(0));
  move_to(1, {0, 1, 2});
  run(10s, false);
  EXPECT_FALSE(take(1));
  run(19s, true);
  EXPECT_FALSE(take(1));
  run(2s, true);
  EXPECT_TRUE(take(1));
}

TEST_F(Handovers, AFreeItemWaitsOnlyForTheOldHeadsWord) {
  move_to(1, {1, 2});
  run(5s, true);
  EXPECT_FALSE(take(1));
  adopt(0);
  run(40ms, true);
  EXPECT_TRUE(take(1));
}

TEST_F(Handovers, ALeaseHoldsThroughAHeadThatNeverHeardOfIt) {
  ASSERT_TRUE(take(0));
  move_to(1, {0, 1, 2});
  run(100ms, false);
  move_to(2, {0, 1, 2});
  run(20s, true);
  EXPECT_FALSE(take(2));
  run(11s, true);
  EXPECT_TRUE(take(2));
}

TEST_F(Handovers, ALeaseHoldsThroughATimeWithNoHead) {
  ASSERT_TRUE(take(0));
  move_to(0, {});
  map_.partitions[0].dormant = {std::exchange(map_.partitions[0].chain, {})};
  for (const size_t node : {0, 1, 2}) adopt(node);
  move_to(1, {0, 1, 2});
  run(20s, true);
  EXPECT_FALSE(take(1));
  run(11s, true);
  EXPECT_TRUE(take(1));
}

TEST_F(Handovers, AHeadThatHasSkippedAMapDoesNotWaitInVainForANewCopy) {
  map_.members[0].up = false;
  move_to(0, {1, 2});
  move_to(1, {2});
  ++map_.epoch;
  ++map_.partitions[0].term;
  map_.partitions[0].chain.push_back({2, CopyState::kJoining});
  adopt(1);
  adopt(2);
  run(100ms, true);
  EXPECT_TRUE(take(1));
}

TEST_F(Handovers, ANodeThatAloneHasTheNewMapDeliversNothingThatItTookOver) {
  map_.members[0].up = false;
  move_to(1, {1});
  run(2 * kLeaseTime, true);
  EXPECT_FALSE(take(1));
  adopt(2);
  run(60ms, true);
  EXPECT_TRUE(take(1));
}

}  // namespace
}  // namespace leasehold::queue
