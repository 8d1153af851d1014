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

TEST(Patience, GrowsFromAPutsThirdAttemptOnAndStaysInRange) {
  const Patience patience;
  EXPECT_EQ(patience.for_load(kSmall, 1), patience.for_load(kSmall, 0));
  for (int silences = 1; silences < 5; ++silences)
    EXPECT_GT(patience.for_load(kSmall, silences + 1), 2 * patience.for_load(kSmall, silences));
  EXPECT_EQ(patience.for_load({kGiB, kGiB}, 1000), 1h);
}

TEST(Patience, ForALargeValueIsLongOnlyOnceThatHasBeenSent) {
  Patience patience;
  EXPECT_LT(patience.for_load({kGiB, kGiB}), 1s);
  note_quick_puts(patience);
  patience.note({kGiB, kGiB}, 1s);
  EXPECT_GT(1024 * patience.for_each_mib(), 3s);
  EXPECT_LT(patience.for_load({kGiB, kMiB}), 100ms);
  EXPECT_LT(patience.for_load(kSmall), 25ms);
}

}  // namespace
}  // namespace leasehold::client
