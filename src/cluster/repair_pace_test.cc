#include "cluster/repair_pace.h"

#include <gtest/gtest.h>

namespace leasehold::cluster {
namespace {

struct PacedSecond {
  double arrived = 0;
  double most_in_flight = 0;
};

// The second of two seconds. Both arguments are bytes a second.
PacedSecond send_paced(RepairPace& pace, double link, double served) {
  constexpr int kRounds = 50;
  PacedSecond last;
  double in_flight = 0;
  Duration in_use{0};
  for (int round = 0; round < 2 * kRounds; ++round) {
    if (round == kRounds) last = {};
    in_flight += pace.after({20ms, in_use, true, static_cast<uint64_t>(served / kRounds),
                             static_cast<uint64_t>(in_flight)}) /
                 kRounds;
    const double arrived = std::min(in_flight, link / kRounds);
    in_use = std::chrono::duration_cast<Duration>(arrived / link * 1s);
    last = {last.arrived + arrived, std::max(last.most_in_flight, in_flight)};
    in_flight -= arrived;
  }
  return last;
}

TEST(RepairPace, FillsAnIdleLinkAndQueuesLittle) {
  for (const double link : {1.25e9, 3e9, 6e9}) {
    RepairPace pace;
    const PacedSecond second = send_paced(pace, link, 0);
    EXPECT_GT(second.arrived, 0.88 * link);
    EXPECT_LT(second.most_in_flight, 0.06 * link);
  }
}

TEST(RepairPace, LeavesHalfOfAFastLinkToClients) {
  RepairPace pace;
  send_paced(pace, 6e9, 0);
  EXPECT_NEAR(send_paced(pace, 6e9, 2 * RepairPace::kBusy).arrived, 3e9, 0.2e9);
  EXPECT_GT(send_paced(pace, 6e9, 0).arrived, 5e9);
}

TEST(RepairPace, KeepsTheUsualRateBesideClients) {
  RepairPace pace;
  EXPECT_NEAR(send_paced(pace, 3e9, 2 * RepairPace::kBusy).arrived, RepairPace::kUsual, 1);
}

TEST(RepairPace, DoesNotRiseWhileRepairIsIdleOrTimersAreLate) {
  RepairPace pace;
  EXPECT_EQ(pace.after({20ms, 0ms, false}), RepairPace::kLeast);
  EXPECT_EQ(pace.after({100ms, 0ms, true}), RepairPace::kLeast);
}

}  // namespace
}  // namespace leasehold::cluster
