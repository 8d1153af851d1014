#include "queue/reservations.h"

#include <gtest/gtest.h>

namespace leasehold::queue {
namespace {

TEST(ReservedPlaces, OneThatIsNotRenewedLapsesAndCountsUntilItIsRemoved) {
  const wire::ReservationKey key{"q", "item", 1, kKiB, 7};
  Reservations reservations;
  reservations.add(key, Time(5s), /*spent=*/false);
  ASSERT_TRUE(reservations.renew(key.assembly(), key.id, Time(9s)));
  EXPECT_TRUE(reservations.take_ended(Time(8s)).empty());
  EXPECT_EQ(reservations.take_ended(Time(9s)),
            (std::vector{std::pair(key.assembly().partition, key.text())}));
  EXPECT_FALSE(reservations.renew(key.assembly(), key.id, Time(20s)));
  EXPECT_EQ(reservations.items(), 1);
  reservations.remove(key);
  EXPECT_EQ(reservations.items(), 0);
}

TEST(ReservedPlaces, EachItemCountsOnceUnlessItIsSpentOrLeftOutOrHeadedElsewhere) {
  Reservations reservations;
  for (const uint64_t id : {1, 2}) reservations.add({"q", "twice", 1, kKiB, id}, Time(5s), false);
  reservations.add({"q", "once", 1, kKiB, 3}, Time(5s), false);
  reservations.add({"q", "spent", 1, kKiB, 4}, Time(5s), true);
  reservations.add({"q", "elsewhere", 1, kKiB, 5}, kNever, false);
  const wire::AssemblyId once = wire::AssemblyId::of("q", "once");
  EXPECT_EQ(reservations.items(), 2);
  EXPECT_EQ(reservations.items_but([&](wire::AssemblyId item) { return item == once; }), 1);
}

}  // namespace
}  // namespace leasehold::queue
