#include "store/store.h"

#include <gtest/gtest.h>

#include <map>
#include <random>
#include <thread>

#include "store/test_store.h"

namespace leasehold::store {
namespace {

constexpr lease::Timing kTiming{.ttl = 1s, .skew = 100ms};

// Random operations on a small store that stays full, beside a map of what it should hold.
class ModelRun {
 public:
  explicit ModelRun(uint64_t seed)
      : random_(seed),
        store_(kMemory, {.timing = kTiming,
                         .policy = seed % 2 == 0 ? Options{}.policy : &kLru,
                         .before_eviction = [this](std::string_view key, Version) {
                           evicted(std::string(key));
                         }}) {}

  void step() {
    const std::string key = "key" + std::to_string(random_() % 150);
    const uint64_t dice = random_() % 1000;
    if (dice < 400) return put(key);
    if (dice < 640) return lease(key);
    if (dice < 840) return release();
    if (dice < 890) return remove(key);
    if (dice < 995) return store_.pass(Duration(random_() % Duration(40ms).count()));
    restart();
  }

  void check() {
    for (const auto& [key, entry] : model_) {
      const bool ended = store_.now() >= entry.deadline;
      ASSERT_TRUE(store_.read(store_.find(key)) ==
                  (ended ? std::nullopt : std::optional(entry.value)))
          << key;
    }
    for (const Holder& holder : holders_) {
      ASSERT_TRUE(!live(holder) || store_.read(holder.lease) == holder.value) << holder.key;
    }
  }

  void check_that_nothing_leaked() {
    EXPECT_GT(evictions_, 100U);
    while (!model_.empty()) remove(std::string(model_.begin()->first));
    store_.pass(kTiming.ttl + kTiming.skew);
    EXPECT_EQ(store_->usage().free, kMemory);
    EXPECT_EQ(store_.count(kObjects) + store_.count(kPayloadBytes) + store_.count(kSealedWindows),
              0U);
  }

 private:
  static constexpr uint64_t kMemory = 256 * kKiB;

  struct Entry {
    std::string value;
    bool keep = false;
    Time deadline = kNever;
    uint64_t write = 0;
  };
  struct Holder {
    std::string key;
    std::string value;
    uint64_t write = 0;
    TestLease lease;
    Time granted{0};
    bool can_release = true;
    bool released = false;
  };

  bool live(const Holder& holder, Duration margin = kTiming.skew / 2) const {
    return !holder.released && store_.now() < holder.granted + kTiming.ttl + margin;
  }

  void evicted(const std::string& key) {
    ++evictions_;
    const Entry entry = model_.at(key);
    EXPECT_FALSE(entry.keep) << key;
    for (const Holder& holder : holders_) EXPECT_FALSE(holder.write == entry.write && live(holder));
    model_.erase(key);
  }

  // The most that leases and retention may hold back.
  uint64_t unevictable() const {
    std::map<uint64_t, uint64_t> sizes;
    for (const auto& [key, entry] : model_) {
      if (entry.keep && store_.now() - kTiming.skew < entry.deadline) {
        sizes[entry.write] = entry.value.size();
      }
    }
    for (const Holder& holder : holders_) {
      if (live(holder, kTiming.skew)) sizes[holder.write] = holder.value.size();
    }
    uint64_t total = 0;
    for (const auto& [write, size] : sizes) total += footprint(size);
    return total;
  }

  void put(const std::string& key) {
    const size_t size = random_() % (size_t{1} << (random_() % 18));
    const Retention retention{.keep = random_() % 8 == 0, .ttl = random_() % 5 == 0 ? 300ms : 0ms};
    const std::string value = test_value(++writes_, size);
    const uint64_t evictions = evictions_;
    if (!store_.put(key, value, retention)) {
      EXPECT_GT(unevictable() + footprint(size), kMemory) << "a put that fits was refused";
      EXPECT_EQ(evictions_, evictions) << "a refused put evicted";
      return;
    }
    model_[key] = {value, retention.keep,
                   retention.ttl > 0s ? store_.now() + retention.ttl : kNever, writes_};
  }

  void lease(const std::string& key) {
    const auto entry = model_.find(key);
    const std::optional<TestLease> lease = store_.lease(key);
    ASSERT_EQ(lease.has_value(), entry != model_.end() && store_.now() < entry->second.deadline);
    if (!lease) return;
    std::erase_if(holders_, [&](const Holder& old) { return store_.now() > old.granted + 2s; });
    holders_.push_back({key, entry->second.value, entry->second.write, *lease, store_.now()});
  }

  // Any holder may release, so releases come late, twice or never.
  void release() {
    for (int i = 0; i < 4 && !holders_.empty(); ++i) {
      Holder& holder = holders_[holders_.size() - 1 - random_() % holders_.size() / (1 + 4 * i)];
      if (!holder.can_release) continue;
      store_.release(holder.lease);
      holder.released = true;
    }
  }

  void remove(const std::string& key) {
    store_.remove(key);
    model_.erase(key);
    EXPECT_FALSE(store_.find(key));
  }

  void restart() {
    ASSERT_TRUE(store_.restart().ok());
    for (Holder& holder : holders_) holder.can_release = false;
  }

  std::mt19937_64 random_;
  std::map<std::string, Entry> model_;
  std::vector<Holder> holders_;
  uint64_t writes_ = 0;
  uint64_t evictions_ = 0;
  TestStore store_;
};

// A run's seed is its number, so --gtest_repeat goes on to new ones.
TEST(Store, AgreesWithAMapUnderRandomOperationsAndRestarts) {
  static uint64_t seed = 0;
  for (int run = 0; run < (kSanitized ? 2 : 8) && !HasFailure(); ++run, ++seed) {
    SCOPED_TRACE("seed " + std::to_string(seed));
    ModelRun model(seed);
    for (int step = 0; step < 5000 && !HasFailure(); ++step) {
      model.step();
      if (step % 16 == 0) model.check();
    }
    model.check_that_nothing_leaked();
  }
}

TEST(Store, ChangesTheStampBeforeBytesCanBeReused) {
  TestStore store(64 * kKiB, {.timing = kTiming});
  ASSERT_TRUE(store.put("key", "value"));
  const std::optional<TestLease> lease = store.lease("key");
  store.remove("key");
  EXPECT_EQ(store.read(lease), "value");
  EXPECT_LT(store->usage().free, 64 * kKiB);
  store.pass(kTiming.ttl + kTiming.skew);
  EXPECT_EQ(store->usage().free, 64 * kKiB);
  EXPECT_EQ(store.read(lease), std::nullopt);
}

TEST(Store, ALeakedLeaseEndsWithinTheSkewBoundOnTheStoresOwnTick) {
  for (Duration phase = 0s; phase < 10ms; phase += 700us) {
    TestStore store(64 * kKiB, {.timing = kTiming});
    ASSERT_TRUE(store.put("key", "value"));
    store.step_clock(phase);
    const Time granted = store.now();
    ASSERT_TRUE(store.lease("key"));
    for (int i = 0; i < 1000 && store->usage().leased > 0; ++i) {
      store.touch("key");
      store.pass(store->options().tick());
    }
    EXPECT_GE(store.now() - granted, kTiming.ttl + kTiming.skew / 2);
    EXPECT_LE(store.now() - granted, kTiming.ttl + kTiming.skew);
  }
}

TEST(Store, AFullTableEvictsForASlotAndRefusesNewKeysWhenAllAreKept) {
  TestStore store(64 * kMiB, {}, 1);
  const uint64_t slots = (store.memory().geometry().slots - kSlotsForOverwrites) * kShards;
  for (uint64_t i = 0; i < 2 * slots; ++i) ASSERT_TRUE(store.put(std::to_string(i), ""));
  uint64_t kept = 0;
  for (uint64_t i = 0; i < 2 * slots; ++i) {
    kept += store.put("kept" + std::to_string(i), "x", {.keep = true}) ? 1 : 0;
  }
  EXPECT_EQ(kept, slots);
  EXPECT_EQ(store->usage().free, 64 * kMiB - slots * kGranule);
  for (int i = 0; i < 100; ++i) EXPECT_TRUE(store.put("kept0", "y", {.keep = true}));
}

TEST(Store, ReadersOfOldVersionsLeaveAFullTableRoomForOtherOverwritesAndForTombstones) {
  for (const bool in_cluster : {false, true}) {
    TestStore store(64 * kMiB, {}, 1);
    if (in_cluster) store->keep_room_for_pages();
    std::vector<std::string> keys;
    for (uint64_t i = 0; i < 2 * store.memory().geometry().slots * kShards; ++i) {
      if (store.put(std::to_string(i), "x", {.keep = true})) keys.push_back(std::to_string(i));
    }
    for (size_t i = 0; i < keys.size() / 2; ++i) {
      store.lease(keys[i]);
      store.put(keys[i], "y", {.keep = true});
    }
    EXPECT_TRUE(store.put(keys.back(), "y", {.keep = true}));
    const Key absent("absent");
    Guard(*store).lock(shard_of(absent.partition())).keep_tombstones(absent.partition(), true);
    EXPECT_TRUE(store.remove(absent.text));
  }
}

TEST(Store, AFullTableTakesItsSlotsFromPartitionsThatAreNotSpared) {
  TestStore store(64 * kMiB, {}, 1);
  const auto is_spared = [](PartitionId id) { return id / kShards % 2 == 0; };
  const uint64_t slots = store.memory().geometry().slots * kShards;
  for (uint64_t i = 0; i < 2 * slots; ++i) ASSERT_TRUE(store.put(std::to_string(i), ""));
  for (PartitionId id = 0; id < kPartitions; ++id) {
    Guard guard(*store);
    guard.lock(shard_of(id)).keep_tombstones(id, is_spared(id));
    guard.lock(shard_of(id)).spare_for_slots(id, is_spared(id));
  }
  const uint64_t before = store.count(kEvictions);
  for (uint64_t i = 0; i < slots / 8; ++i)
    ASSERT_TRUE(store.put("kept" + std::to_string(i), "", {.keep = true}));
  EXPECT_EQ(store.count(kEvictions) - before, slots / 8);
}

TEST(Store, APutThatCannotFitAmongSmallKeptObjectsEvictsNothing) {
  TestStore store(kMiB);
  for (uint64_t i = 0; i < kMiB / 256; ++i) {
    ASSERT_TRUE(store.put_size(std::to_string(i), 256, {.keep = i % 2 == 0}));
  }
  const bool stored = store.put_size("large", 100 * kKiB);
  EXPECT_LE(store.count(kEvictedBytes), stored ? 110 * kKiB : 0);
}

TEST(Store, GrantsRacingWithEvictionKeepTheirBytes) {
  TestStore store(64 * kKiB);
  std::atomic<bool> done{false};
  std::atomic<uint64_t> reads{0};
  std::vector<std::jthread> readers(3);
  for (std::jthread& reader : readers) {
    reader = std::jthread([&] {
      for (uint64_t i = 0; !done; ++i) {
        const std::optional<TestLease> lease = store.lease(std::to_string(i % 32));
        if (!lease) continue;
        EXPECT_TRUE(store.read(lease) == test_value(i % 32, 4000));
        store.release(*lease);
        ++reads;
      }
    });
  }
  for (uint64_t i = 0; (i < 20'000 || reads < 20'000) && !HasFailure(); ++i) {
    EXPECT_TRUE(store.put(std::to_string(i % 32), test_value(i % 32, 4000)));
  }
  done = true;
}

}  // namespace
}  // namespace leasehold::store
