#include "cluster/room_queue.h"

#include <gtest/gtest.h>

#include <latch>
#include <thread>

#include "base/probe.h"
#include "cluster/engine.h"
#include "cluster/test_outlet.h"
#include "store/test_store.h"

namespace leasehold::cluster {
namespace {

// A full store of small objects, all of which can be evicted.
class Rooms : public testing::Test {
 protected:
  static constexpr uint64_t kSmall = 4 * kKiB;
  static constexpr uint64_t kMemory = 1024 * kSmall;
  static constexpr uint64_t kLarge = 32 * kSmall;

  void SetUp() override {
    for (uint64_t i = 0; i < kMemory / kSmall; ++i)
      ASSERT_TRUE(store_.put_size(std::to_string(i), kSmall));
  }

  std::shared_ptr<Answer> reserve(uint64_t id, uint64_t size) {
    auto answer = std::make_shared<Answer>();
    rooms_.reserve(evictor_, {id, size, 1h}, {answer});
    return answer;
  }

  std::function<void()> at_each_eviction_ = [] {};
  store::TestStore store_{
      kMemory, {.before_eviction = [this](std::string_view, Version) { at_each_eviction_(); }}};
  ManualClock clock_;
  RoomQueue rooms_{*store_, clock_, 10s};
  store::Evictor evictor_;
};

TEST_F(Rooms, ARequestThatIsSentAgainTakesRoomOnce) {
  EXPECT_EQ(reserve(1, kLarge)->status, wire::Status::kOk);
  const uint64_t evicted = store_.count(store::kEvictions);
  EXPECT_EQ(reserve(1, kLarge)->status, wire::Status::kOk);
  EXPECT_TRUE(rooms_.take(evictor_, 1, kLarge));
  EXPECT_EQ(store_.count(store::kEvictions), evicted);
  EXPECT_EQ(store_->usage().writing, 0U);
}

class Waiters : public Rooms {
 protected:
  static constexpr uint64_t kAll = kMemory / kSmall;

  void SetUp() override {}

  bool put(const std::string& key, Retention retention = {}) {
    clock_.advance(100us);
    const bool admitted = rooms_.take(evictor_, 0, kSmall, retention).has_value();
    const bool stored = admitted && store_.put_size(key, kSmall, retention);
    rooms_.serve(evictor_);
    return stored;
  }

  void fill(uint64_t count, Retention retention) {
    for (uint64_t i = 0; i < count; ++i) ASSERT_TRUE(put(std::to_string(i), retention));
  }

  void remove(const std::string& key) {
    store_.remove(key);
    rooms_.serve(evictor_);
  }
};

TEST_F(Waiters, OneThatNothingMakesRoomForHoldsUpNobody) {
  fill(kAll * 8 / 10, {.reads = 1});
  for (uint64_t i = 0; i < kAll / 2; ++i) store_.lease(std::to_string(i));
  const auto hopeless = reserve(1, kMemory / 2);
  for (uint64_t i = 0; i < 4 * kAll; ++i) ASSERT_TRUE(put("plain" + std::to_string(i)));
  for (uint64_t i = 0; i < kAll / 10; ++i)
    ASSERT_TRUE(put("kept" + std::to_string(i), {.keep = true}));
  EXPECT_EQ(reserve(2, kLarge)->status, wire::Status::kOk);
  EXPECT_FALSE(hopeless->status);
}

TEST_F(Waiters, ShareWhatIsFreedWithARepairThatWantsRoom) {
  fill(kAll, {.reads = 1});
  rooms_.set_repair_wants(kLarge);
  std::vector<std::shared_ptr<Answer>> answers;
  for (uint64_t id = 1; id <= 100; ++id) answers.push_back(reserve(id, kSmall));
  const auto served = [&] {
    return std::ranges::count_if(answers,
                                 [](const auto& each) { return each->status.has_value(); });
  };
  for (int i = 0; i < 60; ++i) remove(std::to_string(i));
  EXPECT_EQ(served(), 30);
  EXPECT_FALSE(put("new"));
  for (int i = 60; i < 80; ++i) remove(std::to_string(i));
  EXPECT_EQ(served(), 48);
  bool was_set_aside = false;
  const auto copy = rooms_.take(evictor_, 0, kLarge, {.keep = true}, &was_set_aside);
  EXPECT_TRUE(copy && was_set_aside);

  for (int i = 80; i < 90; ++i) remove(std::to_string(i));
  rooms_.set_repair_wants(0);
  rooms_.serve(evictor_);
  EXPECT_EQ(served(), 58);
}

TEST_F(Waiters, PutsShareWithARepairForAsLongAsOneOfThemHadToWait) {
  fill(kAll, {.reads = 1});
  rooms_.set_repair_wants(kMemory);
  const auto waiter = reserve(1, kSmall);
  clock_.advance(2s);
  int removed = 0;
  int stored = 0;
  const auto free_a_batch_and_refill = [&] {
    for (int i = 0; i < 100; ++i) remove(std::to_string(removed++));
    while (put("new" + std::to_string(stored), {.reads = 1})) ++stored;
  };
  free_a_batch_and_refill();
  EXPECT_EQ(waiter->status, wire::Status::kOk);
  EXPECT_EQ(stored, 49);
  clock_.advance(2s);
  free_a_batch_and_refill();
  EXPECT_EQ(stored, 149);
}

TEST_F(Waiters, NothingIsSetAsideForRepairWhileNoPutHasToWait) {
  fill(kAll - 4, {.keep = true});
  rooms_.set_repair_wants(kLarge);
  for (uint64_t i = 0; i < 100; ++i) {
    ASSERT_EQ(reserve(1, kSmall)->status, wire::Status::kOk);
    rooms_.cancel(1);
    ASSERT_TRUE(put("new" + std::to_string(i), {.keep = true}));
    remove(std::to_string(i));
  }
  bool was_set_aside = false;
  EXPECT_TRUE(rooms_.take(evictor_, 0, kSmall, {.keep = true}, &was_set_aside));
  EXPECT_FALSE(was_set_aside);
}

TEST_F(Waiters, OneThatAsksAgainKeepsItsPlaceAndOneThatDoesNotLosesIt) {
  fill(kAll, {.keep = true});
  for (const uint64_t id : {1, 2, 3}) reserve(id, kSmall);
  std::shared_ptr<Answer> third;
  std::shared_ptr<Answer> second;
  for (int turn = 0; turn < 5; ++turn) {
    clock_.advance(3s);
    rooms_.expire();
    if (second) EXPECT_EQ(second->status, wire::Status::kQueued);
    third = reserve(3, kSmall);
    second = reserve(2, kSmall);
  }
  EXPECT_EQ(rooms_.waiting(), 2);
  remove("0");
  EXPECT_EQ(second->status, wire::Status::kOk);
  EXPECT_FALSE(third->status);
}

TEST_F(Waiters, OneThatKeptObjectsShutOutLeavesRolloutsAlone) {
  fill(kAll * 8 / 10, {.keep = true});
  reserve(1, kMemory / 2);
  for (uint64_t i = 0; i < 4 * kAll; ++i) {
    ASSERT_TRUE(put("rollout", {.reads = 1}));
    remove("rollout");
  }
}

TEST_F(Waiters, OneBehindAHopelessOneIsNotStarvedByASteadyFlow) {
  constexpr uint64_t kBacklog = kAll * 8 / 10;
  fill(kBacklog, {.reads = 1});
  ASSERT_TRUE(put("kept", {.keep = true}));
  const auto hopeless = reserve(1, kMemory);
  const auto large = reserve(2, kMemory / 2);
  for (uint64_t i = 0; i < kBacklog && !large->status; ++i) {
    remove(std::to_string(i));
    put(std::to_string(kBacklog + i), {.reads = 1});
  }
  EXPECT_EQ(large->status, wire::Status::kOk);
  EXPECT_FALSE(hopeless->status);
}

TEST_F(Waiters, OneThatAStandingBacklogShutsOutLeavesAFlowAlone) {
  fill(kAll * 8 / 10, {.reads = 1});
  for (uint64_t i = 0; i < 4 * kAll; ++i) {
    if (i % kAll == 0) reserve(1 + i, kMemory / 2);
    ASSERT_TRUE(put("rollout", {.reads = 1}) && put("kept", {.keep = true})) << i;
    remove("rollout");
    remove("kept");
  }
}

TEST_F(Waiters, WhatABacklogFreesInBurstsIsKeptForOne) {
  constexpr uint64_t kBurst = kAll / 10;
  fill(8 * kBurst, {.reads = 1});
  const auto large = reserve(1, kMemory / 2);
  uint64_t next = 8 * kBurst;
  for (uint64_t burst = 0; burst < 6; ++burst) {
    for (int turn = 0; turn < 3; ++turn) {
      while (put(std::to_string(next), {.reads = 1})) ++next;
      clock_.advance(5s);
    }
    for (uint64_t i = 0; i < kBurst; ++i) remove(std::to_string(burst * kBurst + i));
  }
  EXPECT_EQ(large->status, wire::Status::kOk);
}

TEST_F(Waiters, PutsThatWereHeldBackInVainGoOn) {
  fill(kAll * 6 / 10, {.reads = 1});
  reserve(1, kMemory / 2);
  for (uint64_t i = 0; i < kAll * 3 / 10; ++i)
    ASSERT_TRUE(put("later" + std::to_string(i), {.reads = 1}));
  for (uint64_t i = 0; i < kAll * 2 / 10; ++i) remove(std::to_string(i));
  while (put("rollout", {.reads = 1})) {
    remove("rollout");
  }
  clock_.advance(100ms);
  EXPECT_TRUE(put("rollout", {.reads = 1}));
}

TEST_F(Waiters, WhatLeasesGiveBackIsKeptForOneThoughTheyEndFarApart) {
  fill(kAll, {});
  std::vector<store::TestLease> leases;
  for (uint64_t i = 0; i < kAll; ++i) leases.push_back(store_.lease(std::to_string(i)).value());
  const auto large = reserve(1, kLarge);
  const auto small = reserve(2, kSmall);
  for (uint64_t i = 0; i < kLarge / kSmall; ++i) {
    EXPECT_FALSE(put("plain") || large->status || small->status);
    clock_.advance(10s);
    EXPECT_FALSE(put("plain"));
    store_.release(leases[i]);
    rooms_.serve(evictor_);
  }
  EXPECT_EQ(large->status, wire::Status::kOk);
}

TEST_F(Waiters, OneThatALeaseShutsOutLeavesPutsAloneHoweverOftenAnObjectIsRead) {
  ASSERT_TRUE(store_.put_size("viewed", kMemory * 6 / 10) && store_.put_size("hot", kLarge));
  store_.lease("viewed");
  const auto hopeless = reserve(1, kMemory / 2);
  uint64_t refused = 0;
  constexpr uint64_t kTurns = 20'000;
  for (uint64_t i = 0; i < kTurns; ++i) {
    const store::TestLease lease = store_.lease("hot").value();
    rooms_.serve(evictor_);
    store_.release(lease);
    rooms_.serve(evictor_);
    clock_.advance(10ms);
    refused += put("plain") ? 0 : 1;
  }
  EXPECT_LT(refused, kTurns / 10);
}

TEST_F(Waiters, OneThatKeptObjectsShutOutLeavesTheirOverwritesAlone) {
  constexpr uint64_t kKept = kAll * 6 / 10;
  fill(kKept, {.keep = true});
  reserve(1, kMemory / 2);
  for (uint64_t i = 0; i < 3 * kKept; ++i)
    ASSERT_TRUE(put(std::to_string(i % kKept), {.keep = true})) << i;
}

TEST_F(Waiters, OneBehindManyHopelessOnesIsNotStarvedByASteadyFlow) {
  constexpr uint64_t kFlow = kAll * 3 / 10;
  fill(kFlow, {.reads = 1});
  ASSERT_TRUE(store_.put_size("kept", kMemory * 6 / 10, {.keep = true}));
  for (uint64_t id = 1; id <= 100; ++id) reserve(id, kMemory / 2);
  const auto medium = reserve(101, kMemory / 5);
  rooms_.expire();
  for (uint64_t i = 0; i < kFlow && !medium->status; ++i) {
    remove(std::to_string(i));
    put(std::to_string(kFlow + i), {.reads = 1});
  }
  EXPECT_EQ(medium->status, wire::Status::kOk);
}

// Were the lock needed, it would hang.
TEST_F(Waiters, HoldUpNoPlainPutAndAtMostOneThreadThatHasFreedRoom) {
  fill(kAll * 8 / 10, {.keep = true});
  for (uint64_t i = 0; i < kAll / 10; ++i) ASSERT_TRUE(put("plain" + std::to_string(i)));
  reserve(1, kMemory / 2);
  ASSERT_EQ(reserve(2, kSmall)->status, wire::Status::kOk);
  struct WhileLocked : Answer {
    bool closed() const override {
      if (work) std::exchange(work, {})();
      return false;
    }
    mutable std::function<void()> work;
  };
  const auto waiter = std::make_shared<WhileLocked>();
  rooms_.reserve(evictor_, {3, kMemory / 2, 1h}, {waiter});
  std::latch all_but_one(3);
  std::vector<std::jthread> threads;
  waiter->work = [&] {
    while (threads.size() < 4) {
      threads.emplace_back([&] {
        store::Evictor own;
        EXPECT_TRUE(rooms_.take(own, 4, kSmall));
        rooms_.serve(own);
        if (!all_but_one.try_wait()) all_but_one.count_down();
      });
    }
    all_but_one.wait();
  };
  rooms_.serve(evictor_);
  EXPECT_EQ(threads.size(), 4);
}

TEST(TinyObjects, AreEvictedForALargePutInStepsThatHoldNoLock) {
  constexpr uint64_t kObjects = 100'000;
  std::function<void()> at_each_eviction = [] {};
  store::TestStore store(
      kObjects * 16, {.before_eviction = [&](std::string_view, Version) { at_each_eviction(); }});
  for (uint64_t i = 0; i < kObjects; ++i) ASSERT_TRUE(store.put_size(std::to_string(i), 16));
  ManualClock clock;
  RoomQueue rooms(*store, clock, 10s);
  store::Evictor evictor;
  const auto answer = std::make_shared<Answer>();
  rooms.reserve(evictor, {1, kObjects * 15}, {answer});
  rooms.serve(evictor);
  ASSERT_LT(store.count(store::kEvictions), kObjects / 10);
  at_each_eviction = [&] { rooms.holds(2); };
  for (int ticks = 0; ticks < 10 && !answer->status; ++ticks) {
    clock.advance(20ms);
    rooms.evict_for_waiter(evictor);
    rooms.expire();
  }
  EXPECT_EQ(answer->status, wire::Status::kOk);
}

// The timer has taken one step for a large put. The next victims are large, and it needs four.
class BetweenSteps : public testing::Test {
 protected:
  static constexpr uint64_t kTiny = 2048 + 32768;
  static constexpr uint64_t kLarge = 64 * kKiB;
  static constexpr uint64_t kMemory = kTiny * 16 + 64 * kLarge;

  void SetUp() override {
    for (uint64_t i = 0; i < kTiny; ++i) ASSERT_TRUE(store_.put_size(std::to_string(i), 16));
    store_.step_clock(1s);
    for (uint64_t i = kTiny; i < kTiny + 64; ++i)
      ASSERT_TRUE(store_.put_size(std::to_string(i), kLarge));
    rooms_.reserve(evictor_, {1, kTiny * 16 + 4 * kLarge}, {answer_});
    rooms_.evict_for_waiter(evictor_);
    ASSERT_FALSE(answer_->status);
    ASSERT_EQ(evicted(), 0);
  }

  uint64_t evicted() { return store_.count(store::kEvictions) - kTiny; }

  store::TestStore store_{kMemory};
  ManualClock clock_;
  RoomQueue rooms_{*store_, clock_, 10s};
  store::Evictor evictor_;
  std::shared_ptr<Answer> answer_ = std::make_shared<Answer>();
};

TEST_F(BetweenSteps, PutsTogetherEvictAsMuchAsTheyTake) {
  std::vector<store::Room> taken;
  for (uint64_t i = 0; i < 2 * kLarge / 16; ++i)
    taken.push_back(rooms_.take(evictor_, 0, 16).value());
  EXPECT_EQ(evicted(), 2);
}

TEST_F(BetweenSteps, PutsThatComeAndGoEvictNothingOnceEnoughIsFree) {
  for (int i = 0; i < 100; ++i) ASSERT_TRUE(rooms_.take(evictor_, 0, kLarge));
  EXPECT_LE(evicted(), 5);
  rooms_.evict_for_waiter(evictor_);
  EXPECT_EQ(answer_->status, wire::Status::kOk);
}

TEST_F(BetweenSteps, APutThatIsOnlyEvictingIsNotWithoutRoom) {
  EXPECT_EQ(rooms_.waiting(), 1U);
  EXPECT_EQ(rooms_.without_room(), 0U);
}

TEST_F(BetweenSteps, TheClientSoonHearsOfProgress) {
  clock_.advance(60ms);
  rooms_.expire();
  EXPECT_EQ(answer_->status, wire::Status::kMakingRoom);
}

TEST_F(BetweenSteps, APutThatCannotFitEvictsNothing) {
  EXPECT_FALSE(rooms_.take(evictor_, 0, kMemory + 1));
  EXPECT_EQ(evicted(), 0);
}

TEST(TinyObjects, ThatLeaveTooManyHolesAreNotSearchedAgainAfterEachRequest) {
  if (kSanitized) GTEST_SKIP() << "it takes over a million holes";
  constexpr uint64_t kHoles = 1'100'000;
  store::TestStore store(kHoles * 32);
  store::Evictor evictor;
  std::vector<std::optional<store::Room>> taken;
  for (uint64_t i = 0; i < 2 * kHoles; ++i) taken.push_back(store->reserve(16, evictor));
  for (uint64_t i = 0; i < 2 * kHoles; i += 2) taken[i].reset();
  ManualClock clock;
  RoomQueue rooms(*store, clock, 10s);
  const auto answer = std::make_shared<Answer>();
  rooms.reserve(evictor, {1, kHoles * 16, 1h}, {answer});
  const uint64_t tries = probe_counts().at("arena.too_many_pieces");
  for (int i = 0; i < 3; ++i) rooms.serve(evictor);
  EXPECT_EQ(probe_counts().at("arena.too_many_pieces"), tries);
  taken.clear();
  clock.advance(1s);
  rooms.evict_for_waiter(evictor);
  EXPECT_EQ(answer->status, wire::Status::kOk);
}

// Kept and plain values lie mixed, each in pieces of 16 bytes.
class Dust : public testing::Test {
 protected:
  static constexpr uint64_t kValues = 272;  // Of each kind.
  static constexpr uint64_t kValue = 64 * kKiB;
  static constexpr uint64_t kLarge = kValues * kValue;
  static constexpr uint64_t kSolid = 4 * kMiB;  // By the counts alone, it might be dust too.

  void SetUp() override {
    if (kSanitized) GTEST_SKIP() << "it takes over a million holes";
    ASSERT_TRUE(store_.put_size("solid", kSolid, {.keep = true}));
    std::vector<std::optional<store::Room>> taken;
    for (uint64_t i = 0; i < 2 * kLarge / 16; ++i) taken.push_back(store_->reserve(16, evictor_));
    for (const bool keep : {true, false}) {
      for (uint64_t i = keep ? 0 : 1; i < taken.size(); i += 2) taken[i].reset();
      for (uint64_t i = 0; i < kValues; ++i)
        ASSERT_TRUE(store_.put_size(fmt::format("{}{}", keep, i), kValue, {.keep = keep}));
    }
  }

  // As a client that does not wait, and is slow to ask again.
  wire::Status reserve(const wire::Reserve& request = {1, kLarge}) {
    for (int asked = 0; asked < 100; ++asked) {
      const auto answer = std::make_shared<Answer>();
      rooms_.reserve(evictor_, request, {answer});
      for (int ticks = 0; ticks < 20; ++ticks) {
        clock_.advance(60ms);
        rooms_.evict_for_waiter(evictor_);
        rooms_.expire();
      }
      if (answer->status != wire::Status::kQueued && answer->status != wire::Status::kMakingRoom)
        return answer->status.value();
    }
    return wire::Status::kQueued;
  }

  store::TestStore store_{2 * kLarge + kSolid};
  ManualClock clock_;
  RoomQueue rooms_{*store_, clock_, 10s};
  store::Evictor evictor_;
};

TEST_F(Dust, APutThatWouldNeedTooManyPiecesEvictsNothing) {
  const uint64_t evicted = store_.count(store::kEvictions);
  EXPECT_EQ(reserve(), wire::Status::kFull);
  EXPECT_FALSE(rooms_.take(evictor_, 0, kLarge));
  EXPECT_EQ(store_.count(store::kEvictions), evicted);
}

TEST_F(Dust, AQuestionIsAnsweredByASurveyThatEvictsNothing) {
  const uint64_t evicted = store_.count(store::kEvictions);
  EXPECT_EQ(reserve({.id = 1, .size = kValue, .only_ask = true}), wire::Status::kOk);
  rooms_.cancel(1);
  EXPECT_EQ(reserve({.id = 2, .size = kLarge, .only_ask = true}), wire::Status::kFull);
  EXPECT_EQ(reserve({.id = 3, .size = kLarge, .wait = 1h, .only_ask = true}),
            wire::Status::kAbsent);
  for (uint64_t i = 0; i < kValues / 16; ++i) store_.remove(fmt::format("true{}", i));
  ASSERT_TRUE(store_->may_need_too_many_pieces(kLarge));
  EXPECT_EQ(reserve({.id = 4, .size = kLarge, .only_ask = true}), wire::Status::kOk);
  EXPECT_EQ(store_.count(store::kEvictions), evicted);
  EXPECT_EQ(reserve({.id = 4, .size = kLarge}), wire::Status::kOk);
}

TEST_F(Dust, APutIsServedIfEvictingWouldJoinEnoughOfThem) {
  for (uint64_t i = 0; i < kValues / 8; ++i) store_.remove(fmt::format("true{}", i));
  EXPECT_EQ(reserve(), wire::Status::kOk);
}

TEST_F(Rooms, AQuestionEvictsAndHoldsNothing) {
  const auto answer = std::make_shared<Answer>();
  rooms_.reserve(evictor_, {1, kLarge, 1h, true}, {answer});
  EXPECT_EQ(answer->status, wire::Status::kOk);
  EXPECT_EQ(store_.count(store::kEvictions), 0);
  EXPECT_FALSE(rooms_.holds(1));
}

TEST_F(Rooms, WhatIsPromisedToOnePutGoesToNoOther) {
  const auto ask = [&](uint64_t id) {
    const auto answer = std::make_shared<Answer>();
    rooms_.reserve(evictor_, {.id = id, .size = kMemory / 2, .only_ask = true}, {answer});
    return answer->status;
  };
  EXPECT_EQ(ask(1), wire::Status::kOk);
  EXPECT_EQ(ask(2), wire::Status::kOk);
  EXPECT_EQ(ask(2), wire::Status::kOk);
  EXPECT_EQ(ask(3), wire::Status::kBusy);
  EXPECT_FALSE(rooms_.take(evictor_, 0, kSmall));
  rooms_.cancel(1);
  EXPECT_EQ(ask(3), wire::Status::kOk);
  const auto unpromised = reserve(4, kMemory / 2);
  EXPECT_EQ(store_.count(store::kEvictions), 0);
  EXPECT_EQ(reserve(2, kMemory / 2)->status, wire::Status::kOk);
  EXPECT_FALSE(unpromised->status);
  clock_.advance(2s);
  rooms_.expire();
  rooms_.serve(evictor_);
  EXPECT_TRUE(rooms_.holds(4));
  EXPECT_EQ(unpromised->status, wire::Status::kQueued);  // So that its client renews its slot.
  EXPECT_EQ(reserve(4, kMemory / 2)->status, wire::Status::kOk);
}

TEST_F(Rooms, ALargePutIsNotStarvedBySmallOnesThatTakeWhatItEvicts) {
  std::vector<std::optional<store::Room>> taken;
  store::Evictor other;
  at_each_eviction_ = [&] {
    if (rooms_.waiting() == 0 && store_->usage().free >= kSmall)
      taken.push_back(rooms_.take(other, 0, kSmall));
  };
  EXPECT_EQ(reserve(1, kLarge)->status, wire::Status::kOk);
  EXPECT_FALSE(taken.empty());
  EXPECT_LE(store_.count(store::kEvictedBytes), 6 * kLarge);
}

// A node that is full of tiny objects, and has larger, newer ones that readers want.
class Victims : public testing::Test, public Links {
 protected:
  static constexpr uint64_t kTiny = 2048 + 32768;
  static constexpr uint64_t kLarge = 64 * kKiB;
  static constexpr uint64_t kWanted = 64;
  static constexpr uint64_t kSpare = 4;  // So many of those, the put does not need.
  static constexpr uint64_t kPut = kTiny * 16 + (kWanted - kSpare) * kLarge;

  void SetUp() override {
    for (uint64_t i = 0; i < kTiny; ++i) ASSERT_TRUE(store_.put_size(std::to_string(i), 16));
    store_.step_clock(1s);
    for (uint64_t i = 0; i < kWanted; ++i)
      ASSERT_TRUE(store_.put_size(std::to_string(kTiny + i), kLarge));
  }
  void send(const std::shared_ptr<Peer>& /*peer*/, Traffic /*traffic*/, std::string_view /*frame*/,
            std::span<const Bytes> /*value*/, std::string_view /*trailer*/) override {}

  std::shared_ptr<Answer> ask(const wire::Reserve& request) {
    auto answer = std::make_shared<Answer>();
    engine_.rooms.reserve(evictor_, request, {answer});
    return answer;
  }

  // Gives how many were granted.
  uint64_t lease_all() {
    uint64_t granted = 0;
    for (uint64_t i = 0; i < kWanted; ++i) {
      const std::string key = std::to_string(kTiny + i);
      Context context{store::Guard(*store_), evictor_, *this};
      wire::Grant grant;
      const Status status = engine_.reads.lookup(context, {key}, hash_key(key), grant).status;
      EXPECT_TRUE(status == Status::kOk || status == Status::kBusy);
      granted += status == Status::kOk ? 1 : 0;
    }
    return granted;
  }

  void pass(Duration time) {
    clock_.advance(time);
    engine_.rooms.expire();
  }

  std::optional<Status> await(const Answer& answer) {
    for (int ticks = 0; ticks < 10 && !answer.status; ++ticks) {
      engine_.rooms.evict_for_waiter(evictor_);
      pass(1ms);
    }
    return answer.status;
  }

  store::TestStore store_{kTiny * 16 + kWanted * kLarge};
  ManualClock clock_;
  Engine engine_{*store_, clock_, {.lone_origin = 1s}};
  store::Evictor evictor_;
};

TEST_F(Victims, AreNotLeasedOnceAPutHasBegunToEvict) {
  const auto answer = ask({1, kPut});
  ASSERT_GT(store_.count(store::kEvictions), 0);
  EXPECT_EQ(lease_all(), kSpare);
  EXPECT_EQ(await(*answer), Status::kOk);
}

// The other copy may be evicting already.
TEST_F(Victims, AreNotLeasedBetweenAPromiseAndItsReservation) {
  ASSERT_EQ(ask({.id = 1, .size = kPut, .only_ask = true})->status, Status::kOk);
  EXPECT_EQ(lease_all(), kSpare);
  EXPECT_EQ(await(*ask({1, kPut})), Status::kOk);
}

TEST_F(Victims, AreLeasedAgainOnceThePutIsCancelled) {
  ask({1, kPut});
  engine_.rooms.cancel(1);
  EXPECT_EQ(lease_all(), kWanted);
}

TEST_F(Victims, AreLeasedWhileAPutWaitsElsewhereAndItThenEvictsNothing) {
  const wire::Reserve question{.id = 1, .size = kPut, .wait = 1h, .only_ask = true};
  ASSERT_EQ(ask(question)->status, Status::kOk);
  pass(900ms);
  ASSERT_EQ(ask({.id = 1, .wait = 1h, .only_ask = true})->status, Status::kOk);
  pass(100ms);
  EXPECT_EQ(lease_all(), kWanted);
  EXPECT_EQ(ask(question)->status, Status::kAbsent);
  EXPECT_EQ(ask({1, kPut})->status, Status::kFull);
  EXPECT_EQ(store_.count(store::kEvictions), 0);
}

// The node has room to spare, but the job has none.
class VictimsInAJob : public Victims {
 protected:
  static constexpr uint64_t kPutInJob = (kWanted - kSpare) * kLarge;

  void SetUp() override {
    for (uint64_t i = 0; i < kWanted; ++i)
      ASSERT_TRUE(store_.put_size(std::to_string(kTiny + i), kLarge));
    store_->set_owners(owners_);
    ASSERT_EQ(owners_[0].account->used, job_.limit);
    ASSERT_EQ(ask_job({.id = 1, .size = kPutInJob, .only_ask = true})->status, Status::kOk);
    ASSERT_EQ(store_.count(store::kEvictions), 0);
  }

  std::shared_ptr<Answer> ask_job(const wire::Reserve& request) {
    auto answer = std::make_shared<Answer>();
    engine_.job_limits.reserve(evictor_, job_, *owners_[0].account, request, {answer}, false);
    return answer;
  }

  JobRecord job_{.prefix = "3", .limit = kWanted * kLarge};
  store::Owners owners_{{job_.prefix, job_.limit}};
};

TEST_F(VictimsInAJob, AreNotLeasedBetweenAPromiseAndItsReservation) {
  EXPECT_EQ(lease_all(), kSpare);
  EXPECT_EQ(await(*ask_job({1, kPutInJob})), Status::kOk);
}

TEST_F(VictimsInAJob, AreLeasedAgainOnceThePutIsCancelled) {
  engine_.rooms.cancel(1);
  engine_.job_limits.cancel(1);
  EXPECT_EQ(lease_all(), kWanted);
}

TEST_F(VictimsInAJob, AreLeasedOnceTheWriterHasStalledAndItThenEvictsNothing) {
  pass(kEarmarkTime);
  engine_.job_limits.tick(evictor_);
  EXPECT_EQ(lease_all(), kWanted);
  EXPECT_EQ(ask_job({1, kPutInJob})->status, Status::kFull);
  EXPECT_EQ(store_.count(store::kEvictions), 0);
}

class Pieces : public Rooms {
 protected:
  void SetUp() override { ASSERT_EQ(reserve(1, kLarge)->status, wire::Status::kOk); }

  bool land(uint64_t offset, uint64_t size, char byte = 'a') {
    std::optional<Landing> landing = rooms_.lend(1, offset, size);
    if (!landing) return false;
    landing->size += size;
    landing->chunker.add(as_bytes(std::string(size, byte)));
    rooms_.give_back(1, std::move(*landing));
    return true;
  }

  bool take_value(uint64_t size = kLarge) {
    Chunker chunker;
    chunker.add(as_bytes(std::string(size, 'a')));
    return rooms_.take_landed(1, size, chunker.digest()).has_value();
  }
};

TEST_F(Pieces, LandOnlyInOrderAndWithinTheirRoom) {
  EXPECT_FALSE(rooms_.lend(2, 0, kSmall));
  EXPECT_FALSE(land(kSmall, kSmall));
  EXPECT_FALSE(land(0, kLarge + 1));
  EXPECT_TRUE(land(0, kSmall));
  EXPECT_FALSE(land(2 * kSmall, kSmall));
  EXPECT_FALSE(land(kSmall, kLarge));
  EXPECT_FALSE(rooms_.lend(1, kSmall, UINT64_MAX));
  EXPECT_FALSE(take_value(kSmall));
  EXPECT_FALSE(take_value());
  EXPECT_TRUE(land(kSmall, kLarge - kSmall));
  EXPECT_TRUE(take_value());
  EXPECT_FALSE(rooms_.holds(1));
}

TEST_F(Pieces, OfOtherBytesAreNotTakenAndALaterAttemptStartsAnew) {
  ASSERT_TRUE(land(0, kSmall, 'b') && land(kSmall, kLarge - kSmall));
  EXPECT_FALSE(take_value());
  EXPECT_TRUE(land(0, kLarge));
  EXPECT_TRUE(take_value());
}

TEST_F(Pieces, KeepTheirMemoryWhileTheyAreCopiedButNotTheirReservation) {
  Landing landing = rooms_.lend(1, 0, kSmall).value();
  EXPECT_FALSE(rooms_.lend(1, 0, kSmall));
  rooms_.cancel(1);
  EXPECT_EQ(store_->usage().writing, kLarge);
  rooms_.give_back(1, std::move(landing));
  EXPECT_EQ(store_->usage().writing, 0U);
}

TEST_F(Pieces, RenewTheirReservation) {
  for (uint64_t offset = 0; offset < 3 * kSmall; offset += kSmall) {
    clock_.advance(9s);
    rooms_.expire();
    EXPECT_TRUE(land(offset, kSmall));
  }
  clock_.advance(10s);
  rooms_.expire();
  EXPECT_EQ(store_->usage().writing, 0U);
}

}  // namespace
}  // namespace leasehold::cluster
