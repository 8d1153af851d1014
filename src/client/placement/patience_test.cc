#include "client/placement/patience.h"

#include <gtest/gtest.h>

namespace leasehold::client {
namespace {

constexpr Patience::Load kSmall{kKiB, kKiB};

void note_quick_puts(Patience& patience) {
  for (int i = 0; i < 200; ++i) patience.note(kSmall, 100us);
}

TEST(Patience, IsLongForANewClientAndShortOncePutsHaveBeenQuick) {
  Patience patience;
  EXPECT_GE(patience.for_load(kSmall), 200ms);
  note_quick_puts(patience);
  EXPECT_LT(patience.for_load(kSmall), 21ms);
}

TEST(Patience, GrowsSeveralTimesWithEachAttemptThatRunsOut) {
  Patience patience;
  note_quick_puts(patience);
  for (int i = 0; i < 5; ++i) {
    const Duration before = patience.for_load(kSmall);
    patience.note(kSmall, before);
    EXPECT_GT(patience.for_load(kSmall), 3 * before);
  }
}

TEST(Patience, FollowsTheLargestValueAndNotTheLengthOfTheBatch) {
  Patience patience;
  note_quick_puts(patience);
  patience.note({kGiB, kGiB}, 1s);
  EXPECT_GT(patience.for_load({kGiB, kGiB}), 3s);
  EXPECT_LT(patience.for_load({kGiB, kMiB}), 100ms);
  EXPECT_LT(patience.for_load(kSmall), 25ms);
}

}  // namespace
}  // namespace leasehold::client
