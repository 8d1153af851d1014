// The loss of any one rack loses nothing, at whatever step it comes.
#include <gtest/gtest.h>

#include <nlohmann/json.hpp>
#include <random>

#include "control/fake/ideal_cluster.h"
#include "control/fake/map_rules.h"
#include "control/membership/readiness.h"
#include "control/planner/draft.h"
#include "control/planner/machines.h"
#include "control/planner/replica_sets.h"
#include "control/planner/shares.h"
#include "control/status.h"

namespace leasehold::control {
namespace {

class Racks : public testing::Test {
 protected:
  // Each letter names the rack of a node, and '-' none.
  void add(std::string_view racks, const std::string& host = "", uint64_t memory = 1) {
    for (const char rack : racks) {
      last_ = cluster_.add(memory, host);
      if (rack != '-') cluster_.node(last_).member.rack = {rack};
    }
  }
  void form(std::string_view racks, int each = 1) {
    for (const char rack : racks) add(std::string(each, rack));
    cluster_.settle();
  }
  std::vector<NodeId> in_rack(char rack) {
    std::vector<NodeId> ids;
    for (NodeId id = 1; id <= last_; ++id) {
      if (cluster_.node(id).member.rack == std::string{rack}) ids.push_back(id);
    }
    return ids;
  }
  void stop(char rack) {
    for (const NodeId id : in_rack(rack)) cluster_.kill(id);
    cluster_.settle();
  }
  void lose(char rack) {
    stop(rack);
    for (const NodeId id : in_rack(rack)) cluster_.order(id, Verb::kForget);
    cluster_.settle();
  }

  // How many partitions would acknowledge a write whose copies are all alike in that.
  size_t unsafe(std::string Member::*place = &Member::rack) const {
    const PartitionMap& map = cluster_.map();
    return std::ranges::count_if(map.partitions, [&](const Partition& each) {
      return std::ranges::all_of(each.chain,
                                 [&](const Copy& copy) {
                                   return map.members[copy.member].*place ==
                                          map.members[each.chain[0].member].*place;
                                 }) &&
             are_enough(map, each, [](const Copy&) { return true; });
    });
  }
  void settle_safely() {
    for (int still = 0; still < 15; still = cluster_.step() ? 0 : still + 1) ASSERT_EQ(unsafe(), 0);
  }
  uint64_t figure(const char* name) const {
    return describe({std::make_shared<PartitionMap>(cluster_.map()), cluster_.map().copies})
        .at(name);
  }
  uint64_t losses() const { return figure("lost_partitions") + figure("partitions_to_recover"); }

  IdealCluster cluster_{2};
  NodeId last_ = 0;
};

TEST_F(Racks, HundredsOfNodesLoseARackAndGetANewOne) {
  for (const auto& [racks, each] : {std::pair("ABCDEFGHIJKLMNOP", 16), {"ABCDEFGHIJKLMNO", 40}}) {
    cluster_ = IdealCluster(2);
    form(racks, each);
    const int fullest = std::ranges::max(cluster_.loads());
    EXPECT_LE(fullest, 1.03 * 2 * kPartitions / static_cast<double>(last_));
    EXPECT_EQ(cluster_.strays(), 0);
    lose('C');
    EXPECT_EQ(losses(), 0);
    EXPECT_TRUE(is_whole(cluster_.map()));
    add(std::string(each, 'Z'));
    settle_safely();
    EXPECT_EQ(std::ranges::max(cluster_.loads()), fullest);
    EXPECT_LE(cluster_.strays(), kPartitions / 200);
    EXPECT_EQ(figure("partitions_in_one_rack"), 0);
  }
}

// Each copy is repaired once, and its partition then joins a set by one more move.
TEST_F(Racks, TheLostRacksPartnersMatchEachOtherAndBreakNoOtherSet) {
  form("ABCD", 6);
  const PartitionMap before = cluster_.map();
  const std::vector<std::vector<MemberIndex>> mates = mates_of(before);
  std::map<std::string, int> partners;
  int held = 0;
  for (const NodeId id : in_rack('B')) {
    ++partners[before.members[mates[*before.find(id)].at(0)].rack];
    held += cluster_.load(id);
    cluster_.kill(id);
  }
  EXPECT_EQ(partners, (std::map<std::string, int>{{"A", 2}, {"C", 2}, {"D", 2}}));
  EXPECT_LE(cluster_.settle().fills, 2.1 * held);
  EXPECT_EQ(cluster_.strays(), 0);
}

TEST_F(Racks, ARackThatRestartsAtOnceTakesItsOwnCopiesBack) {
  cluster_.rejoin_wait = 1min;
  form("ABC", 4);
  const PartitionMap before = cluster_.map();
  for (const char rack : {'A', 'B', 'C'}) {
    stop(rack);
    for (const Partition& each : cluster_.map().partitions) ASSERT_EQ(each.chain.size(), 2);
    for (const NodeId id : in_rack(rack)) cluster_.restart(id);
    settle_safely();
  }
  for (PartitionId id = 0; id < kPartitions; ++id) {
    for (const Copy& copy : before.partitions[id].chain)
      ASSERT_TRUE(holds(cluster_.map().partitions[id].chain, copy.member));
  }
}

TEST_F(Racks, ARackWithTwoHoldersIsOneLoss) {
  form("AAB");
  cluster_.full = {1, 2};  // So that no fill ends.
  for (const NodeId id : {1, 3, 2}) {
    cluster_.kill(id);
    cluster_.settle();
  }
  cluster_.order(1, Verb::kForget);
  cluster_.restart(3);
  cluster_.settle();
  EXPECT_TRUE(unpack_map(pack_map(cluster_.map()))->partitions == cluster_.map().partitions);
  EXPECT_TRUE(unpack_map(pack_map(cluster_.map()))->members == cluster_.map().members);
  for (const Partition& each : cluster_.map().partitions) ASSERT_TRUE(each.fallback.covers());
  lose('A');
  form("C");
  EXPECT_EQ(losses(), 0);
  EXPECT_TRUE(is_whole(cluster_.map()));
}

TEST_F(Racks, NoWriteIsTakenInOneRackUntilTheOtherIsForgotten) {
  form("AABB");
  stop('B');
  EXPECT_EQ(unsafe(), 0);
  lose('B');
  EXPECT_TRUE(is_whole(cluster_.map()));
  EXPECT_EQ(figure("partitions_in_one_rack"), kPartitions);
}

TEST_F(Racks, MachinesStayApartWithinARack) {
  for (const char* host : {"X", "Y"}) add("AAA", host);
  cluster_.settle();
  EXPECT_EQ(unsafe(&Member::host), 0);
  EXPECT_EQ(figure("partitions_in_one_rack"), kPartitions);
}

TEST_F(Racks, CountThoughTheirNodesShareAHost) {
  add("AABBCC", "X");
  cluster_.settle();
  EXPECT_EQ(unsafe(), 0);
}

TEST_F(Racks, CountOnceTheLastNodeNamesItsOwnAndThatOneIsReadyWhenCopiesAreApart) {
  form("-----");
  for (NodeId id = 1; id <= 5; ++id) {
    const int share = cluster_.load(id);
    cluster_.node(id).member.rack = {"AABBC"[id - 1]};
    cluster_.restart(id);
    if (id == 5) break;
    EXPECT_EQ(cluster_.settle().recruits, share);
    EXPECT_EQ(figure("partitions_in_one_rack"), kPartitions);
    EXPECT_TRUE(check_rack(cluster_.map(), {}).ok());
  }
  while (figure("racks") == 0 || !cluster_.member(5).up) cluster_.step();
  for (int steps = 0; partitions_to_wait_for(cluster_.map(), 4, false) > 0; ++steps) {
    ASSERT_LT(steps, 500);
    cluster_.step();
  }
  EXPECT_EQ(unsafe(), 0);
  cluster_.settle();
  EXPECT_EQ(figure("partitions_in_one_rack"), 0);
  EXPECT_FALSE(check_rack(cluster_.map(), {}).ok());
}

TEST_F(Racks, TheLossOfHoldersThatTurnOutToShareARackIsCounted) {
  form("ABC");
  cluster_.full = {3};  // So that nothing moves apart.
  cluster_.node(2).member.rack = "A";
  cluster_.restart(2);
  cluster_.settle();
  EXPECT_GT(figure("partitions_in_one_rack"), 0);
  lose('A');
  EXPECT_GT(losses(), 0);
}

TEST_F(Racks, RandomHistoriesEndWithTheLossOfARackAndNothingElse) {
  for (uint64_t seed = 1; seed <= 24; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    cluster_ = IdealCluster(2 + seed % 2, seed);
    cluster_.rejoin_wait = 2s * (seed / 6 % 2);
    const std::string racks = std::string("ABCD").substr(0, 2 + seed % 3);
    const auto some_rack = [&] { return racks[random() % racks.size()]; };
    form(racks, 3);
    for (int turn = 0; turn < 25; ++turn) {
      const NodeId id = 1 + random() % last_;
      const std::vector<std::function<void()>> events = {
          [&] { cluster_.kill(id); },
          [&] { cluster_.restart(id); },
          [&] {
            for (const NodeId each : in_rack(some_rack())) cluster_.restart(each);
          },
          [&] { cluster_.order(id, random() % 2 == 0 ? Verb::kDrain : Verb::kUndrain); },
          [&] { cluster_.full = {random() % 2 * id}; },
          [&] { add(std::string{some_rack()}, "", 1 + id % 2); }};
      events[random() % events.size()]();
      for (uint64_t steps = random() % 8; steps > 0; --steps) {
        cluster_.step(600ms);
        ASSERT_EQ(unsafe(), 0);
      }
    }
    cluster_.full = {};
    const char lost = some_rack();
    for (NodeId id = 1; id <= last_; ++id) {
      cluster_.restart(id);
      cluster_.order(id, Verb::kUndrain);
    }
    lose(lost);
    cluster_.step(1h);
    cluster_.settle();
    EXPECT_EQ(losses(), 0);
    EXPECT_TRUE(is_whole(cluster_.map()));
    const std::vector<int> loads = cluster_.loads();
    const Shares shares = shares_of(cluster_.map());
    for (size_t i = 0; i < loads.size(); ++i) EXPECT_LE(loads[i], 1.01 * shares.target[i]);
  }
}

}  // namespace
}  // namespace leasehold::control
