#include "replication/repair_room.h"

#include <gtest/gtest.h>

#include "store/test_store.h"

namespace leasehold::replication {
namespace {

class RepairRooms : public testing::Test {
 protected:
  static constexpr uint64_t kSize = 4 * kKiB;
  static constexpr uint64_t kHeadroom = 100 * kSize;

  RepairRooms() {
    for (int i = 0; i < 1024; ++i) EXPECT_TRUE(store_.put_size(key("old"), kSize, {.reads = 1}));
    room_.ask(kSize, kHeadroom);
  }

  void turn_over(int count, Retention retention) {
    for (; count > 0; --count) {
      store_.remove("old" + std::to_string(removed_++));
      ASSERT_TRUE(store_.put_size(key("new"), kSize, retention));
    }
  }

  std::string key(const char* prefix) { return prefix + std::to_string(keys_++); }

  store::TestStore store_{1024 * kSize};
  RepairRoom room_{*store_};
  int keys_ = 0;
  int removed_ = 0;
};

TEST_F(RepairRooms, OnlyLaterObjectsThatGoByThemselvesAreSpareRoom) {
  turn_over(200, {.keep = true});
  EXPECT_EQ(room_.beyond(0), 0U);
  turn_over(100, {.reads = 1});
  EXPECT_EQ(room_.beyond(kHeadroom), 0U);
  turn_over(10, {.keep = true, .ttl = 1h});
  EXPECT_EQ(room_.beyond(kHeadroom), 0U);
  turn_over(10, {.keep = true, .ttl = 1min});
  EXPECT_EQ(room_.beyond(kHeadroom), 10 * kSize);
  turn_over(10, {.reads = 1, .ttl = 1h});
  EXPECT_EQ(room_.beyond(kHeadroom), 20 * kSize);
}

TEST_F(RepairRooms, NothingIsWantedForAValueThatCannotFitOrIsNoLongerSent) {
  turn_over(110, {.reads = 1});
  room_.ask(11 * kSize, kHeadroom);
  EXPECT_EQ(room_.wanted(1s), 0U);
  room_.ask(kSize, kHeadroom);
  EXPECT_EQ(room_.wanted(1s), 10 * kSize);
  EXPECT_EQ(room_.wanted(2s), 0U);
}

}  // namespace
}  // namespace leasehold::replication
