// Random puts of jobs and of other keys on a full store, with a check of what each one evicts.
#include <gtest/gtest.h>

#include <random>

#include "store/test_store.h"

namespace leasehold::store {
namespace {

class VictimsOfRandomPuts : public testing::TestWithParam<int> {
 protected:
  static constexpr uint64_t kMemory = 2 * kMiB;

  VictimsOfRandomPuts() { store_->set_owners(owners_); }

  // In the order in which a node does it.
  bool put(const std::string& key, uint64_t size, bool keep) {
    {
      Guard guard(*store_);
      Shard& shard = guard.lock(shard_of(store_->partition_of(hash_key(key))));
      if (shard.crowds_other_jobs(key, 0) ||
          !shard.could_create(Need::kNewKey, record_size({.key = key}, size, 1)))
        return false;
    }
    Account* job = account_of(owners_, key);
    const Prices& prices = store_->prices();
    if (job != nullptr && !store_->charge(*job, prices.cost(size, prices.slots(key, 0)), 0, 4))
      return false;
    return store_.put_size(key, size, {.keep = keep});
  }

  uint64_t evictable_of_no_job() const {
    return store_->usage().evictable - store_->accounts().sheltered_bytes();
  }

  void note_victim(std::string_view key) {
    ++victims_;
    if (const Account* job = account_of(owners_, key); job != nullptr && job->excess() == 0)
      sheltered_victims_.emplace_back(key);
  }

  std::mt19937_64 random_{static_cast<uint64_t>(GetParam())};
  Owners owners_{{"a/", kMemory / 4}, {"b/", kMemory / 2}};
  uint64_t victims_ = 0;
  std::vector<std::string> sheltered_victims_;
  TestStore store_{
      kMemory, {.before_eviction = [this](std::string_view key, Version) { note_victim(key); }}};
};

TEST_P(VictimsOfRandomPuts, InFullMemoryAreNeededAndAreAnotherJobsOnlyIfNoOthersAreLeft) {
  std::vector<std::string> kept;
  uint64_t ahead = 0;  // So much may be free only because it was evicted out of turn.
  uint64_t refused = 0;
  for (int step = 0; step < 5000; ++step) {
    const std::string key = fmt::format("{}/{}", "abcc"[random_() % 4], step);
    const uint64_t size = kKiB + random_() % (kKiB << random_() % 10);
    const bool keep = random_() % 6 == 0;
    const bool fitted = key[0] == 'c' && store_->usage().free >= footprint(size) + ahead;
    const uint64_t before = store_.count(kEvictedBytes);
    sheltered_victims_.clear();
    const bool stored = put(key, size, keep);
    const uint64_t evicted = store_.count(kEvictedBytes) - before;
    refused += stored ? 0 : 1;
    ASSERT_TRUE(stored || key[0] != 'c' || evicted == 0) << step;
    ASSERT_TRUE(!fitted || evicted <= store_->slack()) << step;
    ahead = key[0] == 'c' && evicted > store_->slack() ? store_->slack() : ahead + evicted;
    const uint64_t own = stored && !keep && key[0] == 'c' ? footprint(size) : 0;
    for (const std::string& victim : sheltered_victims_)
      ASSERT_TRUE(victim[0] == key[0] || (stored && !fitted && evictable_of_no_job() == own))
          << step;
    if (stored && keep) kept.push_back(key);
    if (!kept.empty() && random_() % 9 == 0) {
      store_.remove(std::exchange(kept[random_() % kept.size()], std::string(kept.back())));
      kept.pop_back();
    }
    store_.pass(1ms);
    store_->accounts().review();
  }
  EXPECT_GT(refused, 100);
  EXPECT_GT(victims_, 1000);
}

TEST_P(VictimsOfRandomPuts, InAFullShardAreNoneOfAJobThatKeepsToItsPart) {
  ASSERT_TRUE(store_->hash_by(Hashing::kByGroup));
  for (int n = 0; n < 20; ++n) ASSERT_TRUE(put(fmt::format("b/{{group}}{}", n), 16, false));
  uint64_t refused = 0;
  for (int step = 0; step < 30'000; ++step) {
    const bool of_job = random_() % 4 != 0;
    const std::string key = fmt::format("{}/{{group}}{}", of_job ? 'a' : 'c', step);
    const uint64_t before = victims_;
    const bool stored = put(key, 16, of_job && random_() % 2 == 0);
    refused += stored ? 0 : 1;
    ASSERT_TRUE(stored || victims_ == before) << step;
    store_.step_clock(1ms);
  }
  for (const std::string& victim : sheltered_victims_) ASSERT_EQ(victim[0], 'a');
  for (int n = 20; n < 200; ++n) EXPECT_TRUE(put(fmt::format("b/{{group}}{}", n), 16, true));
  EXPECT_GT(refused, 100);
  EXPECT_GT(victims_, 100);
}

INSTANTIATE_TEST_SUITE_P(Seeds, VictimsOfRandomPuts, testing::Range(1, 4));

std::string key_of_length(int digits, int number = 0) {
  return fmt::format("{{group}}{:0{}}", number, digits);
}

std::vector<TestLease> lease_until_full(TestStore& store) {
  EXPECT_TRUE(store->hash_by(Hashing::kByGroup));
  std::vector<TestLease> leases;
  for (int n = 0; store.put_size(key_of_length(300, n), 1); ++n)
    leases.push_back(store.lease(key_of_length(300, n)).value());
  return leases;
}

TEST(FullRecords, ServeALongerKeySoonAfterTheirRelease) {
  TestStore store(64 * kMiB);  // A smaller one runs out of slots first.
  const std::vector<TestLease> leases = lease_until_full(store);
  const std::string longer = key_of_length(1000);
  store.release(leases.front());
  ASSERT_FALSE(store.put_size(longer, 1));
  EXPECT_EQ(store.count(kEvictions), 0);
  for (const TestLease& lease : leases) store.release(lease);
  store.pass(20ms);
  EXPECT_TRUE(store.put_size(longer, 1));
}

TEST(FullRecords, ServeALongerKeyAsSoonAsEnoughNeighboursAreReleased) {
  TestStore store(64 * kMiB);
  const std::vector<TestLease> leases = lease_until_full(store);
  store.release(leases.front());
  ASSERT_FALSE(store.put_size(key_of_length(1000), 1));
  for (size_t n = 100; n < 104; ++n) store.release(leases[n]);
  EXPECT_TRUE(store.put_size(key_of_length(1000), 1));
}

}  // namespace
}  // namespace leasehold::store
