#include "queue/backlog.h"

#include <gtest/gtest.h>

namespace leasehold::queue {
namespace {

// Another thread may adopt a map while a take is between picking its items and sending them.
TEST(Backlog, PassesOnOnlyTheLeasesThatATakerIsToldOf) {
  constexpr PartitionId kPartition = 3;
  constexpr uint64_t kClaim = 7;
  const ItemId sent{kPartition, 1};
  const ItemId unsent{kPartition, 2};
  Backlog backlog;
  for (const ItemId id : {sent, unsent}) backlog.add(id, {.led = true, .confirmed = true});
  ASSERT_EQ(backlog.pick({.claim = kClaim, .max_deliveries = 10}, 2, 1s, 30s).taken.size(), 2U);
  EXPECT_TRUE(backlog.commit(sent, kClaim, false));

  const std::vector<wire::Held> leases = backlog.resign(kPartition, 2s);
  ASSERT_EQ(leases.size(), 1U);
  EXPECT_EQ(leases[0].item, sent);
  EXPECT_FALSE(backlog.commit(unsent, kClaim, false));
}

TEST(Backlog, ATakerThatWakesLateCannotHideAnothersDelivery) {
  const ItemId id{3, 1};
  Backlog backlog;
  backlog.add(id, {.led = true, .confirmed = true});
  const auto take = [&](uint64_t claim, Time now) {
    return backlog.pick({.claim = claim, .max_deliveries = 10}, 1, now, 30s).taken.at(0);
  };
  take(7, 1s);
  backlog.expire(40s);
  take(8, 41s);
  backlog.hold({id, 8, 0s, 2}, 42s);   // The second hands it back.
  backlog.hold({id, 7, 30s, 1}, 43s);  // The first renews it,
  backlog.hold({id, 7, 0s, 0}, 44s);   // and hands it back unread.
  const Item third = take(9, 45s).item;
  EXPECT_TRUE(third.deliveries > 1 || third.inherited);
}

TEST(Backlog, AHeadThatReturnsHonoursALeaseWithFewerDeliveriesThanItRemembers) {
  const ItemId id{3, 1};
  Backlog backlog;
  backlog.add(id, {.led = true, .confirmed = true});
  backlog.find(id)->deliveries = 2;
  backlog.resign(id.partition, 1s);
  backlog.lead(id.partition, 3s);
  backlog.hold({id, 7, 30s, 1}, 2s);
  backlog.expire(4s);
  EXPECT_TRUE(backlog.pick({.claim = 8, .max_deliveries = 10}, 1, 4s, 30s).taken.empty());
}

}  // namespace
}  // namespace leasehold::queue
