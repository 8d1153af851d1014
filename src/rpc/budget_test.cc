#include "rpc/budget.h"

#include <gtest/gtest.h>

#include <random>

namespace leasehold::rpc {
namespace {

class Budgets : public testing::Test {
 protected:
  // A request each millisecond. Each that is admitted is wasted at once. Gives how many were.
  int waste_for(Duration time, Duration allowance = 0s) {
    int admitted = 0;
    for (const Time end = now_ + time; now_ < end; now_ += 1ms) {
      if (!budget_.admit(allowance, random_(), now_).ok()) continue;
      budget_.note_waste({Errc::kUnavailable, "node:1: connection refused"});
      ++admitted;
    }
    return admitted;
  }

  Budget budget_;
  Time now_ = 1h;
  std::mt19937_64 random_{1};  // NOLINT(cert-msc32-c,cert-msc51-cpp)
};

TEST_F(Budgets, GiveANodeThatAnswersNothingAFewRequestsAndThenOneInEachGap) {
  EXPECT_EQ(waste_for(100ms), Budget::kTokens + 1);
  EXPECT_NEAR(waste_for(100 * Budget::kLeastGap), 100, 10);
  EXPECT_NEAR(waste_for(100 * (Budget::kLeastGap + 3s), 3s), 100, 10);
}

TEST_F(Budgets, RefuseWithTheCauseOfTheLastFailure) {
  waste_for(100ms);
  const Result<> refused = budget_.admit(0s, 0, now_);
  ASSERT_FALSE(refused.ok());
  EXPECT_EQ(refused.error().message, "node:1: connection refused");
}

TEST_F(Budgets, AllowOneMoreForALateAnswerAndAreRefilledByAPromptOne) {
  waste_for(20ms);
  budget_.note_answer(1s);
  EXPECT_EQ(waste_for(20ms), 1);
  budget_.note_answer(1ms);
  EXPECT_EQ(waste_for(20ms), Budget::kTokens);
}

TEST_F(Budgets, HoldNothingBackThatIsNotWasted) {
  for (int i = 0; i < 10'000; ++i) ASSERT_TRUE(budget_.admit(0s, i, now_).ok());
}

TEST_F(Budgets, AreNotShutByAClockThatStepsBack) {
  waste_for(20ms);
  now_ -= 10min;
  EXPECT_EQ(waste_for(20ms), 1);
}

}  // namespace
}  // namespace leasehold::rpc
