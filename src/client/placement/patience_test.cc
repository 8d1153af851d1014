#include "client/placement/patience.h"

#include <gtest/gtest.h>

#include <random>

namespace leasehold::client {
namespace {

constexpr Patience::Load kSmall{kKiB, kKiB};

void note_quick_puts(Patience& patience) {
  for (int i = 0; i < 200; ++i) patience.note(kSmall, 100us);
}

// A doubt takes as long again to settle.
TEST(Patience, IsLongWithoutEvidenceButEvenANewClientLooksForThatSoon) {
  Patience patience;
  EXPECT_GE(patience.for_load(kSmall), 1s);
  EXPECT_LT(2 * patience.until_doubt(kSmall), 100ms);
  note_quick_puts(patience);
  EXPECT_GE(patience.for_load(kSmall), 1s);
  EXPECT_LT(2 * patience.until_doubt(kSmall), 21ms);
}

TEST(Patience, IsSeldomSpentWhereEveryPutIsSlowAndUneven) {
  std::mt19937_64 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  // Half of the puts take 180 ms or more, and a tenth of them 750 ms.
  std::lognormal_distribution<double> seconds(std::log(0.18), 1.1);
  constexpr Patience::Load kBatch{1700 * kKiB, 200 * kKiB};
  int spent = 0;
  for (int client = 0; client < 200; ++client) {
    Patience patience;
    for (int put = 0; put < 5; ++put) {
      const auto took = std::chrono::duration_cast<Duration>(1s * seconds(random));
      took > patience.for_load(kBatch) ? void(++spent) : patience.note(kBatch, took);
    }
  }
  EXPECT_LT(spent, 50);
}

TEST(Patience, GrowsFromAPutsThirdAttemptOnAndStaysInRange) {
  const Patience patience;
  for (const auto time : {&Patience::until_doubt, &Patience::for_load}) {
    const auto after = [&](int silences) { return (patience.*time)(kSmall, silences); };
    EXPECT_EQ(after(1), after(0));
    for (int silences = 1; silences < 5; ++silences)
      EXPECT_GT(after(silences + 1), 2 * after(silences));
    EXPECT_EQ((patience.*time)({kGiB, kGiB}, 1000), 1h);
  }
}

TEST(Patience, ForALargeValueIsLongOnlyOnceThatHasBeenSent) {
  Patience patience;
  EXPECT_LT(patience.for_load({kGiB, kGiB}), 2s);
  note_quick_puts(patience);
  patience.note({kGiB, kGiB}, 1s);
  EXPECT_GT(1024 * patience.for_each_mib(), 3s);
  EXPECT_LT(2 * patience.until_doubt({kGiB, kMiB}), 100ms);
  EXPECT_LT(2 * patience.until_doubt(kSmall), 26ms);
}

}  // namespace
}  // namespace leasehold::client
