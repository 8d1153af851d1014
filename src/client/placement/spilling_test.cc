#include "client/placement/spilling.h"

#include <gtest/gtest.h>

#include <random>

#include "base/prefixed.h"

namespace leasehold::client {
namespace {

using Better = std::vector<NodeSet>;

// The first is the home. Each chain is the one node of its number.
Comparison compared(const std::vector<Outlook>& outlooks, Time now = Time(0),
                    Time slow_until = Time::min()) {
  std::vector<Standing> chains;
  chains.reserve(outlooks.size());
  for (const Outlook& outlook : outlooks)
    chains.push_back({{chains.size()}, outlook, true, chains.empty()});
  return Comparison::of(chains, now, slow_until);
}

Outlook losing(Age age) { return {age, Outlook::kMostlyAtRisk}; }
Outlook waiting(uint32_t ms, uint8_t busy = 100) { return {.wait = Age(ms), .busy = busy}; }

TEST(Spilling, AHomeThatLosesUnreadValuesGivesWayToAChainThatIsMuchBetter) {
  EXPECT_EQ(compared({losing(1s), losing(1s), {}}).better, Better{{2}});
  EXPECT_EQ(compared({losing(1s), losing(3s), losing(1s)}).better, Better{{1}});
  EXPECT_EQ(compared({losing(1s), {Age(1100)}}).better, Better{{1}});
}

TEST(Spilling, ItStaysAmongChainsThatAreAlikeOrWhoseOwnVictimsAreYounger) {
  EXPECT_EQ(compared({losing(1s), losing(Age(1900)), losing(Age(800))}).better, Better{});
  EXPECT_EQ(compared({{1s, Outlook::kAtRisk}, {Age(1500)}}).better, Better{});
  EXPECT_EQ(compared({losing(1h), {1s}}).better, Better{});
  EXPECT_EQ(compared({{1s}, {}}).better, Better{});
}

TEST(Spilling, TheLastRoomIsLeftOnlyWhileAnotherChainHasFarMore) {
  EXPECT_EQ(compared({{.open = 20}, {.open = 200}}).better, Better{{1}});
  EXPECT_EQ(compared({{.open = 2}, {.open = 40}}).better, Better{});
  EXPECT_EQ(compared({{.open = 40}, {}}).better, Better{});
}

TEST(Spilling, ASlowHomeIsLeftUnlessMostChainsAreSlow) {
  EXPECT_EQ(compared({waiting(50), waiting(2, 30), waiting(3, 40), waiting(60)}).better,
            (Better{{1}, {2}}));
  EXPECT_EQ(compared({waiting(1100), waiting(2), waiting(50), waiting(200)}).better, Better{});
}

TEST(Spilling, WhereAllLinksAreSlowOnlyAHomeThatCannotKeepUpIsLeft) {
  EXPECT_EQ(compared({waiting(700), waiting(80, 60), waiting(90, 70)}).better, (Better{{1}, {2}}));
  EXPECT_EQ(compared({waiting(700, 70), waiting(0, 0), waiting(0, 0)}).better, Better{});
}

TEST(Spilling, ASlowHomeIsTriedAgainOnlyAfterSeveralOfItsWaits) {
  const Time until = compared({waiting(300), waiting(2)}).slow_until;
  const Comparison meanwhile = compared({waiting(300, 10), waiting(2)}, Time(1s), until);
  EXPECT_EQ(meanwhile.better, Better{{1}});
  EXPECT_EQ(compared({waiting(300, 10), waiting(2)}, Time(3s), meanwhile.slow_until).better,
            Better{});
}

TEST(Spilling, ChainsThatAreTooSlowToAnswerDrawNoPutFromASlowHome) {
  const std::vector<Standing> chains{
      {{0}, waiting(300), true, true}, {{1}, {}, false}, {{2}, {}, false}, {{3}, waiting(1)}};
  EXPECT_EQ(Comparison::of(chains, Time(0)).better, Better{});
}

TEST(Spilling, SomeChainIsAlwaysWithinTheBounds) {
  std::mt19937 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  for (int trial = 0; trial < 10'000; ++trial) {
    std::vector<Outlook> chains(1 + random() % 4);
    for (Outlook& chain : chains) {
      chain = {Age(random() >> random() % 32), static_cast<Outlook::Unread>(random() % 3),
               static_cast<uint8_t>(random()), Age(random() % 1000),
               static_cast<uint8_t>(70 + random() % 30)};
    }
    const Spill bounds = compared(chains).bounds;
    ASSERT_FALSE(std::ranges::all_of(chains, [&](Outlook it) { return bounds.applies_to(it); }));
  }
}

struct Job {
  std::string prefix;
};

// Whether a comparison for one prefix is taken to hold for the other.
bool carries_over(const std::vector<Job>& jobs, const std::string& from, std::string_view to) {
  const Standing chain{{0}, losing(1s), true, true, bytes_that_decide_job(jobs, from + "name")};
  Spilling spilling;
  spilling.note({from}, Comparison::of({&chain, 1}, Time(0)));
  return spilling.last({to}, Time(0)).bounds != Spill::at_any_risk();
}

TEST(Spilling, AComparisonHoldsForTheKeysThatShareItsRoomAndNoOthers) {
  const std::vector<Job> jobs{{"job1-"}, {"job2-"}, {"team/a/"}, {"team/b/"}};
  const std::vector<std::string> prefixes{"",         "job",     "job1-",  "job1-x/",
                                          "job2-",    "job3-",   "team/",  "team/a/1",
                                          "team/a/2", "team/b/", "team/c", "unrelated"};
  for (const std::string& from : prefixes) {
    for (const std::string& to : prefixes) {
      if (job_of(jobs, from) != job_of(jobs, to)) {
        EXPECT_FALSE(carries_over(jobs, from, to)) << from << " " << to;
      } else if (job_of(jobs, from) != nullptr || from == to) {
        EXPECT_TRUE(carries_over(jobs, from, to)) << from << " " << to;
      }
      EXPECT_TRUE(carries_over({}, from, to));
    }
  }
  EXPECT_TRUE(carries_over(jobs, "step1/", "step2/"));
}

TEST(Spilling, AComparisonHoldsOnlyForItsHostAndForValuesThatWerePutBeforeIt) {
  Spilling spilling;
  spilling.note({"a/", "own"}, compared({losing(1s), losing(1s)}));
  EXPECT_FALSE(spilling.last({"a/", "own"}, Time(900ms)).bounds.applies_to(losing(1s)));
  EXPECT_TRUE(spilling.last({"a/", "own"}, Time(1100ms)).bounds.applies_to(losing(1s)));
  EXPECT_EQ(spilling.last({"a/", "other"}, Time(0)).bounds, Spill::at_any_risk());
}

TEST(Spilling, AComparisonHoldsForNoValueThatIsMuchSmallerThanItsOwn) {
  Spilling spilling;
  const auto bounds_for = [&](uint64_t size) {
    return spilling.last({"a/", "", size}, Time(0)).bounds;
  };
  const Comparison tight = compared({losing(8s), losing(8s)});
  const Comparison lax = compared({losing(1s), losing(1s)});
  spilling.note({"a/", "", 20 * kMiB}, lax);
  EXPECT_EQ(bounds_for(10 * kMiB), Spill::at_any_risk());
  spilling.note({"a/", "", kKiB}, tight);
  EXPECT_EQ(bounds_for(20 * kMiB), tight.bounds);
  spilling.note({"a/", "", 20 * kMiB}, lax);
  EXPECT_EQ(bounds_for(0), tight.bounds);
  EXPECT_EQ(bounds_for(30 * kMiB), lax.bounds);
}

TEST(Spilling, AComparisonLapsesAndSoonerUnderAnotherMap) {
  Spilling spilling;
  spilling.note({.epoch = 0}, compared({losing(1h), losing(1h)}));
  EXPECT_FALSE(spilling.last({.epoch = 0}, Time(1s)).bounds.applies_to(losing(1h)));
  EXPECT_TRUE(spilling.last({.epoch = 0}, Time(11s)).bounds.applies_to(losing(1h)));
  EXPECT_FALSE(spilling.last({.epoch = 1}, Time(100ms)).bounds.applies_to(losing(1h)));
  EXPECT_TRUE(spilling.last({.epoch = 1}, Time(1s)).bounds.applies_to(losing(1h)));
}

TEST(Spilling, OnlyAWriterThatHasLeftHomeComparesAgainUnasked) {
  Spilling spilling;
  spilling.note({"a/"}, compared({losing(1s), losing(1s)}));
  EXPECT_FALSE(spilling.take_recheck({"a/"}, Time(1h)));
  spilling.note({"a/"}, compared({losing(1s), {}}));
  EXPECT_FALSE(spilling.take_recheck({"a/"}, Time(100ms)));
  EXPECT_TRUE(spilling.take_recheck({"a/"}, Time(300ms)));
  EXPECT_FALSE(spilling.take_recheck({"a/"}, Time(300ms)));
}

}  // namespace
}  // namespace leasehold::client
