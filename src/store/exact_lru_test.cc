// Runs traffic through the store and through an exact LRU, and compares their misses. No value has
// bytes, so a node of any size costs little.
#include <fmt/core.h>
#include <gtest/gtest.h>

#include <cmath>
#include <list>
#include <map>
#include <random>
#include <unordered_map>

#include "store/test_store.h"

namespace leasehold::store {
namespace {

constexpr uint64_t kValue = 32 * kKiB;

class ExactLru {
 public:
  explicit ExactLru(uint64_t objects) : capacity_(objects) {}

  void put(uint64_t key) {
    if (order_.size() == capacity_) {
      places_.erase(order_.front());
      order_.pop_front();
    }
    places_[key] = order_.insert(order_.end(), key);
  }
  bool read(uint64_t key) {
    const auto place = places_.find(key);
    if (place != places_.end()) order_.splice(order_.end(), order_, place->second);
    return place != places_.end();
  }

 private:
  uint64_t capacity_;
  std::list<uint64_t> order_;
  std::unordered_map<uint64_t, std::list<uint64_t>::iterator> places_;
};

// When an object is read, in memories' worth of puts after its own.
using Delays = std::vector<double>;

struct Traffic {
  const char* name;
  double length;  // In memories' worth of puts.
  Delays (*delays)(double put_at, uint64_t number, std::mt19937_64& random);
  uint64_t group = 1;  // Objects in a row that share a shard.
};

struct Misses {
  uint64_t reads = 0;
  uint64_t store = 0;
  uint64_t exact = 0;
  double unread_share = 0;  // Of memory, at the end.
};

// The exact LRU has `exact_share` of the store's memory.
Misses run(const Traffic& traffic, const Policy* policy, uint64_t memory, double exact_share = 1) {
  const uint64_t fitting = memory / kValue;
  const auto objects = [&](double memories) {
    return static_cast<uint64_t>(memories * static_cast<double>(fitting));
  };
  const auto key = [&](uint64_t i) { return fmt::format("{{{}}}{}", i / traffic.group, i); };
  TestStore store(memory, {.policy = policy});
  LH_CHECK(store->hash_by(Hashing::kByGroup));
  ExactLru exact(objects(exact_share));
  std::mt19937_64 random(1);
  std::multimap<uint64_t, uint64_t> due;
  Misses misses;
  for (uint64_t i = 0; i < objects(traffic.length); ++i) {
    store.step_clock(100us);
    LH_CHECK(store.put_size(key(i), kValue));
    exact.put(i);
    const double put_at = static_cast<double>(i) / static_cast<double>(fitting);
    for (const double delay : traffic.delays(put_at, i, random)) due.emplace(i + objects(delay), i);
    for (; !due.empty() && due.begin()->first <= i; due.erase(due.begin())) {
      ++misses.reads;
      misses.store += store.touch(key(due.begin()->second)) ? 0 : 1;
      misses.exact += exact.read(due.begin()->second) ? 0 : 1;
    }
  }
  misses.unread_share = static_cast<double>(store->usage().unread) / static_cast<double>(memory);
  return misses;
}

Delays reread_twice(double /*put_at*/, uint64_t number, std::mt19937_64& /*random*/) {
  return number % 10 == 0 ? Delays{0, 0.75, 1.1} : Delays{0};
}

Delays four_passes(double /*put_at*/, uint64_t /*number*/, std::mt19937_64& /*random*/) {
  return {0, 0.22, 0.44, 0.66};
}

Delays after_an_abandoned_fill(double put_at, uint64_t number, std::mt19937_64& /*random*/) {
  if (put_at < 1) return {};
  return put_at > 3.5 && number % 10 == 0 ? Delays{0, 0.8} : Delays{0};
}

// A seventh is abandoned, which is about the share that costs the default policy most. The rest
// have up to four passes, at any distance up to half of memory.
Delays passes_and_abandoned(double /*put_at*/, uint64_t /*number*/, std::mt19937_64& random) {
  Delays delays(random() % 7 == 0 ? 0 : 1 + random() % 4);
  double at = 0;
  for (double& delay : delays) delay = at += std::uniform_real_distribution(0.0, 0.5)(random);
  return delays;
}

Delays a_tenth_read_late(double /*put_at*/, uint64_t number, std::mt19937_64& /*random*/) {
  return {number % 10 == 0 ? 1.7 : 0};
}

constexpr Traffic kRereadTwice{"reread twice", 3, reread_twice};
constexpr Traffic kRereadInGroups{"the same, in groups of 2,000", 3, reread_twice, 2000};
constexpr Traffic kFourPasses{"four passes", 3, four_passes};
constexpr Traffic kAbandonedFill{"after an abandoned fill", 5, after_an_abandoned_fill};
constexpr Traffic kMixed{"passes and abandoned", 5, passes_and_abandoned};
constexpr Traffic kReadLate{"a tenth read late", 4, a_tenth_read_late};
constexpr uint64_t kSmallNode = 128 * kMiB;

TEST(BesideExactLru, NoPolicyLosesWhatIsReadAgainInTimeAtAnyNodeSize) {
  for (const Policy* policy : {&kKeepUnread, &kLru}) {
    for (const uint64_t memory : {kSmallNode, 1100 * kMiB}) {
      if (kSanitized && memory != kSmallNode) continue;
      for (const Traffic& traffic : {kRereadTwice, kRereadInGroups, kFourPasses}) {
        const Misses misses = run(traffic, policy, memory);
        EXPECT_EQ(misses.exact, 0U);
        EXPECT_EQ(misses.store, 0U) << traffic.name << ", " << policy->name << ", " << memory;
      }
    }
  }
}

TEST(BesideExactLru, AbandonedObjectsAgeOut) {
  for (const Policy* policy : {&kKeepUnread, &kLru}) {
    const Misses misses = run(kAbandonedFill, policy, kSmallNode);
    EXPECT_EQ(misses.store, 0U) << policy->name;
    EXPECT_EQ(misses.unread_share, 0) << policy->name;
  }
}

TEST(BesideExactLru, EachPolicyDoesAsWellAsAnExactLruWithALittleLessMemory) {
  for (const auto& [policy, share] : {std::pair{&kLru, 0.97}, {&kKeepUnread, 0.8}}) {
    const Misses misses = run(kMixed, policy, kSanitized ? kSmallNode : kGiB, share);
    EXPECT_GT(misses.exact, 0U);
    EXPECT_LE(misses.store, misses.exact) << policy->name;
  }
}

TEST(BesideExactLru, TheDefaultSparesYoungUnreadObjectsThatLruLoses) {
  const Misses misses = run(kReadLate, &kKeepUnread, kSmallNode);
  EXPECT_GT(misses.exact, 0U);
  EXPECT_EQ(misses.store, 0U);
}

// The figures in journal/store/eviction.md. Run them with --gtest_also_run_disabled_tests.
TEST(BesideExactLru, DISABLED_Table) {
  for (const Traffic& traffic :
       {kRereadTwice, kRereadInGroups, kFourPasses, kAbandonedFill, kMixed, kReadLate}) {
    for (const uint64_t memory : {512 * kMiB, 4 * kGiB}) {
      const Misses lru = run(traffic, &kLru, memory);
      const Misses own = run(traffic, &kKeepUnread, memory);
      fmt::print("{}, {}: of {} reads, exact misses {}, lru {}, keep-unread {} ({:.2f} unread)\n",
                 traffic.name, format_size(memory), lru.reads, lru.exact, lru.store, own.store,
                 own.unread_share);
    }
  }
}

}  // namespace
}  // namespace leasehold::store
