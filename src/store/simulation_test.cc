// The real store on simulated memory: slots and records exist, and no byte of a value does.
#include <fmt/core.h>
#include <gtest/gtest.h>

#include <cmath>
#include <deque>
#include <random>

#include "store/test_store.h"

namespace leasehold::store {
namespace {

using Random = std::mt19937_64;
using Sizes = std::function<uint64_t(Random&, double progress)>;

uint64_t rollout_size(Random& random, double /*progress*/) {
  const uint64_t dice = random() % 100;
  if (dice < 30) return 16 + random() % 497;
  const bool large = dice >= 97;
  std::lognormal_distribution<double> size(std::log((large ? 320 : 12) * 1024), large ? 0.8 : 1);
  return static_cast<uint64_t>(size(random));
}

// From 4 KiB to 64 MiB and back, each size between three and five quarters of the trend.
uint64_t drifting_size(Random& random, double progress) {
  const double trend = std::exp2(12 + 14 * (1 - std::abs(1 - 2 * progress)));
  return static_cast<uint64_t>(trend * std::uniform_real_distribution(0.75, 1.25)(random));
}

struct Churn {
  double mean_use = 0;         // Payload over memory, weighted by bytes put.
  double least_use = 1;        // The same, at its lowest.
  double evicted_per_put = 0;  // Bytes for bytes.
  double refused = 0;          // Share of the bytes offered.
  double mean_extents = 0;
  size_t most_extents = 0;
  double nanoseconds_per_put = 0;
};

// Puts `turns` times the memory through a full store. One object in a hundred stays leased for two
// turns, and the rest are read once, a random while later, which shuffles the order of eviction.
class Churner {
 public:
  Churner(TestStore& store, Sizes sizes) : store_(store), sizes_(std::move(sizes)) {}

  Churn run(uint64_t turns) {
    const uint64_t memory = store_->capacity();
    while (offered_ < memory) put(sizes_(random_, 0));
    const uint64_t start = offered_;
    const uint64_t first = next_;
    const uint64_t evicted = store_.count(kEvictedBytes);
    const Time began = boot_time();
    Churn churn;
    uint64_t stored = 0;
    for (uint64_t sampled = start; offered_ - start < turns * memory;) {
      const uint64_t size = sizes_(random_, share(offered_ - start, turns * memory));
      const size_t extents = put(size);
      stored += extents > 0 ? size : 0;
      churn.mean_extents += static_cast<double>(extents);
      churn.most_extents = std::max(churn.most_extents, extents);
      if (offered_ - sampled < memory / 256) continue;
      churn.mean_use += use() * share(offered_ - std::exchange(sampled, offered_), turns * memory);
      churn.least_use = std::min(churn.least_use, use());
    }
    churn.nanoseconds_per_put = share((boot_time() - began).count(), next_ - first);
    churn.mean_extents /= static_cast<double>(next_ - first);
    churn.evicted_per_put = share(store_.count(kEvictedBytes) - evicted, stored);
    churn.refused = 1 - share(stored, offered_ - start);
    return churn;
  }

  // Puts kept objects until one is refused. The drift's are about 1 MiB.
  double use_at_first_refusal() {
    while (store_.put_size(key(next_++), sizes_(random_, 0.29), {.keep = true})) {
    }
    return use();
  }

  static std::string key(uint64_t number) { return fmt::format("rollout/{:016x}", number); }

 private:
  static double share(uint64_t part, uint64_t whole) {
    return static_cast<double>(part) / static_cast<double>(whole);
  }
  double use() const { return share(store_.count(kPayloadBytes), store_->capacity()); }

  // Gives the number of extents, or 0 if the put was refused.
  size_t put(uint64_t size) {
    const uint64_t memory = store_->capacity();
    const std::string name = key(next_++);
    offered_ += size;
    store_.step_clock(Duration(static_cast<int64_t>(1e9 * share(size, memory))));
    for (; !leases_.empty() && leases_.front().first <= offered_; leases_.pop_front()) {
      store_.release(leases_.front().second);
    }
    for (; !reads_.empty() && reads_.begin()->first <= offered_; reads_.erase(reads_.begin())) {
      store_.touch(key(reads_.begin()->second));
    }
    if (!store_.put_size(name, size)) return 0;
    if (random_() % 100 == 0) {
      leases_.emplace_back(offered_ + 2 * memory, *store_.lease(name));
    } else {
      reads_.emplace(offered_ + random_() % (memory / 8), next_ - 1);
    }
    return store_.find(name)->extents.size();
  }

  TestStore& store_;
  Sizes sizes_;
  Random random_{1};
  uint64_t next_ = 0;
  uint64_t offered_ = 0;
  std::deque<std::pair<uint64_t, TestLease>> leases_;
  absl::btree_multimap<uint64_t, uint64_t> reads_;
};

TEST(SimulatedStore, StaysUsableOnRolloutsAndAsSizesDrift) {
  if (kSanitized) GTEST_SKIP() << "it measures, and the smaller tests run the same code";
  for (const Sizes& sizes : {Sizes(rollout_size), Sizes(drifting_size)}) {
    TestStore store(kGiB / 4);
    Churner churner(store, sizes);
    const Churn churn = churner.run(6);
    EXPECT_LE(churn.evicted_per_put, 1.1);
    EXPECT_EQ(churn.refused, 0);
    EXPECT_GE(churner.use_at_first_refusal(), 0.97);
  }
}

TEST(SimulatedStore, Addresses400GigabytesThroughARestart) {
  constexpr uint64_t kMemory = 400'000'000'000;
  TestStore store(kMemory);
  Random random(1);
  std::vector<TestLease> stored;
  for (uint64_t size = 5 * kGiB + 1; store->usage().free > 0; size = 1 + random() % (64 * kMiB)) {
    const std::string key = std::to_string(stored.size());
    ASSERT_TRUE(store.put_size(key, std::min(size, store->usage().free), {.keep = true}));
    stored.push_back(*store.find(key));
  }
  ASSERT_TRUE(store.restart().ok());
  EXPECT_EQ(store->usage().kept, kMemory);
  EXPECT_EQ(stored.front().size, 5 * kGiB + 1);
  for (size_t i = 0; i < stored.size(); ++i) {
    const std::optional<TestLease> found = store.find(std::to_string(i));
    ASSERT_TRUE(found && found->extents == stored[i].extents && found->size == stored[i].size);
    ASSERT_TRUE(store.memory().geometry().is_stamp(found->stamp_offset));
  }
}

void study(const char* name, uint64_t memory, const Sizes& sizes, uint64_t turns) {
  TestStore store(memory);
  Churner churner(store, sizes);
  const Churn churn = churner.run(turns);
  const uint64_t objects = store.count(kObjects);
  fmt::print(
      "{}: use {:.4f} (least {:.4f}), evicted/put {:.3f}, refused {:.4f}, extents {:.3f} (most "
      "{}), "
      "{:.0f} ns a put, {} objects with {} bytes of metadata beyond the key\n",
      name, churn.mean_use, churn.least_use, churn.evicted_per_put, churn.refused,
      churn.mean_extents, churn.most_extents, churn.nanoseconds_per_put, objects,
      store.count(kMetadataBytes) / objects - Churner::key(0).size());
  ASSERT_TRUE(store.restart().ok());
  EXPECT_EQ(store.count(kObjects), objects);
  fmt::print("{}: use {:.4f} at the first refusal\n", name, churner.use_at_first_refusal());
}

// Turns a store over nine times with values of about 20 KB and, once it is full, `large` ones that
// come at random and make up `share` of the bytes. Each is read once, a while later. Gives how many
// pieces each large value had in the last four turns, in order.
std::vector<size_t> pieces_of_large(uint64_t memory, uint64_t large, double share) {
  constexpr double kMeanSmall = 33'000;
  TestStore store(memory);
  Random random(1);
  std::lognormal_distribution<double> small(std::log(20'000), 1);
  std::bernoulli_distribution is_large(share / (1 - share) * kMeanSmall /
                                       static_cast<double>(large));
  absl::btree_multimap<uint64_t, uint64_t> reads;
  std::vector<size_t> pieces;
  for (uint64_t next = 0, offered = 0; offered < 9 * memory; ++next) {
    const uint64_t size =
        offered > memory && is_large(random) ? large : static_cast<uint64_t>(small(random)) + 1;
    offered += size;
    store.step_clock(Duration(size / 2));
    for (; !reads.empty() && reads.begin()->first <= offered; reads.erase(reads.begin()))
      store.touch(Churner::key(reads.begin()->second));
    LH_CHECK(store.put_size(Churner::key(next), size));
    reads.emplace(offered + random() % std::min(1000 * kMiB, memory / 4), next);
    if (offered >= 5 * memory && size == large)
      pieces.push_back(store.find(Churner::key(next))->extents.size());
  }
  std::ranges::sort(pieces);
  return pieces;
}

TEST(SimulatedStore, DoesNotMakeALargeValueOfDust) {
  if (kSanitized) GTEST_SKIP() << "it measures, and the smaller tests run the same code";
  constexpr uint64_t kLarge = 16 * kMiB;
  const std::vector<size_t> pieces = pieces_of_large(kGiB / 2, kLarge, 0.11);
  ASSERT_FALSE(pieces.empty());
  EXPECT_GE(kLarge / pieces.back(), 20'000) << pieces.back();
}

// The figures in journal/store/allocator.md. Run them with --gtest_also_run_disabled_tests.
TEST(AllocatorStudy, DISABLED_Rollouts) { study("rollouts", 4 * kGiB, rollout_size, 20); }
TEST(AllocatorStudy, DISABLED_Drift) { study("drift", 4 * kGiB, drifting_size, 28); }
TEST(AllocatorStudy, DISABLED_FullSize) { study("400 GB", 400'000'000'000, rollout_size, 3); }
TEST(AllocatorStudy, DISABLED_LargeValues) {
  for (const uint64_t memory : {16 * kGiB, 4 * kGiB}) {
    for (const uint64_t large : {16 * kMiB, 128 * kMiB}) {
      for (const double share : {0.11, 0.5}) {
        const std::vector<size_t> pieces = pieces_of_large(memory, large, share);
        fmt::print("{} values, {} of {}: {} pieces (p90 {})\n", format_size(large), share,
                   format_size(memory), pieces[pieces.size() / 2], pieces[pieces.size() * 9 / 10]);
      }
    }
  }
}

}  // namespace
}  // namespace leasehold::store
