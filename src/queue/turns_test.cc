#include "queue/turns.h"

#include <gtest/gtest.h>

namespace leasehold::queue {
namespace {

using Kind = wire::Turn::Kind;

struct WriterInLine final : cluster::Outlet {
  void reply(uint32_t /*id*/, wire::Response response) override {
    EXPECT_TRUE(wire::decode(response.body.value_or(""), state.emplace()));
  }
  bool closed() const override { return has_left; }

  std::optional<wire::TurnState> state;
  bool has_left = false;
};

class Line : public testing::Test {
 protected:
  std::shared_ptr<WriterInLine> say(uint64_t id, Kind kind, Duration waited = 0s,
                                    Duration wait = 1h) {
    return say({"q", id, kind, waited, wait, 1s});
  }
  std::shared_ptr<WriterInLine> say(const wire::Turn& request) {
    auto writer = std::make_shared<WriterInLine>();
    turns_.ask(request, {writer}, now_);
    return writer;
  }

  Turns turns_;
  Time now_ = 1h;
};

TEST_F(Line, TheTurnPassesToWhoeverHasWaitedLongest) {
  EXPECT_TRUE(say(1, Kind::kAsk)->state->has_turn);
  const auto newcomer = say(2, Kind::kAsk);
  const auto from_another_head = say(3, Kind::kAsk, 5s);
  EXPECT_TRUE(say(1, Kind::kEnd)->state->has_turn);
  EXPECT_TRUE(from_another_head->state->has_turn);
  EXPECT_FALSE(newcomer->state);
}

TEST_F(Line, AWriterThatIsSlowOrHasLeftLosesItsTurnAndIsToldSo) {
  say(1, Kind::kAsk);
  const auto second = say(2, Kind::kAsk);
  const auto third = say(3, Kind::kAsk);
  turns_.expire(now_ += 1s);
  EXPECT_TRUE(second->state->has_turn);
  EXPECT_FALSE(say(1, Kind::kEnd)->state->has_turn);
  second->has_left = true;
  turns_.expire(now_);
  EXPECT_TRUE(third->state->has_turn);
}

TEST_F(Line, OneThatWillNotWaitIsRefusedOnlyOnceAnotherFindsNoRoom) {
  say(1, Kind::kAsk);
  const auto impatient = say(2, Kind::kAsk, 0s, 0s);
  const auto patient = say(3, Kind::kAsk);
  turns_.expire(now_ += 1ms);
  EXPECT_FALSE(impatient->state);
  say(1, Kind::kFoundNoRoom);
  EXPECT_TRUE(impatient->state->is_full);
  EXPECT_FALSE(patient->state);
}

TEST_F(Line, OneThatFindsNoRoomYieldsToAnItemWithAPlaceOrAnOlderWriter) {
  say(1, Kind::kAsk);
  say(1, Kind::kFoundNoRoom);
  const auto growing = say({.queue = "q", .id = 2, .lasts = 1s, .is_placed = true});
  EXPECT_FALSE(growing->state);
  EXPECT_FALSE(say(1, Kind::kFoundNoRoom)->state->has_turn);
  EXPECT_TRUE(growing->state->has_turn);
  say(3, Kind::kAsk);
  say(2, Kind::kEnd);
  const auto older = say(4, Kind::kAsk, 5s);
  EXPECT_FALSE(say(3, Kind::kFoundNoRoom)->state->has_turn);
  EXPECT_TRUE(older->state->has_turn);
}

TEST_F(Line, TheEndOfATurnSendsTheWritersOfItsItemToLookAgain) {
  const auto ask_for = [&](uint64_t id, uint64_t item) {
    return say({.queue = "q", .id = id, .wait = 1h, .lasts = 1s, .item = item});
  };
  ask_for(1, 7);
  const auto of_another = ask_for(2, 8);
  const auto of_the_same = ask_for(3, 7);
  say(1, Kind::kEnd);
  EXPECT_TRUE(of_another->state->has_turn);
  ASSERT_TRUE(of_the_same->state);
  EXPECT_FALSE(of_the_same->state->has_turn || of_the_same->state->is_full);
}

}  // namespace
}  // namespace leasehold::queue
