#include "cluster/repair_pace.h"

#include <gtest/gtest.h>

namespace leasehold::cluster {
namespace {

constexpr double kRounds = 50;  // In a second.

struct Second {
  double arrived = 0;
  double most_in_flight = 0;
};

// The second of two seconds. Both arguments are bytes a second.
Second send(RepairPace& pace, double link, double served) {
  Second last;
  double in_flight = 0;
  for (int round = 0; round < 2 * kRounds; ++round) {
    if (round == kRounds) last = {};
    in_flight += pace.after({20ms, true, static_cast<uint64_t>(in_flight),
                             static_cast<uint64_t>(served / kRounds)}) /
                 kRounds;
    const double arrived = std::min(in_flight, link / kRounds);
    last = {last.arrived + arrived, std::max(last.most_in_flight, in_flight)};
    in_flight -= arrived;
  }
  return last;
}

TEST(RepairPace, FillsAnIdleLinkAndQueuesLittle) {
  for (const double link : {1.25e9, 3e9, 6e9}) {
    RepairPace pace;
    const Second second = send(pace, link, 0);
    EXPECT_GT(second.arrived, 0.9 * link);
    EXPECT_LT(second.most_in_flight, 0.06 * link);
  }
}

TEST(RepairPace, YieldsToClientsButNeverStops) {
  RepairPace pace;
  send(pace, 6e9, 0);
  EXPECT_NEAR(send(pace, 6e9, 2 * RepairPace::kBusy).arrived, RepairPace::kLeast, 1);
  EXPECT_GT(send(pace, 6e9, 0).arrived, 5e9);
}

TEST(RepairPace, DoesNotRiseWhileRepairIsIdleOrTimersAreLate) {
  RepairPace pace;
  EXPECT_EQ(pace.after({20ms, false}), RepairPace::kLeast);
  EXPECT_EQ(pace.after({100ms, true}), RepairPace::kLeast);
}

}  // namespace
}  // namespace leasehold::cluster
