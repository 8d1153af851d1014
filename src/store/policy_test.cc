// What every eviction policy must do, and then what the default adds.
#include "store/policy.h"

#include <gtest/gtest.h>

#include "store/test_store.h"

namespace leasehold::store {
namespace {

constexpr uint64_t kCount = 1000;
constexpr uint64_t kSize = 4 * kKiB;

std::string key(uint64_t i) { return std::to_string(i); }

class EveryPolicy : public testing::TestWithParam<const Policy*> {
 protected:
  void SetUp() override {
    for (uint64_t i = 0; i < kCount; ++i) ASSERT_TRUE(put(i));
  }
  bool put(uint64_t i, Retention retention = {}) {
    store_.step_clock(1ms);
    return store_.put_size(key(i), kSize, retention);
  }

  TestStore store_{kCount * kSize, {.policy = GetParam()}};
};

TEST_P(EveryPolicy, IsFoundByItsName) { EXPECT_EQ(find_policy(GetParam()->name), GetParam()); }

TEST_P(EveryPolicy, EvictsOnlyForRoomThatIsNeededAndOldestFirstAmongEquals) {
  EXPECT_EQ(store_.count(kEvictions), 0U);
  for (uint64_t i = 0; i < 100; ++i) {
    ASSERT_TRUE(put(kCount + i));
    ASSERT_FALSE(store_.find(key(i)));
  }
  EXPECT_EQ(store_.count(kEvictions), 100U);
}

TEST_P(EveryPolicy, NeverEvictsWhatIsLeasedOrKeptAndDoesNotLookAtIt) {
  ASSERT_TRUE(put(0, {.keep = true}));
  ASSERT_TRUE(put(1, {.reads = 1}));
  for (uint64_t i = 2; i < kCount - 1; ++i) store_.lease(key(i));
  const uint64_t held = store_->usage().leased + store_->usage().kept;
  for (uint64_t i = kCount; i < 3 * kCount; ++i) ASSERT_TRUE(put(i));
  EXPECT_EQ(store_->usage().leased + store_->usage().kept, held);
  EXPECT_TRUE(store_.find("0") && store_.find("1") && store_.find("500"));
  EXPECT_LE(store_.count(kEvictionCandidates), 2 * store_.count(kEvictions));
}

TEST_P(EveryPolicy, CanGiveUpEveryEvictableByteWhateverItsHeat) {
  for (uint64_t i = 0; i < kCount; ++i) {
    for (uint64_t reads = i % 5; reads > 0; --reads) store_.touch(key(i));
  }
  EXPECT_TRUE(store_.put_size("all", kCount * kSize));
}

TEST_P(EveryPolicy, EvictsNothingForAPutThatCannotFit) {
  const std::optional<TestLease> lease = store_.lease(key(7));
  EXPECT_FALSE(store_.put_size("all", kCount * kSize));
  EXPECT_EQ(store_.count(kEvictions), 0U);
  store_.release(*lease);
  EXPECT_TRUE(store_.put_size("all", kCount * kSize));
}

TEST_P(EveryPolicy, KeepsAKeyThatIsReadOftenAndLetsItGoOnceItCools) {
  uint64_t i = kCount;
  for (; i < 5 * kCount; ++i) {
    ASSERT_TRUE(i % 100 != 0 || store_.touch("0"));
    ASSERT_TRUE(put(i) && store_.touch(key(i)));
  }
  for (; i < 15 * kCount; ++i) ASSERT_TRUE(put(i) && store_.touch(key(i)));
  EXPECT_FALSE(store_.find("0"));
}

INSTANTIATE_TEST_SUITE_P(Eviction, EveryPolicy, testing::Values(Options{}.policy, &kLru),
                         [](const auto& info) { return info.param == &kLru ? "Lru" : "Default"; });

// A fifth of memory waits unread, while `count` objects are put, read and done with.
uint64_t unread_objects_lost(const Policy* policy, uint64_t count) {
  TestStore store(kCount * kSize, {.policy = policy});
  for (uint64_t i = 0; i < kCount / 5 + count; ++i) {
    store.step_clock(1ms);
    EXPECT_TRUE(store.put_size(key(i), kSize));
    if (i >= kCount / 5) store.touch(key(i));
  }
  return store.count(kEvictedUnread);
}

TEST(DefaultPolicy, KeepsUnreadObjectsThatLruLosesUntilTwiceTheMemoryHasBeenEvicted) {
  EXPECT_EQ(unread_objects_lost(&kLru, kCount), kCount / 5);
  EXPECT_EQ(unread_objects_lost(Options{}.policy, kCount * 27 / 10), 0U);
  EXPECT_EQ(unread_objects_lost(Options{}.policy, kCount * 31 / 10), kCount / 5);
}

TEST(DefaultPolicy, KeepsUnreadObjectsThroughALongBurstOfReads) {
  TestStore store(kCount * kSize);
  for (uint64_t i = 0; i < kCount; ++i) ASSERT_TRUE(store.put_size(key(i), kSize));
  store.step_clock(1h);
  for (uint64_t i = kCount / 5; i < kCount; ++i) store.touch(key(i));
  for (uint64_t i = 0; i < kCount / 20; ++i) ASSERT_TRUE(store.put_size(key(kCount + i), kSize));
  EXPECT_EQ(store.count(kEvictedUnread), 0U);
}

TEST_P(EveryPolicy, LetsAbandonedObjectsGoWhenSlotsAreWhatItLacks) {
  TestStore store(64 * kMiB, {.policy = GetParam()}, 1);
  const uint64_t slots = store.memory().geometry().slots * kShards;
  for (uint64_t i = 0; i < 4 * slots; ++i) {
    store.step_clock(1ms);
    ASSERT_TRUE(store.put_size(key(i), 1));
    if (i >= slots / 5) store.touch(key(i));
    if (i == slots * 13 / 10) {
      EXPECT_EQ(store.count(kEvictedUnread), GetParam() == &kLru ? slots / 5 : 0);
    }
  }
  EXPECT_EQ(store->usage().unread, 0U);
}

}  // namespace
}  // namespace leasehold::store
