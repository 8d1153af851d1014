// A writer puts 1,024 shards on 16 nodes, on a fake clock. Its link carries one in 4 ms. A node
// goes on taking a put that the writer has given up, as a head goes on sending it to the next copy.
#include "weights/put_schedule.h"

#include <gtest/gtest.h>

#include <array>
#include <map>
#include <random>

#include "weights/set.h"

namespace leasehold::weights {
namespace {

using client::NodeSet;
using Put = PutSchedule::Put;

constexpr size_t kShards = 1024;
constexpr size_t kNodes = 16;
constexpr Duration kPerShard = 4ms;
constexpr Duration kOnePass = kShards * kPerShard;

struct Outcome {
  Duration taken{0};
  size_t puts = 0;
  Duration backlog{0};  // How much longer node 0 is busy with them.
};

// From `fault_at`, node 0 takes `slow` over each shard. Each head has two partners.
Outcome write(uint64_t seed, Duration fault_at, Duration slow, size_t nodes = kNodes) {
  std::mt19937_64 random(seed);
  std::vector<std::array<std::array<size_t, 2>, kSpareKeys + 1>> chains(kShards);
  for (auto& keys : chains) {
    for (auto& [head, next] : keys) {
      head = random() % nodes;
      next = (head + 1 + random() % 2 * 2) % nodes;
    }
  }
  const auto chain_of = [&](Put put) {
    const auto [head, next] = chains[put.item][put.spare];
    return NodeSet{std::min(head, next), std::max(head, next)};
  };
  client::Avoided avoided;
  PutSchedule schedule(kShards, chain_of, avoided);
  std::multimap<Time, Put> ends;
  Outcome outcome;
  Time link_free{0};
  Time node_free{0};
  Time now{0};
  for (; schedule.left() > 0; now += 1ms) {
    while (const std::optional<Put> put = schedule.begin_next(now)) {
      ++outcome.puts;
      Time end = link_free = std::max(link_free, now) + kPerShard;
      if (now >= fault_at && std::ranges::count(chains[put->item][put->spare], 0) > 0)
        end = node_free = std::max(node_free, end) + slow;
      ends.emplace(end, *put);
    }
    while (!ends.empty() && ends.begin()->first <= now)
      schedule.note_stored(ends.extract(ends.begin()).mapped(), now);
    std::erase_if(ends, [&](const auto& each) {
      return schedule.is_stored(each.second.item) && schedule.note_failed(each.second, false);
    });
  }
  outcome.taken = now;
  outcome.backlog = std::max<Duration>(node_free - now, 0s);
  return outcome;
}

TEST(PutSchedule, FillsTheLinkAndPutsEachShardOnceWhileAllIsWell) {
  const Outcome outcome = write(1, kNever, 0s);
  EXPECT_EQ(outcome.puts, kShards);
  EXPECT_LT(outcome.taken, kOnePass + 10ms);
}

TEST(PutSchedule, GoesRoundANodeThatSlowsAtAnyMoment) {
  for (const Duration slow : {40ms, 100ms}) {
    for (int seed = 0; seed < 16; ++seed) {
      const Outcome outcome = write(seed, seed * kOnePass / 16, slow);
      EXPECT_LT(outcome.taken, kOnePass + 1500ms) << seed;
      EXPECT_LT(outcome.backlog, 20 * slow) << seed;
      EXPECT_LT(outcome.puts, kShards * 11 / 10) << seed;
    }
  }
}

TEST(PutSchedule, MakesNoSecondPutWhereEveryKeyIsOnTheSameNodes) {
  EXPECT_EQ(write(1, 1s, 40ms, 2).puts, kShards);
}

TEST(PutSchedule, GoesRoundANodeThatAnotherCallHasFoundSilent) {
  client::Avoided avoided;
  avoided.add({0}, 4s, Time(0));
  const auto chain_of = [](Put put) { return NodeSet{put.spare / 2U, 9}; };
  EXPECT_EQ(PutSchedule(1, chain_of, avoided).begin_next(1s), (Put{0, 2}));
  EXPECT_EQ(PutSchedule(1, chain_of, avoided).begin_next(4s), (Put{0, 0}));
}

TEST(PutSchedule, TriesEachKeyOfARefusedValueOnce) {
  client::Avoided avoided;
  PutSchedule schedule(
      1, [](Put put) { return NodeSet{put.spare}; }, avoided);
  for (uint8_t spare = 0; spare <= kSpareKeys; ++spare) {
    ASSERT_EQ(schedule.begin_next(Time(0)), (Put{0, spare}));
    EXPECT_EQ(schedule.note_failed({0, spare}, true), spare < kSpareKeys);
  }
  EXPECT_FALSE(schedule.begin_next(Time(0)));
}

TEST(PutSchedule, GoesRoundFullNodesAfterOneRefusalFromEachChain) {
  // Two of the three chains are full, so one value in eight has all its usual keys there.
  const auto chain_of = [](Put put) {
    return NodeSet{std::mt19937_64(put.item * 64 + put.spare)() % 3};
  };
  client::Avoided avoided;
  PutSchedule schedule(kShards, chain_of, avoided);
  int refusals = 0;
  while (const std::optional<Put> put = schedule.begin_next(Time(0))) {
    EXPECT_EQ(put->turns, 0);
    if (chain_of(*put) == NodeSet{0}) {
      schedule.note_stored(*put, Time(0));
    } else {
      ++refusals;
      ASSERT_TRUE(schedule.note_full(*put));
    }
  }
  EXPECT_EQ(schedule.left(), 0);
  EXPECT_EQ(refusals, 2);
}

TEST(PutSchedule, AvoidsNoChainForAWaitForRoom) {
  client::Avoided avoided;
  PutSchedule schedule(
      1, [](Put /*put*/) { return NodeSet{0}; }, avoided);
  ASSERT_TRUE(schedule.note_full(schedule.begin_next(Time(0)).value()));
  ASSERT_GT(schedule.begin_next(Time(0)).value().turns, 0);
  EXPECT_FALSE(schedule.begin_next(30s));
  EXPECT_FALSE(avoided.any(30s));
}

TEST(PutSchedule, SharesTheWaitAmongChainsOnceAllAreFull) {
  for (const int chains : {1, 2, 4}) {
    client::Avoided avoided;
    PutSchedule schedule(
        1, [&](Put put) { return NodeSet{NodeId(put.spare % chains)}; }, avoided);
    std::vector<int> turns(chains);
    for (bool hope = true; hope;) {
      const Put put = schedule.begin_next(Time(0)).value();
      turns[put.spare % chains] += put.turns;
      hope = schedule.note_full(put);
    }
    EXPECT_EQ(turns, std::vector<int>(chains, PutSchedule::kTurns / chains));
  }
}

}  // namespace
}  // namespace leasehold::weights
