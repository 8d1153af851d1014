#include <gtest/gtest.h>

#include <random>
#include <thread>

#include "store/test_store.h"

namespace leasehold::store {
namespace {

class JobsInAStore : public testing::Test {
 protected:
  using Part = Account::Part;

  void set(Owners owners) {
    owners_ = std::move(owners);
    store_->set_owners(owners_);
  }

  // Counts each job's objects again from the slots.
  void check_accounts() {
    for (const Owner& owner : owners_) {
      while (store_->is_counting(*owner.account)) store_.pass(0s);
      std::array<uint64_t, kPlaces> costs{};
      uint64_t objects = 0;
      for (uint32_t number = 0; number < kShards; ++number) {
        Guard guard(*store_);
        const Table& table = guard.lock(number).table();
        for (uint32_t id = 0; id < table.slots_used(); ++id) {
          const Object object = table.at(id);
          if (!object.holds_bytes() || !object.key().starts_with(owner.prefix)) continue;
          costs[object.slot().place] += store_->prices().cost(object.size(), 1);
          ++objects;
        }
      }
      const auto [unread, read, leased, kept, nowhere] = costs;
      const Account& account = *owner.account;
      ASSERT_EQ(account.sum(&Part::evictable), unread + read);
      ASSERT_EQ(account.sum(&Part::leased), leased);
      ASSERT_EQ(account.sum(&Part::kept), kept);
      ASSERT_EQ(account.sum(&Part::objects), objects);
      ASSERT_EQ(account.used, unread + read + leased + kept + nowhere);
    }
  }

  TestStore store_{kMiB};
  Owners owners_;
};

TEST_F(JobsInAStore, AccountsMatchTheSlotsThroughRandomStepsRestartsAndChangesOfJobs) {
  std::mt19937_64 random(1);
  std::vector<TestLease> leases;
  for (int step = 1; step <= 60'000; ++step) {
    const std::string key = fmt::format("{}/{}", random() % 4, random() % 600);
    const uint64_t draw = random() % 16;
    if (draw < 9) {
      store_.put_size(key, random() % 2000, {.keep = draw == 0, .ttl = draw == 1 ? 1s : 0s});
    } else if (draw == 9) {
      store_.remove(key);
    } else if (draw == 10) {
      store_.pass(500ms);
    } else if (const auto lease = draw < 14 ? store_.lease(key) : std::nullopt) {
      leases.push_back(*lease);
    } else if (draw == 14 && !leases.empty()) {
      store_.release(leases.back());
      leases.pop_back();
    }
    if (step % 500 != 0) continue;
    ASSERT_NO_FATAL_FAILURE(check_accounts());
    if (step % 10'000 == 1000) {
      leases.clear();
      ASSERT_TRUE(store_.restart().ok());
    }
    Owners next;
    for (const char* prefix : {"0/", "1/2", "2/"}) {
      if (random() % 3 != 0) next.push_back({prefix, random() % kMiB});
    }
    set(next);
    store_->accounts().review();
    for (const Owner& owner : owners_) store_->trim(*owner.account, UINT64_MAX, UINT64_MAX);
  }
  EXPECT_GT(store_.count(kEvictions), 1000);
}

TEST_F(JobsInAStore, ObjectsKeepTheirOrderWhenTheyGetAnOwner) {
  constexpr int kObjects = 500;
  for (int n = 0; n < kObjects; ++n) {
    ASSERT_TRUE(store_.put_size(fmt::format("a/{}", n), kKiB));
    store_.pass(1ms);
  }
  set({{"a/", 100 * kKiB}});
  ASSERT_TRUE(store_->trim(*owners_[0].account, UINT64_MAX, UINT64_MAX));
  for (int n = 0; n < kObjects; ++n)
    EXPECT_EQ(store_.find(fmt::format("a/{}", n)).has_value(), n >= kObjects - 100) << n;
}

TEST_F(JobsInAStore, AFullTableGivesUpOtherKeysBeforeAJobsAndIsCountedInSteps) {
  constexpr int kMoreThanFit = 300'000;
  set({{"a/", 100 * kKiB}});
  for (int n = 0; n < 100; ++n) ASSERT_TRUE(store_.put_size(fmt::format("a/{}", n), 0));
  for (int n = 0; n < kMoreThanFit; ++n) ASSERT_TRUE(store_.put_size(fmt::format("b/{}", n), 0));
  set({{"a/", 100 * kKiB}, {"b/", kGiB}});
  EXPECT_TRUE(store_->is_counting(*owners_[1].account));
  check_accounts();
  for (int n = 0; n < 10'000; ++n) ASSERT_TRUE(store_.put_size(fmt::format("b/+{}", n), 0));
  EXPECT_EQ(owners_[0].account->sum(&Part::objects), 100);
}

TEST_F(JobsInAStore, APutTakesNoneOfAJobsObjectsIfAnotherThreadHasJustMadeRoom) {
  set({{"a/", 100 * kKiB}});
  for (int n = 0; n < 50; ++n) ASSERT_TRUE(store_.put_size(fmt::format("a/{}", n), kKiB));
  ASSERT_TRUE(store_.put_size("plain", 400 * kKiB));
  ASSERT_TRUE(store_.put_size("kept", store_->usage().free, {.keep = true}));
  Evictor own;
  Evictor rival;
  store_.at_next_reading_of_the_clock(
      [&] { EXPECT_EQ(store_->evict_bytes(1, rival), 400 * kKiB); });
  EXPECT_TRUE(store_->reserve(40 * kKiB, own));
  EXPECT_EQ(owners_[0].account->sum(&Part::objects), 50);
}

TEST_F(JobsInAStore, APutThatCanWaitTakesNoneOfAJobsObjectsWhileAnotherVictimIsBeingSent) {
  set({{"a/", 100 * kKiB}});
  for (int n = 0; n < 50; ++n) ASSERT_TRUE(store_.put_size(fmt::format("a/{}", n), kKiB));
  ASSERT_TRUE(store_.put_size("plain", 400 * kKiB));
  ASSERT_TRUE(store_.put_size("kept", store_->usage().free, {.keep = true}));
  const auto pin = [&](const Key& key, bool pinned) {
    Guard guard(*store_);
    Shard& shard = guard.lock(shard_of(store_->partition_of(key.hash)));
    shard.pin(shard.find(key), pinned);
  };
  const auto reserve = [&] {
    Evictor evictor;
    Effort effort{.can_wait = true};
    const bool has_room = store_->reserve(10 * kKiB, evictor, effort).has_value();
    EXPECT_NE(has_room, effort.awaits_victims);
    return has_room;
  };
  pin(Key("plain"), true);
  EXPECT_FALSE(reserve());
  pin(Key("plain"), false);
  EXPECT_TRUE(reserve());
  EXPECT_EQ(owners_[0].account->sum(&Part::objects), 50);

  ASSERT_TRUE(store_.put_size("more", store_->usage().free, {.keep = true}));
  pin(Key("more"), true);
  EXPECT_TRUE(reserve());
}

TEST_F(JobsInAStore, APutTakesAJobsObjectsIfThereAreNoOthers) {
  set({{"a/", 100 * kKiB}});
  for (int n = 0; n < 50; ++n) ASSERT_TRUE(store_.put_size(fmt::format("a/{}", n), kKiB));
  ASSERT_TRUE(store_.put_size("kept", store_->usage().free, {.keep = true}));
  EXPECT_TRUE(store_.put_size("plain", 10 * kKiB));
  EXPECT_EQ(owners_[0].account->sum(&Part::objects), 40);
}

TEST_F(JobsInAStore, ThreadsTogetherGetNoMoreThanTheShare) {
  constexpr size_t kFit = 512;
  set({{"a/", kFit * kKiB}});
  for (size_t n = 0; n < kFit; ++n) ASSERT_TRUE(store_.put_size(fmt::format("a/{}", n), kKiB));
  std::array<std::vector<Charge>, 4> charges;
  const auto take_all = [&](std::vector<Charge>& own) {
    while (Charge charge = store_->charge(*owners_[0].account, kKiB, 0, UINT64_MAX))
      own.push_back(std::move(charge));
  };
  {
    std::array<std::jthread, 4> threads;
    for (size_t i = 0; i < threads.size(); ++i)
      threads[i] = std::jthread(take_all, std::ref(charges[i]));
  }
  take_all(charges[0]);
  size_t total = 0;
  for (const auto& own : charges) total += own.size();
  EXPECT_EQ(total, kFit);
  charges = {};
  EXPECT_EQ(owners_[0].account->used, 0);
}

}  // namespace
}  // namespace leasehold::store
