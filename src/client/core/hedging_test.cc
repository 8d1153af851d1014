#include "client/core/hedging.h"

#include <gtest/gtest.h>

#include <random>

namespace leasehold::client {
namespace {

class HedgingTest : public testing::Test {
 protected:
  // Both nodes' waits are lognormal around the median. Gives how many rounds had a second try.
  int run(int rounds, Duration median) {
    const auto draw = [&] {
      return std::chrono::duration_cast<Duration>(median * spread_(random_));
    };
    int second_tries = 0;
    for (int i = 0; i < rounds; ++i) {
      const Duration patience = hedging_.after(now_);
      const Duration wait = draw();
      now_ += 1ms;
      const bool is_late = wait > patience;
      hedging_.note_wait(patience, is_late ? std::min(wait, patience + draw()) : wait, now_);
      is_late ? hedging_.note_second_try(patience, now_) : hedging_.note_prompt_round();
      second_tries += is_late ? 1 : 0;
    }
    return second_tries;
  }

  Hedging hedging_;
  Time now_ = 1000s;
  std::mt19937 random_{1};
  std::lognormal_distribution<> spread_{0, 0.7};
};

TEST_F(HedgingTest, GivesUnderOneRoundIn50ASecondTryHoweverBusyTheClusterIs) {
  for (const Duration median : {100us, 5000us, 30000us, 150000us})
    EXPECT_LT(run(10'000, median), 200) << median.count();
}

TEST_F(HedgingTest, LearnsOfAnOverloadWithinAFewRounds) {
  run(1000, 100us);
  EXPECT_LT(run(100, 150ms), 8);
}

TEST_F(HedgingTest, GivesANewClientOfASaturatedClusterFewSecondTries) {
  EXPECT_LE(run(30, 150ms), 3);
}

TEST_F(HedgingTest, UnlearnsAnOverloadByRoundsOrByTime) {
  run(1000, 150ms);
  ASSERT_GT(hedging_.after(now_), 300ms);
  EXPECT_EQ(hedging_.after(now_ + 1min), Hedging::kLeast);
  run(1500, 100us);
  EXPECT_EQ(hedging_.after(now_), Hedging::kLeast);
}

TEST_F(HedgingTest, CountsTheRoundsThatMeetOneFaultOnce) {
  run(100, 100us);
  for (int i = 0; i < 1000; ++i) hedging_.note_second_try(Hedging::kLeast, now_);
  EXPECT_LT(hedging_.after(now_), 2 * Hedging::kLeast);
}

}  // namespace
}  // namespace leasehold::client
