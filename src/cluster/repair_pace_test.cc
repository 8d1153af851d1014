#include "cluster/repair_pace.h"

#include <gtest/gtest.h>

#include <deque>

namespace leasehold::cluster {
namespace {

constexpr int kRounds = 50;  // In a second.
constexpr double kLeast = 64.0 * kKiB;
constexpr Duration kIdle = RepairPace::kIdleWait;
constexpr Duration kBusy = 10ms;

struct PacedSecond {
  double arrived = 0;
  Duration longest_queue{0};
};

Duration in_seconds(double seconds) { return std::chrono::duration_cast<Duration>(seconds * 1s); }

// Senders take turns through a round at one link, of so many bytes a second. They aim at each of
// `waits` for a second. Gives the last second.
PacedSecond send_paced(int senders, double link, const std::vector<Duration>& waits,
                       Duration round_trip = 200us) {
  struct Burst {
    double bytes;
    Time sent, first_answer, last_answer;
  };
  std::vector<RepairPace> paces(senders);
  std::vector<std::deque<Burst>> in_flight(senders);
  PacedSecond last;
  Time free_at{0};
  for (int turn = 0; turn < std::ssize(waits) * kRounds * senders; ++turn) {
    if (turn % (kRounds * senders) == 0) last = {};
    const Duration wait = waits[turn / (kRounds * senders)];
    const Time now = Duration(turn * 1s) / (kRounds * senders);
    std::deque<Burst>& own = in_flight[turn % senders];
    RepairPace::Round round{.held_back = true};
    for (; !own.empty() && own[0].last_answer <= now; own.pop_front()) {
      round.quickest = std::min(round.quickest, own[0].first_answer - own[0].sent);
      round.slowest = std::max(round.slowest, own[0].last_answer - own[0].sent);
      last.arrived += own[0].bytes;
    }
    double bytes = paces[turn % senders].after(round, {wait, kLeast});
    for (const Burst& each : own) bytes -= each.bytes;
    if (bytes <= 0) continue;
    const Time begins = std::max(now, free_at);
    free_at = begins + in_seconds(bytes / link);
    own.push_back({bytes, now, begins + round_trip, free_at + round_trip});
    last.longest_queue = std::max(last.longest_queue, free_at - now);
  }
  return last;
}

TEST(RepairPace, FillsAnIdleLinkAndQueuesLittle) {
  for (const double link : {37e6, 1.25e9, 3e9, 6e9}) {
    const PacedSecond second = send_paced(1, link, {kIdle, kIdle});
    EXPECT_GT(second.arrived, 0.88 * link);
    EXPECT_LT(second.longest_queue, 60ms);
  }
}

TEST(RepairPace, LeavesHalfOfALinkOfAnySpeedToClients) {
  for (const double link : {37e6, 1.25e9, 6e9}) {
    EXPECT_NEAR(send_paced(1, link, {kIdle, kIdle, kBusy, kBusy}).arrived, link / 2, link / 30);
    EXPECT_GT(send_paced(1, link, {kBusy, kBusy, kIdle, kIdle}).arrived, link * 5 / 6);
  }
}

TEST(RepairPace, SendersToOneReceiverShareOneBudget) {
  for (const int senders : {4, 12, 60}) {
    const PacedSecond second = send_paced(senders, 1.25e9, {4ms, 4ms, 4ms});
    EXPECT_GT(second.arrived, 0.7e9) << senders;
    EXPECT_LT(second.longest_queue, 30ms) << senders;
  }
}

TEST(RepairPace, ADistantReceiverIsNotTakenForABusyOne) {
  EXPECT_GT(send_paced(1, 1.25e9, {kBusy, kBusy, kBusy}, 25ms).arrived, 0.25e9);
}

TEST(RepairPace, DoesNotRiseWhileRepairIsIdleOrUnanswered) {
  RepairPace pace;
  EXPECT_EQ(pace.after({}, {10ms, kLeast}), kLeast);
  EXPECT_EQ(pace.after({1ms, 1ms, false}, {10ms, kLeast}), kLeast);
  EXPECT_EQ(pace.after({.held_back = true}, {10ms, kLeast}), kLeast);
}

TEST(RepairPace, GoesOnHoweverLateTheAnswersAre) {
  RepairPace pace;
  for (int round = 0; round < kRounds; ++round)
    EXPECT_EQ(pace.after({1s * round, 2s * round + 1s, true}, {10ms, kLeast}), kLeast);
}

}  // namespace
}  // namespace leasehold::cluster
