#include <gtest/gtest.h>

#include <random>

#include "store/test_store.h"

namespace leasehold::store {
namespace {

class Outlooks : public testing::TestWithParam<bool> {
 protected:
  static constexpr uint64_t kMemory = 16 * kMiB;
  static constexpr uint64_t kSize = 8 * kKiB;

  Outlooks() {
    if (GetParam()) store_->set_owners(owners_);
  }

  uint64_t room() const { return GetParam() ? owners_[0].share : kMemory; }
  Outlook outlook(uint64_t size = kSize) {
    return store_->outlook(size, owners_[0].account, store_.now());
  }

  std::string put(uint64_t size = kSize, Retention retention = {}) {
    std::string key = fmt::format("job/{}", puts_++);
    store_.step_clock(1ms);
    if (Account* job = owners_[0].account)
      LH_CHECK(store_->charge(*job, store_->prices().cost(size, 1), 0, UINT64_MAX));
    LH_CHECK(store_.put_size(key, size, retention));
    return key;
  }

  void fill_with_read_values() {
    for (uint64_t i = 0; i < 2 * room() / kSize; ++i) store_.touch(put());
  }

  Owners owners_{{"job/", kMemory / 2}};
  TestStore store_{kMemory};
  uint64_t puts_ = 0;
};

TEST_P(Outlooks, AnEmptyNodeIsWithinAnyBounds) {
  EXPECT_EQ(outlook().age, Age::max());
  EXPECT_FALSE(Spill::at_any_risk().applies_to(outlook()));
}

TEST_P(Outlooks, AFullNodeWhoseValuesAreReadInTimeIsNeverAtRisk) {
  fill_with_read_values();
  std::deque<std::string> unread;
  for (uint64_t i = 0; i < 3 * room() / kSize; ++i) {
    ASSERT_FALSE(Spill::at_any_risk().applies_to(outlook())) << i;
    unread.push_back(put());
    if (unread.size() * kSize < room() / 4) continue;
    store_.touch(unread.front());
    unread.pop_front();
  }
  EXPECT_LT(outlook().age, 2 * room() / kSize * 1ms);
}

TEST_P(Outlooks, TheRiskShowsBeforeAnyUnreadValueIsEvictedAndNotLongBefore) {
  std::mt19937_64 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  for (const uint64_t percent_read : {0, 30, 50}) {
    fill_with_read_values();
    fill_with_read_values();
    const uint64_t before = store_.count(kEvictedUnread);
    uint64_t bytes = 0;
    for (uint64_t size = kSize; outlook(size).unread == Outlook::kSafe;) {
      const std::string key = put(size);
      if (random() % 100 < percent_read) store_.touch(key);
      bytes += std::exchange(size, 4 * kKiB + random() % (4 * kSize));
    }
    EXPECT_EQ(store_.count(kEvictedUnread), before) << percent_read;
    EXPECT_GT(bytes, room() * 8 / 10) << percent_read;
  }
}

TEST_P(Outlooks, KeptValuesCloseItsRoom) {
  while (!Spill::at_any_risk().applies_to(outlook())) put(kSize, {.keep = true});
  EXPECT_NEAR(static_cast<double>(puts_ * kSize) / static_cast<double>(room()), 7.0 / 8, 0.02);
  EXPECT_EQ(outlook(room() / 4).open, 0);
}

TEST_P(Outlooks, AJobsShareGivesWayToAFullNodeWhoseUnreadValuesAreAsOld) {
  while (outlook().unread == Outlook::kSafe) put();
  // The bound that a writer takes from a node which evicts values of that age.
  const Spill bounds{.younger_than = to_age(puts_ * 1ms) / 2};
  EXPECT_EQ(bounds.applies_to(outlook()), GetParam());
}

INSTANTIATE_TEST_SUITE_P(OutsideAndInAJob, Outlooks, testing::Bool());

}  // namespace
}  // namespace leasehold::store
