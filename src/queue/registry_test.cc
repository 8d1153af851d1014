// How partitions pass between nodes, over links that lose or delay what they are given.
#include "queue/registry.h"

#include <gtest/gtest.h>

#include "control/timing.h"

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
      nodes_.emplace_back(clock_);
      start(id - 1, {});
    }
    map_.partitions[0].fallback.margin = 1;
    move_to(0, {0, 1, 2, 3});
    run(100ms, true);
  }

  void start(size_t node, const Item& recorded) {
    std::destroy_at(&nodes_[node]);
    std::construct_at(&nodes_[node], clock_);
    nodes_[node].with("q",
                      [&](Registry::Queue& queue, Time) { queue.backlog.add(kItem, recorded); });
    nodes_[node].attach({flags_[node], unused_}, {{highest_[node], named_[node]}, {unused_, {}}},
                        kLeaseTime, false);
  }
  // Its segment has the item as free.
  void restart(size_t node) {
    start(node, {});
    map_.members[node].incarnation += 10;
    map_.members[node].changed = map_.epoch + 1;
    map_.members[node].up = true;
  }
  void join(uint16_t head, uint16_t joiner, const std::vector<size_t>& told) {
    set_chain({head, joiner}, {});
    map_.partitions[0].chain[1].state = CopyState::kJoining;
    for (const size_t node : told) adopt(node);
  }

  void set_chain(const std::vector<uint16_t>& members, const std::vector<size_t>& told) {
    ++map_.epoch;
    ++map_.partitions[0].term;
    map_.partitions[0].chain.clear();
    for (const uint16_t member : members)
      map_.partitions[0].chain.push_back({member, CopyState::kInSync});
    for (const size_t node : told) adopt(node);
  }
  void move_to(uint16_t head, const std::vector<size_t>& told) { set_chain({head}, told); }
  void end_merge() {
    ++map_.epoch;
    map_.partitions[0].fallback.merging = 0;
    map_.partitions[0].dormant.clear();
    adopt(0);
  }
  // The head hears nothing of it.
  void fail_over(uint16_t head, const std::vector<uint16_t>& chain) {
    run(40ms, true);
    map_.members[head].up = false;
    std::vector<size_t> told{0, 1, 2, 3};
    std::erase_if(told, [&](size_t node) { return !map_.members[node].up; });
    set_chain(chain, told);
    run(100ms, true);
  }
  void hold(size_t node, Duration time, wire::Return why = wire::Return::kFailed) {
    ASSERT_TRUE(nodes_[node].hold({"q", {{kItem, claim_, time, 1, why}}}, kLeaseTime));
  }
  void adopt(size_t node) {
    nodes_[node].adopt(map_, map_.members[node], kLeaseTime);
    send_briefings(nodes_[node]);
  }
  void send_briefings(Registry& node) const {
    node.send_briefings([&](const wire::Briefed&) { return is_removing_; });
  }

  // Nothing that the `silent` one sends arrives.
  void run(Duration time, bool linked, std::optional<size_t> silent = {}) {
    for (const Time end = clock_.now() + time; clock_.now() < end; clock_.advance(20ms)) {
      for (Registry& node : nodes_) {
        node.tick();
        send_briefings(node);
        const Registry::Due due = node.take_due().value_or(Registry::Due{});
        for (const Handout& handout : due.handouts) handed_ = handout.delivery.items.size();
        for (const Message& message : due.messages) {
          if (linked && !(silent && &node == &nodes_[*silent])) deliver(node, message);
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

  bool is_seen(size_t node, ItemId id = kItem) {
    bool seen = false;
    nodes_[node].with("q",
                      [&](Registry::Queue& queue, Time) { seen = queue.backlog.find(id)->seen; });
    return seen;
  }

  void send(size_t node) {
    handed_.reset();
    nodes_[node].send({"q", claim_, {.items = {{.partition = kItem.partition}}}});
  }

  ManualClock clock_;
  bool is_removing_ = false;  // Each head has a remove of an earlier term in flight.
  PartitionMap map_;
  std::deque<Registry> nodes_;
  std::array<std::array<std::atomic<uint8_t>, kPartitions>, 4> flags_{};
  std::array<std::array<std::atomic<uint8_t>, kPartitions>, 4> highest_{};
  std::array<std::array<std::atomic<uint64_t>, 8>, 4> named_{};
  std::array<std::atomic<uint8_t>, kPartitions> unused_{};  // These maps have no single partitions.
  uint64_t claim_ = 0;
  std::optional<size_t> handed_;  // The items in the last reply to a take.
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

TEST_F(Handovers, AMovedItemIsRedeliveredOnlyIfACallerHasHadIt) {
  const auto is_seen_after_a_move_to = [&](uint16_t node) {
    set_chain({map_.partitions[0].chain[0].member, node}, {0, 1, 2, 3});
    move_to(node, {0, 1, 2, 3});
    run(100ms, true);
    return is_seen(node);
  };
  EXPECT_FALSE(is_seen_after_a_move_to(1));
  EXPECT_FALSE(is_seen_after_a_move_to(2));
  ASSERT_TRUE(take(2));
  hold(2, 0s, wire::Return::kDeclined);
  EXPECT_TRUE(is_seen_after_a_move_to(1));
  EXPECT_TRUE(is_seen_after_a_move_to(3));
}

TEST_F(Handovers, APutThatLaterOnesHavePassedIsNotTakenForConfirmed) {
  constexpr ItemId kOnItsWay{0, 2};
  constexpr ItemId kLater{0, 3};
  nodes_[0].with("q", [&](Registry::Queue& queue, Time) {
    queue.backlog.add(kLater, {});
    for (const ItemId id : {kItem, kLater}) queue.backlog.confirm(id);
  });
  nodes_[1].with("q", [&](Registry::Queue& queue, Time) {
    for (const ItemId id : {kOnItsWay, kLater}) queue.backlog.add(id, {});
  });
  nodes_[0].note_settled(SettledVersions(std::vector(kPartitions, kOnItsWay.version)));
  move_to(1, {0, 1, 2, 3});
  run(100ms, true);
  nodes_[1].with("q", [&](Registry::Queue& queue, Time) {
    EXPECT_TRUE(queue.backlog.find(kItem)->confirmed);
    EXPECT_FALSE(queue.backlog.find(kOnItsWay)->confirmed);
  });
}

TEST_F(Handovers, AFailoverSaysRedeliveredOnlyIfTheCopyMayHaveMissedADelivery) {
  set_chain({0, 1}, {0, 1, 2, 3});
  run(100ms, true);
  fail_over(0, {1});
  EXPECT_FALSE(is_seen(1));
  fail_over(1, {2});
  run(kLeaseTime + 1s, true);
  EXPECT_TRUE(is_seen(2));
}

TEST_F(Handovers, AHeadThatWasNeverBriefedAnswersForItsOwnItems) {
  join(0, 1, {1, 2, 3});
  fail_over(0, {1});
  const ItemId fresh{0, first_version(map_.partitions[0].term)};
  for (const size_t node : {1, 2, 3}) {
    nodes_[node].with("q", [&](Registry::Queue& queue, Time) {
      queue.backlog.add(fresh, {.custody = node == 1 ? Custody::kOpen : Custody::kCopy});
    });
  }
  for (const uint16_t head : {2, 3}) {
    move_to(head, {1, 2, 3});
    run(100ms, true);
  }
  run(2 * kLeaseTime, true);
  EXPECT_TRUE(is_seen(3));
  EXPECT_FALSE(is_seen(3, fresh));
}

TEST_F(Handovers, ALeaseHoldsThroughAHeadThatNeverHeardOfIt) {
  ASSERT_TRUE(take(0));
  move_to(1, {0, 1, 2});
  run(100ms, false);
  move_to(2, {0, 1, 2});
  // For all that node 1 knew, node 0 was still renewing it under the old map.
  run(kLeaseTime + control::kSponsoredTime, true);
  EXPECT_FALSE(take(2));
  run(600ms, true);
  EXPECT_TRUE(take(2));
}

TEST_F(Handovers, ALeaseHoldsThroughATimeWithNoHead) {
  ASSERT_TRUE(take(0));
  move_to(0, {});
  map_.partitions[0].dormant = {std::exchange(map_.partitions[0].chain, {})};
  for (const size_t node : {0, 1, 2}) adopt(node);
  set_chain({1, 2}, {0, 1, 2});
  run(20s, true);
  EXPECT_FALSE(take(1));
  run(11s, true);
  EXPECT_TRUE(take(1));
}

TEST_F(Handovers, AHeadThatHasSkippedAMapDoesNotWaitInVainForANewCopy) {
  set_chain({0, 1}, {0, 1, 2, 3});
  run(100ms, true);
  map_.members[0].up = false;
  set_chain({0, 1}, {1, 2});
  move_to(1, {2});
  ++map_.epoch;
  ++map_.partitions[0].term;
  map_.partitions[0].chain.push_back({2, CopyState::kJoining});
  adopt(1);
  adopt(2);
  run(100ms, true);
  EXPECT_TRUE(take(1));
}

TEST_F(Handovers, ANodeThatNeverHeldThePartitionWritesToNoHead) {
  move_to(1, {0, 1, 2, 3});
  for (const size_t bystander : {2, 3})
    EXPECT_TRUE(nodes_[bystander].take_due().value_or(Registry::Due{}).messages.empty());
  run(100ms, true);
  EXPECT_TRUE(take(1));
}

TEST_F(Handovers, AHeadDoesNotWaitInVainForAJoinerThatNeverKnewItWasOne) {
  set_chain({0, 1}, {0, 1, 2, 3});
  run(100ms, true);
  move_to(2, {});
  join(1, 3, {1});
  move_to(1, {0, 2, 3});
  run(100ms, true);
  EXPECT_TRUE(take(1));
}

TEST_F(Handovers, TheLongerLeasesOfANodeThatWasNeverHeardFromAreWaitedOut) {
  map_.members[0].lease_time = 2 * kLeaseTime;
  move_to(0, {0, 1, 2, 3});
  map_.members[0].lease_time = kLeaseTime;  // It has restarted meanwhile.
  fail_over(0, {3});
  run(2 * kLeaseTime - 1s, true);
  EXPECT_FALSE(take(3));
  run(10s, true);
  EXPECT_TRUE(take(3));
}

TEST_F(Handovers, AHeadThatHasSkippedAMapAwaitsTheHeadInBetween) {
  move_to(1, {0, 1});
  run(100ms, true);
  ASSERT_TRUE(take(1));
  set_chain({2, 1, 0}, {0, 2, 3});
  run(5s, true);
  EXPECT_FALSE(take(2));
}

TEST_F(Handovers, AHeadThatHasSkippedAMapDoesNotWaitInVainForAHeadThatHasLeft) {
  set_chain({0, 2}, {0, 1, 2, 3});
  run(100ms, true);
  set_chain({1, 2}, {0, 1});
  run(100ms, true);
  set_chain({2, 1}, {0, 1, 2, 3});
  run(100ms, true);
  EXPECT_TRUE(take(2));
}

TEST_F(Handovers, ALeaseHoldsWhenItsHeadIsMarkedDown) {
  set_chain({0, 1}, {0, 1, 2, 3});
  ASSERT_TRUE(take(0));
  run(20s, true);
  hold(0, kLeaseTime);
  fail_over(0, {1});
  run(29s, true);
  EXPECT_FALSE(take(1));
  run(2s, true);
  EXPECT_TRUE(take(1));
}

TEST_F(Handovers, ATakerHearsOfItsLeaseOnlyAfterTheCopy) {
  set_chain({0, 1}, {0, 1, 2, 3});
  ASSERT_TRUE(take(0));
  send(0);
  run(100ms, false);
  EXPECT_EQ(handed_, std::nullopt);
  run(200ms, true);
  EXPECT_EQ(handed_, 1U);
}

TEST_F(Handovers, NothingIsGivenOutWhileTheCopyIsOutOfReach) {
  set_chain({0, 1}, {0, 1, 2, 3});
  ASSERT_TRUE(take(0));
  send(0);
  run(2s, false);
  EXPECT_EQ(handed_, 0U);
  EXPECT_FALSE(take(0));
  EXPECT_EQ(nodes_[0].awaited(), (std::vector<std::pair<NodeId, Duration>>{{2, 2s}}));
  run(1s, true);
  EXPECT_TRUE(nodes_[0].awaited().empty());
  EXPECT_TRUE(take(0));
}

TEST_F(Handovers, NothingIsGivenOutWhileACopyThatIsDownIsInTheChain) {
  set_chain({0, 1}, {0, 1, 2, 3});
  ASSERT_TRUE(take(0));
  send(0);
  map_.members[1].up = false;
  adopt(0);
  run(20ms, false);
  EXPECT_EQ(handed_, 0U);
  EXPECT_FALSE(take(0));
  move_to(0, {0});
  EXPECT_TRUE(take(0));
}

TEST_F(Handovers, ALeaseHoldsWhoseRenewalsTheCopyNeverHeardOf) {
  set_chain({0, 1}, {0, 1, 2, 3});
  ASSERT_TRUE(take(0));
  run(100ms, true);
  run(25s, false);
  hold(0, kLeaseTime);
  map_.members[0].up = false;
  set_chain({1}, {1, 2, 3});
  run(29s, true, 0);
  EXPECT_FALSE(take(1));
  run(2s, true, 0);
  EXPECT_TRUE(take(1));
}

TEST_F(Handovers, ACopyThatWasNeverBriefedWaitsOutTheLeasesThoughItRestarts) {
  ASSERT_TRUE(take(0));
  join(0, 1, {0, 1, 2, 3});
  set_chain({0, 1}, {1});
  map_.members[0].up = false;
  restart(1);
  set_chain({1}, {1, 2, 3});
  run(29s, true, 0);
  EXPECT_FALSE(take(1));
  run(2s, true, 0);
  EXPECT_TRUE(take(1));
}

TEST_F(Handovers, ACopyThatWasBriefedWaitsForNothingThoughItRestarts) {
  join(0, 1, {0, 1, 2, 3});
  set_chain({0, 1}, {0, 1, 2, 3});
  run(100ms, true);
  restart(1);
  fail_over(0, {1});
  EXPECT_TRUE(take(1));
}

TEST_F(Handovers, ANewCopyIsNotBriefedWhileAnItemThatItNeverHeardOfIsBeingRemoved) {
  ASSERT_TRUE(take(0));
  nodes_[0].with("q", [](QueueState& queue, Time) { queue.backlog.remove(kItem, false); });
  is_removing_ = true;
  join(0, 1, {0, 1, 2, 3});
  set_chain({0, 1}, {0, 1, 2, 3});
  fail_over(0, {1});
  run(31s, true);
  nodes_[1].with("q",
                 [](QueueState& queue, Time) { EXPECT_TRUE(queue.backlog.find(kItem)->seen); });
}

// It sees no map from when it is dropped until it is all that is left.
TEST_F(Handovers, AnOldCopyThatStandsInForALostHeadWaitsOutTheLeases) {
  for (const bool was_head : {false, true}) {
    map_.members[0].up = true;
    map_.partitions[0].fallback.margin = 1;
    was_head ? set_chain({1, 0}, {0, 1, 2, 3}) : set_chain({0, 1}, {0, 1, 2, 3});
    run(1min, true);
    map_.members[1].up = false;
    move_to(0, {0, 2, 3});
    run(1min, true, 1);
    ASSERT_TRUE(take(0));
    map_.members[1].up = true;
    map_.members[1].changed = map_.epoch + 1;
    map_.partitions[0].fallback.margin = 0;
    fail_over(0, {1});
    EXPECT_FALSE(take(1));
    run(31s, true);
    EXPECT_TRUE(take(1));
  }
}

TEST_F(Handovers, AHeadThatWaitsLeasesOutTakesTheRenewalOfOneThatItNeverKnew) {
  join(0, 1, {0, 1, 2, 3});
  ASSERT_TRUE(take(0));
  run(100ms, true);
  set_chain({0, 1}, {1});
  map_.members[0].up = false;
  set_chain({1}, {1, 2, 3});
  run(10s, true, 0);
  ++claim_;
  hold(1, kLeaseTime);
  run(29s, true, 0);
  EXPECT_FALSE(take(1));
}

TEST_F(Handovers, ALeaseHoldsThatIsRenewedBeforeASlowMergeBringsItsItem) {
  nodes_[1].with("q", [](Registry::Queue& queue, Time) { queue.backlog.remove(kItem); });
  ASSERT_TRUE(take(0));
  map_.partitions[0].dormant = {map_.partitions[0].chain};
  map_.members[0].up = false;
  move_to(1, {1, 2, 3});
  for (int renewal = 0; renewal < 5; ++renewal) {
    run(10s, true);
    hold(1, kLeaseTime);
  }
  run(1s, true);
  store::Slot slot{};
  nodes_[1].add({.queue = "q"}, kItem, {0, &slot, nullptr, nullptr}, clock_.now());
  map_.partitions[0].dormant.clear();
  move_to(1, {1, 2, 3});
  run(28s, true);
  EXPECT_FALSE(take(1));
  run(2s, true);
  EXPECT_TRUE(take(1));
}

TEST_F(Handovers, TheLetterOfAHeadThatWakesLateDoesNotUndoALaterLease) {
  set_chain({0, 1, 2}, {0, 1, 2, 3});
  run(100ms, true);
  ASSERT_TRUE(take(0));
  hold(0, 0s);
  map_.members[0].up = false;
  set_chain({1, 2}, {1, 2, 3});
  run(100ms, true, 0);
  ASSERT_TRUE(take(1));
  run(2s, true);
  fail_over(1, {2});
  EXPECT_FALSE(take(2));
}

TEST_F(Handovers, ADeposedHeadGivesOutNoLeaseThatItsSuccessorIgnores) {
  set_chain({0, 1}, {0, 1, 2, 3});
  run(100ms, true);
  fail_over(0, {1, 2});
  ASSERT_TRUE(take(1));
  run(100ms, true);
  ASSERT_TRUE(take(0));
  send(0);
  run(100ms, true);
  EXPECT_EQ(handed_, 0);
}

TEST_F(Handovers, ALostLetterHoldsUpNoLeaseForAsLongAsATakeWaits) {
  set_chain({0, 1}, {0, 1, 2, 3});
  ASSERT_TRUE(take(0));
  run(20ms, false);
  run(100ms, true);
  fail_over(0, {1});
  EXPECT_FALSE(take(1));
}

TEST_F(Handovers, ALeaseHoldsOnACopyThatJoinedAfterItBegan) {
  set_chain({0, 1}, {0, 1, 2, 3});
  ASSERT_TRUE(take(0));
  fail_over(0, {1, 2});
  fail_over(1, {2});
  EXPECT_FALSE(take(2));
}

TEST_F(Handovers, ALeaseHoldsOnAHeadThatHasBecomeTheCopy) {
  ASSERT_TRUE(take(0));
  set_chain({1, 0}, {1, 2, 3, 0});
  run(100ms, true);
  fail_over(1, {0});
  EXPECT_FALSE(take(0));
}

TEST_F(Handovers, ALeaseHoldsOnAHeadWhoseSuccessorFailsAtOnce) {
  set_chain({0, 1}, {0, 1, 2, 3});
  ASSERT_TRUE(take(0));
  set_chain({1, 0}, {0, 2, 3});
  fail_over(1, {0});
  run(29s, true);
  EXPECT_FALSE(take(0));
  run(2s, true);
  EXPECT_TRUE(take(0));
}

TEST_F(Handovers, AHeadThatHasBecomeTheCopyHearsHowItsLeaseEnded) {
  set_chain({0, 1}, {0, 1, 2, 3});
  ASSERT_TRUE(take(0));
  set_chain({1, 0}, {0, 1, 2, 3});
  run(100ms, true);
  hold(1, 0s, wire::Return::kUnread);
  fail_over(1, {0});
  ASSERT_TRUE(take(0));
  nodes_[0].with("q", [](Registry::Queue& queue, Time) {
    EXPECT_EQ(queue.backlog.find(kItem)->deliveries, 1);
  });
}

TEST_F(Handovers, AnItemThatWasHandedBackUnreadIsFreeAndUncountedAfterAFailover) {
  set_chain({0, 1}, {0, 1, 2, 3});
  ASSERT_TRUE(take(0));
  run(40ms, true);
  EXPECT_EQ(nodes_[1].stats().at("q").taken, 0U);
  hold(0, 0s, wire::Return::kUnread);
  fail_over(0, {1});
  ASSERT_TRUE(take(1));
  nodes_[1].with("q", [](Registry::Queue& queue, Time) {
    EXPECT_EQ(queue.backlog.find(kItem)->deliveries, 1);
  });
}

TEST_F(Handovers, ACopyTakesATakersWordThatItHandsBackButNotThatItRenews) {
  set_chain({0, 1}, {0, 1, 2, 3});
  ASSERT_TRUE(take(0));
  run(40ms, true);
  nodes_[1].hold({"q", {{kItem, claim_, 0s, 1}}}, kLeaseTime);
  nodes_[1].hold({"q", {{kItem, claim_ + 100, kLeaseTime, 1}}}, kLeaseTime);
  fail_over(0, {1});
  EXPECT_TRUE(take(1));
}

TEST_F(Handovers, ACopyEndsALeaseThatWasAbandonedBeforeItHeardOfIt) {
  set_chain({0, 1}, {0, 1, 2, 3});
  ASSERT_TRUE(take(0));
  nodes_[1].hold({"q", {}, {claim_}}, kLeaseTime);
  fail_over(0, {1});
  EXPECT_TRUE(take(1));
}

// Each thread has its own links, so a letter that is sent again can overtake its first sending.
TEST_F(Handovers, ALetterThatComesLateDoesNotUndoTheNext) {
  set_chain({0, 1}, {0, 1, 2, 3});
  ASSERT_TRUE(take(0));
  run(100ms, true);
  hold(0, 0s);
  const std::vector<Message> late = nodes_[0].take_due().value_or(Registry::Due{}).messages;
  ASSERT_FALSE(late.empty());
  ASSERT_TRUE(take(0));
  run(200ms, true);
  for (const Message& message : late) deliver(nodes_[0], message);
  fail_over(0, {1});
  EXPECT_FALSE(take(1));
}

TEST_F(Handovers, AnOldHeadSendsOnATakerThatAbandonsALeaseWhichItHasPassedOn) {
  ASSERT_TRUE(take(0));
  set_chain({1, 0}, {0, 1, 2, 3});
  run(100ms, true);
  EXPECT_FALSE(nodes_[0].hold({"q", {}, {claim_}}, kLeaseTime));
  EXPECT_TRUE(nodes_[1].hold({"q", {}, {claim_}}, kLeaseTime));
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

TEST_F(Handovers, ANodeThatHasYetToJoinDoesNotShowThatTheOldHeadHasStopped) {
  map_.members[0].up = false;
  map_.members.push_back({.id = 98});
  move_to(1, {1});
  for (const NodeId newcomer : {98, 99})
    nodes_[1].inherit({.node = newcomer, .incarnation = newcomer, .epoch = map_.epoch});
  run(2 * kLeaseTime, true);
  EXPECT_FALSE(take(1));
  adopt(2);
  run(60ms, true);
  EXPECT_TRUE(take(1));
}

// Node 0 is cut off, and is an old copy. Node 1 heads the partition, and node 2 is joining it.
class Merges : public Handovers {
 protected:
  Merges() {
    set_chain({0, 1}, {0, 1, 2, 3});
    map_.partitions[0].fallback.old_copies = {{0, 1}};
    fail_over(0, {1});
  }

  void add_joiner(bool filled) {
    if (!filled) nodes_[2].remove({"q"}, kItem, false);
    join(1, 2, {1, 2, 3});
    run(100ms, true);
  }
  void deliver_once(wire::Return why = wire::Return::kFailed) {
    ASSERT_TRUE(take(1));
    hold(1, 0s, why);
    run(100ms, true);
  }
  void lose_the_head(uint16_t next) {
    map_.members[0].up = true;
    map_.members[0].changed = map_.epoch + 1;
    map_.partitions[0].fallback.margin = 0;
    map_.partitions[0].dormant = {{{2, CopyState::kInSync}}};
    fail_over(1, {next});
  }
  uint16_t count_on(size_t node) {
    uint16_t count = 0;
    nodes_[node].with(
        "q", [&](Registry::Queue& queue, Time) { count = queue.backlog.find(kItem)->deliveries; });
    return count;
  }
};

TEST_F(Merges, TheOldCopyLearnsOfTheDeliveriesThatItMissed) {
  add_joiner(true);
  deliver_once();
  lose_the_head(0);
  EXPECT_EQ(count_on(0), 1);
}

TEST_F(Merges, AJoinerKeepsTheCountOfAnItemThatItLacks) {
  add_joiner(false);
  deliver_once();
  deliver_once();
  deliver_once(wire::Return::kDeclined);
  lose_the_head(0);
  EXPECT_EQ(count_on(0), 2);
}

TEST_F(Merges, AJoinerForgetsSuchCountsOnceThePartitionIsWhole) {
  add_joiner(false);
  deliver_once();
  map_.partitions[0].fallback.old_copies.clear();
  set_chain({1, 2}, {1, 2, 3});
  run(100ms, true);
  lose_the_head(0);
  EXPECT_EQ(count_on(0), 0);
}

TEST_F(Merges, ATakerHearsOfItsLeaseOnlyAfterTheJoiner) {
  add_joiner(false);
  ASSERT_TRUE(take(1));
  send(1);
  run(100ms, false);
  EXPECT_EQ(handed_, std::nullopt);
  run(500ms, true);
  EXPECT_EQ(handed_, 1);
}

TEST_F(Merges, ACountOutlastsTheProcessOfAJoinerThatLacksTheItem) {
  add_joiner(false);
  deliver_once();
  deliver_once();
  restart(2);
  nodes_[2].remove({"q"}, kItem, false);
  lose_the_head(0);
  EXPECT_EQ(count_on(0), 2);
}

TEST_F(Merges, TheHeadWaitsForTheCountsOfAHolderThatIsCutOff) {
  add_joiner(false);
  deliver_once();
  map_.members[1].up = false;
  map_.members[0].up = true;
  map_.members[0].changed = map_.epoch + 1;
  map_.partitions[0].fallback.merging = map_.partitions[0].term + 1;
  map_.partitions[0].dormant = {{{2, CopyState::kInSync}}};
  set_chain({0, 3}, {0, 2, 3});
  const auto closed = [&] {
    bool is = false;
    nodes_[0].with("q",
                   [&](Registry::Queue& queue, Time) { is = queue.backlog.find(kItem)->closed(); });
    return is;
  };
  run(3 * kLeaseTime, true, 2);
  EXPECT_TRUE(closed());
  EXPECT_FALSE(take(0));
  run(1s, true);
  EXPECT_FALSE(closed());
  EXPECT_EQ(count_on(0), 1);
  end_merge();
  EXPECT_TRUE(take(0));
}

TEST_F(Handovers, AnItemIsNotReadyWhileAMergeHidesIt) {
  map_.partitions[0].fallback.merging = map_.partitions[0].term + 1;
  map_.partitions[0].dormant = {{{2, CopyState::kInSync}}};
  set_chain({0, 3}, {0, 1, 2, 3});
  run(3 * kLeaseTime, true);
  EXPECT_EQ(nodes_[0].stats()["q"].ready, 0);
  end_merge();
  EXPECT_TRUE(take(0));
}

TEST_F(Merges, TheLastMachineGivesOutNothing) {
  map_.members[2].up = map_.members[3].up = false;
  set_chain({1}, {1});
  EXPECT_FALSE(take(1));
}

TEST_F(Merges, NothingIsGivenOutUntilAJoinerCanCountIt) {
  EXPECT_FALSE(take(1));
  add_joiner(false);
  EXPECT_TRUE(take(1));
}

// Nodes 0 and 1 also have many more items of that partition.
class LongQueue : public Handovers {
 protected:
  static constexpr size_t kItems = 5 * kSlice;
  static constexpr ItemId kLast{0, kItems};

  LongQueue() {
    set_chain({0, 1}, {0, 1, 2, 3});
    run(100ms, true);
    for (const size_t node : {0, 1}) {
      const Item item{.custody = node == 0 ? Custody::kOpen : Custody::kCopy, .confirmed = true};
      nodes_[node].with("q", [&](Registry::Queue& queue, Time) {
        for (Version version = 2; version <= kItems; ++version)
          queue.backlog.add({0, version}, item);
      });
    }
  }

  // As its lines have them, without making any item catch up.
  uint64_t listed(size_t node) {
    const QueueStats stats = nodes_[node].stats()["q"];
    return stats.ready + stats.taken;
  }

  const Time began_ = clock_.now();
};

TEST_F(LongQueue, ANewHeadGoesThroughItInSlicesAndGivesNoCountMeanwhile) {
  map_.members[0].up = false;
  set_chain({1}, {1, 2, 3});
  EXPECT_LE(listed(1), 2 * kSlice);
  EXPECT_EQ(nodes_[1].inspect({.queue = "q"}).error().code, Errc::kUnavailable);
  for (uint64_t before = 0; (before = listed(1)) < kItems;) {
    nodes_[1].tick();
    ASSERT_GT(listed(1), before);
    ASSERT_LE(listed(1), before + 2 * kSlice);
  }
  run(1s, true);
  EXPECT_EQ(nodes_[1].inspect({.queue = "q"})->stats.ready, kItems);
}

TEST_F(LongQueue, AHeadThatHandsItOverPassesOnEveryCountBeforeItsWord) {
  nodes_[0].with("q",
                 [&](Registry::Queue& queue, Time) { queue.backlog.find(kLast)->deliveries = 3; });
  set_chain({1, 0}, {0, 1, 2, 3});
  EXPECT_GE(listed(0), kItems - 2 * kSlice);
  EXPECT_FALSE(take(0));
  for (Item last; last.custody != Custody::kOpen; run(20ms, true)) {
    nodes_[1].with("q", [&](Registry::Queue& queue, Time) { last = *queue.backlog.find(kLast); });
    if (last.custody == Custody::kOpen) EXPECT_EQ(last.deliveries, 3);
    ASSERT_LT(clock_.now(), began_ + 5s);
  }
}

TEST_F(LongQueue, TheFirstTakeByStepHasItSortedInSlices) {
  const wire::Inspect by_step{.queue = "q", .ready_steps = 1};
  EXPECT_EQ(nodes_[0].inspect(by_step).error().code, Errc::kUnavailable);
  run(1s, true);
  EXPECT_EQ(nodes_[0].inspect(by_step)->ready_steps.size(), 1);
}

}  // namespace
}  // namespace leasehold::queue
