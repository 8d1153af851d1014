#include <gtest/gtest.h>

#include "store/test_store.h"

namespace leasehold::store {
namespace {

class Vacancy : public testing::Test {
 protected:
  Vacancy() { LH_CHECK(store_->hash_by(Hashing::kByGroup)); }

  static std::string key(char kind, int number, int length) {
    return fmt::format("{{group}}{}{:0{}}", kind, number, length - 8);
  }
  int fill(char kind, int length, Retention retention, int most = INT32_MAX) {
    int count = 0;
    while (count < most && store_.put_size(key(kind, count, length), 1, retention)) ++count;
    return count;
  }
  TableRoom vacancy() const { return Guard(*store_).lock(shard_).vacancy(); }
  double kept_share() const { return Guard(*store_).lock(shard_).kept_share_of_table(); }

  TestStore store_{64 * kMiB};
  uint32_t shard_ = shard_of(Key("{group}").partition());
};

TEST_F(Vacancy, OfSlotsIsHowManyKeptKeysFit) {
  fill('p', 16, {}, 5000);
  for (int n = 0; n < 100; ++n) {
    ASSERT_TRUE(store_.lease(key('p', n, 16)));
    if (n % 2 == 0) store_.remove(key('p', n, 16));
  }
  const int64_t slots = vacancy().slots;
  EXPECT_EQ(fill('k', 16, {.keep = true}), slots);
  EXPECT_EQ(vacancy().slots, 0);
}

TEST_F(Vacancy, OfRecordsGoesByEachObjectsOwn) {
  const int64_t all = vacancy().record_bytes;
  fill('p', 16, {}, 20'000);
  EXPECT_EQ(vacancy().record_bytes, all);
  fill('k', 16, {.reads = 1000});
  EXPECT_LT(vacancy().record_bytes, all / 50);
  EXPECT_GT(kept_share(), 0.98);
  ASSERT_TRUE(store_.restart().ok());
  EXPECT_GT(kept_share(), 0.98);
  for (int n = 0; n < 100; ++n) {
    Guard guard(*store_);
    Shard& shard = guard.lock(shard_);
    shard.pin(shard.find(Key(key('k', n, 16))), true);
  }
  EXPECT_GT(kept_share(), 0.98);
}

}  // namespace
}  // namespace leasehold::store
