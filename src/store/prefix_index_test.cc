#include "store/prefix_index.h"

#include <fmt/core.h>
#include <gtest/gtest.h>

#include <random>
#include <set>

#include "store/test_store.h"

namespace leasehold::store {
namespace {

struct Listing {
  std::multiset<std::string> keys;
  uint64_t partitions = 0;  // That were scanned.
  uint64_t looked_at = 0;   // Entries.
};

Listing list(Store& store, std::string_view prefix, size_t page) {
  Listing listing;
  for (uint32_t number = 0; number < kShards; ++number) {
    Guard guard(store);
    const Shard& shard = guard.lock(number);
    const PrefixIndex::Partitions matching = shard.partitions_with(prefix);
    listing.partitions += matching.count();
    std::vector<Object> entries;
    for (size_t own = 0; own < matching.size(); ++own) {
      for (uint64_t from = 0; matching[own] && from < kEndPosition;)
        from = shard.scan(own * kShards + number, prefix, from, page, entries);
    }
    listing.looked_at += entries.size();
    for (const Object entry : entries) {
      if (shard.readable(entry) && entry.key().starts_with(prefix))
        listing.keys.emplace(entry.key());
    }
  }
  return listing;
}

// Few letters make keys that are prefixes of each other, and one group fills one partition.
TEST(PrefixIndex, AgreesWithASetAsItGrowsAndShrinksAndRestarts) {
  TestStore store(64 * kMiB);
  ASSERT_TRUE(store->hash_by(Hashing::kByGroup));
  std::mt19937_64 random(1);
  const auto some_key = [&](size_t longest) {
    std::string key = std::array{"{group}", "", "a long start that many keys share/"}[random() % 3];
    for (size_t i = random() % longest + 1; i > 0; --i) key += "\0a\xff"[random() % 3];
    return key;
  };
  std::set<std::string> model;
  for (const size_t wanted : {12'000, 300, 6'000, 9'000, 5'000, 0, 100}) {
    while (model.size() < wanted) ASSERT_TRUE(store.put(*model.insert(some_key(12)).first, ""));
    while (model.size() > wanted) {
      const auto gone = model.lower_bound(some_key(12));
      ASSERT_TRUE(store.remove(model.extract(gone == model.end() ? model.begin() : gone).value()));
    }
    // The next keys come and go while the index has only some of the recovered slots.
    if (wanted == 6'000) {
      ASSERT_TRUE(store.restart().ok());
    }
    for (int tick = 0; tick < 8; ++tick) store.pass(20ms);
    for (int query = 0; query < 40; ++query) {
      const std::string prefix = query == 0 ? "" : some_key(6);
      std::multiset<std::string> expected;
      for (auto key = model.lower_bound(prefix); key != model.end() && key->starts_with(prefix);)
        expected.insert(*key++);
      ASSERT_TRUE(list(*store, prefix, 1 + random() % 100).keys == expected) << printable(prefix);
    }
  }
}

TEST(PrefixIndex, AScanLooksOnlyAtMatchesAmongManyOthers) {
  TestStore store(64 * kMiB);
  for (int i = 0; i < 100'000; ++i)
    ASSERT_TRUE(store.put(fmt::format("step/{}/{}", i / 100, i), ""));
  for (int start = 0; start < 2; ++start) {
    const Listing listing = list(*store, "step/41/", 256);
    EXPECT_EQ(listing.keys.size(), 100U);
    EXPECT_LE(listing.partitions, 100U);
    EXPECT_EQ(listing.looked_at, 100U);
    ASSERT_TRUE(store.restart().ok());
    for (int tick = 0; tick < 20; ++tick) store.pass(20ms);
  }
}

// Survivors of earlier keys must not each hold on to a bucket.
TEST(PrefixIndex, StaysUnder24BytesAnObjectWhileKeysComeAndGo) {
  constexpr uint32_t kLive = 20'000;
  for (const bool in_order : {true, false}) {
    segment::PrivateMemory memory(segment::Geometry::for_memory(kGiB, 0));
    Table table(memory, 0);
    Mender mender(table, {});
    PrefixIndex index(table, mender);
    std::mt19937_64 random(1);
    std::vector<Object> live;
    for (uint64_t i = 0; i < uint64_t{10} * kLive; ++i) {
      const std::string key = fmt::format("rollout/{:016x}", in_order ? i : random());
      live.emplace_back(table.create({.key = key}, 0, {})).set_state(State::kLive);
      index.insert(live.back(), 0);
      if (live.size() <= kLive) continue;
      std::swap(live[random() % live.size()], live.back());
      index.erase(live.back());
      table.destroy(live.back());
      live.pop_back();
    }
    EXPECT_LE(index.bytes(), 24 * kLive) << in_order;
  }
}

TEST(PrefixIndex, KeysThatComeInOrderFillTheirBuckets) {
  constexpr uint32_t kKeys = 20'000;
  segment::PrivateMemory memory(segment::Geometry::for_memory(kGiB, 0));
  Table table(memory, 0);
  Mender mender(table, {});
  PrefixIndex index(table, mender);
  for (uint32_t i = 0; i < kKeys; ++i) {
    const Object object = table.create({.key = fmt::format("rollout/{:08}", i)}, 0, {});
    object.set_state(State::kLive);
    index.insert(object, 0);
  }
  EXPECT_LE(index.bytes(), 12 * kKeys);
}

// The figures in journal/store/prefixes.md. Run them with --gtest_also_run_disabled_tests.
TEST(PrefixIndex, DISABLED_FillAndRestart) {
  constexpr uint64_t kCount = 15'000'000;
  for (const bool in_order : {true, false}) {
    TestStore store(kGiB * 2);
    std::mt19937_64 random(1);
    const Time began = boot_time();
    for (uint64_t i = 0; i < kCount; ++i)
      store.put_size(fmt::format("rollout/{:016x}", in_order ? i : random()), 64);
    const Time filled = boot_time();
    const uint64_t metadata = store.count(kMetadataBytes);
    ASSERT_TRUE(store.restart().ok());
    fmt::print("keys {}: {} ns a put, {} ns of one thread to recover, {} B of metadata\n",
               in_order ? "in order" : "at random", (filled - began).count() / kCount,
               (boot_time() - filled).count() / kCount, metadata / kCount);
  }
}

}  // namespace
}  // namespace leasehold::store
