#include "cluster/holders.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace leasehold::cluster {
namespace {

constexpr Duration kSpan = 31s;

// Clients come and go, and leases are released late or never. The model has a record of each.
TEST(Holders, CountEachLeaseUntilItsReleaseOrAtMostAPeriodPastItsEnd) {
  struct Lease {
    std::string name;
    lease::Holder holder;
    uint64_t size;
    Time granted;
  };
  std::mt19937 random(1);
  Time now{0};
  Holders holders(kSpan, now);
  std::vector<Lease> leases;
  for (int step = 0; step < 5000; ++step) {
    now += step % 1000 == 999 ? 1h : random() % 500 * 1ms;
    holders.tick(now);
    std::erase_if(leases, [&](const Lease& each) { return now > each.granted + kSpan + 1001ms; });
    const std::string name = std::to_string(random() % 100);
    const uint64_t size = 1 + random() % 1000;
    leases.push_back({name, holders.charge(*holders.open(name), size), size, now});
    if (const auto one = leases.begin() + random() % leases.size();
        random() % 2 == 0 && now < one->granted + kSpan) {
      holders.credit(one->holder, one->size, 1);
      leases.erase(one);
    }
    std::map<std::string, std::array<uint64_t, 3>> sums;  // The least, the count, and the most.
    for (const Lease& each : leases) {
      sums[each.name][0] += now <= each.granted + kSpan ? each.size : 0;
      sums[each.name][2] += each.size;
    }
    for (const auto& each : holders.largest(100)) sums[each.name][1] = each.leased_bytes;
    for (const auto& [whose, three] : sums)
      ASSERT_TRUE(std::ranges::is_sorted(three)) << whose << " at step " << step;
  }
}

TEST(Holders, ForgetADepartedClientOnceItsLeasesHaveEnded) {
  Holders holders(kSpan, Time{0});
  const Holders::Account stays = holders.open("stays");
  holders.charge(*stays, 1);
  holders.charge(*holders.open("goes"), 2);
  holders.tick(kSpan);
  EXPECT_EQ(holders.largest(1)[0].name, "goes");
  EXPECT_FALSE(holders.largest(1)[0].connected);
  holders.tick(kSpan + 2s);
  ASSERT_EQ(holders.largest(2).size(), 1U);
  EXPECT_TRUE(holders.largest(2)[0].connected);
}

TEST(Holders, BeyondTheLastAccountShareOne) {
  Holders holders(kSpan, Time{0});
  for (int i = 0; i < UINT16_MAX + 5; ++i) holders.charge(*holders.open(std::to_string(i)), 1);
  EXPECT_EQ(holders.largest(1)[0].name, "(others)");
  EXPECT_EQ(holders.largest(1)[0].leased_bytes, 5U);
}

}  // namespace
}  // namespace leasehold::cluster
