// The real lease code never frees early and never holds late, and the designs that it replaces do.
// A schedule's seed is its number, so --gtest_repeat=N goes on to N times as many.
#include <fmt/core.h>
#include <gtest/gtest.h>

#include <array>
#include <map>

#include "../support/sanitized.h"
#include "lease_designs.h"

namespace leasehold::model {
namespace {

constexpr uint64_t kSchedules = kSanitized ? 20 : 100;
constexpr Faults kEverything{.duplicate = 0.1,
                             .stall = 0.01,
                             .leak = 0.02,
                             .reorder = 0.05,
                             .late = 0.02,
                             .damage = 0.1,
                             .renew = 0.2,
                             .reuse = 0.1,
                             .restart = 0.002,
                             .clock_steps = true};
constexpr std::array<lease::Timing, 4> kTimings{
    {{30s, 1s}, {1s, 1s}, {2s, 100ms}, {100ms, lease::kMinSkew}}};

struct Case {
  const char* name;
  Faults faults;
};

class RealLease : public testing::TestWithParam<Case> {};

TEST_P(RealLease, NeitherFreesEarlyNorHoldsLate) {
  static std::map<std::string, uint64_t> seeds;
  for (uint64_t i = 0; i < kSchedules; ++i) {
    const uint64_t seed = seeds[GetParam().name]++;
    const Verdict verdict =
        run_schedule(real_design(), kTimings.at(seed % kTimings.size()), GetParam().faults, seed);
    SCOPED_TRACE(fmt::format("seed {}", seed));
    ASSERT_GT(verdict.grants, 300U);
    ASSERT_EQ(verdict.freed_early, "");
    ASSERT_EQ(verdict.held_late, "");
    ASSERT_EQ(verdict.wrong_renewal, "");
  }
}

INSTANTIATE_TEST_SUITE_P(
    Under, RealLease,
    testing::Values(Case{"StalledGrants", {.stall = 0.02}},
                    Case{"ClockSteps", {.leak = 0.02, .clock_steps = true}},
                    Case{"DuplicateReleases", {.duplicate = 0.2}},
                    Case{"ReorderedReleases", {.reorder = 0.3}},
                    Case{"LateReleases", {.late = 0.02}}, Case{"DamagedReleases", {.damage = 0.5}},
                    Case{"Renewals", {.leak = 0.02, .reorder = 0.1, .renew = 0.3}},
                    Case{"SlotReuse", {.duplicate = 0.2, .late = 0.05, .reuse = 0.5}},
                    Case{"Restarts", {.reorder = 0.05, .restart = 0.005}},
                    Case{"OneCrashOnABusyObject", {.one_crash_on_busy_object = true}},
                    Case{"Everything", kEverything}),
    [](const auto& info) { return info.param.name; });

TEST(RealLeasePastItsLimits, OnlyWaitsLonger) {
  for (const lease::LeaseBook::Limits limits :
       {lease::LeaseBook::Limits{.sealed_windows = 3}, {.remembered_tokens = 1}}) {
    int late = 0;
    for (uint64_t seed = 0; seed < kSchedules; ++seed) {
      const Verdict verdict = run_schedule(real_design(limits), {}, kEverything, seed);
      ASSERT_EQ(verdict.freed_early, "") << "seed " << seed;
      ASSERT_TRUE(verdict.free_at_end) << "seed " << seed;
      late += verdict.held_late.empty() ? 0 : 1;
    }
    EXPECT_GT(late, 0) << "the limit was never reached";
  }
}

struct Failures {
  int early = 0;
  int late = 0;
  Duration longest_hold{0};
};

Failures count_failures(const DesignMaker& design, const Faults& faults,
                        uint64_t schedules = kSchedules) {
  Failures failures;
  for (uint64_t seed = 0; seed < schedules; ++seed) {
    const Verdict verdict = run_schedule(design, {}, faults, seed);
    failures.early += verdict.freed_early.empty() ? 0 : 1;
    failures.late += verdict.held_late.empty() ? 0 : 1;
    failures.longest_hold = std::max(failures.longest_hold, verdict.longest_hold);
  }
  return failures;
}

TEST(PlainPattern, IsRightWhenNothingGoesWrong) {
  const Failures failures = count_failures(plain_design(), {});
  EXPECT_EQ(failures.early + failures.late, 0);
}

TEST(PlainPattern, FreesEarlyOnADuplicateRelease) {
  EXPECT_GT(count_failures(plain_design(), {.duplicate = 0.02}).early, 0);
}

TEST(PlainPattern, HoldsLateAfterAStalledGrant) {
  EXPECT_GT(count_failures(plain_design(), {.lock_wait = 0.02}).late, 0);
  EXPECT_EQ(count_failures(unsealed_design(), {.lock_wait = 0.02}).late, 0);
}

TEST(PlainPattern, HoldsLateAfterOneCrashEvenWithSequenceTokens) {
  EXPECT_GT(count_failures(plain_design(), {.one_crash_on_busy_object = true}).late, 0);
  EXPECT_GT(count_failures(unsealed_design(), {.one_crash_on_busy_object = true}).late, 0);
}

// The table in journal/store/lease.md. Run it with --gtest_also_run_disabled_tests.
TEST(LeaseDesigns, DISABLED_Table) {
  const std::map<std::string, DesignMaker> designs{{"plain", plain_design()},
                                                   {"unsealed", unsealed_design()},
                                                   {"stretching", stretching_design()},
                                                   {"real", real_design()}};
  for (const auto& design : designs) {
    for (const Case& each : {Case{"none", {}}, Case{"duplicate", {.duplicate = 0.02}},
                             Case{"lock_wait", {.lock_wait = 0.02}}, Case{"stall", {.stall = 0.02}},
                             Case{"leak", {.leak = 0.02}}}) {
      const Failures failures = count_failures(design.second, each.faults, 1000);
      fmt::print("{:10} {:9} early {:4} late {:4} longest hold {} ms\n", design.first, each.name,
                 failures.early, failures.late, failures.longest_hold / 1ms);
      if (design.first == "real") {
        EXPECT_EQ(failures.early + failures.late, 0);
      }
    }
  }
}

}  // namespace
}  // namespace leasehold::model
