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
    auto writer = std::make_shared<WriterInLine>();
    turns_.ask({"q", id, kind, waited, wait, 1s}, {writer}, now_);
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

}  // namespace
}  // namespace leasehold::queue
