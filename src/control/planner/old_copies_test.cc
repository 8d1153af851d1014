// Which holders a merge reads.
#include <gtest/gtest.h>

#include "control/fake/ideal_cluster.h"
#include "control/fake/map_rules.h"
#include "control/planner/draft.h"

namespace leasehold::control {
namespace {

class Merge : public testing::Test {
 protected:
  NodeId id_of(const Copy& copy) const { return cluster_.map().members[copy.member].id; }

  void kill(const std::vector<NodeId>& ids) {
    for (const NodeId id : ids) cluster_.kill(id);
    cluster_.settle();
  }

  void forget(const std::vector<NodeId>& ids) {
    for (const NodeId id : ids) cluster_.order(id, Verb::kForget);
    cluster_.settle();
  }

  // Stops the nodes in turn, and loses the last two. Their farewells list `written`.
  void lose_the_last_two(const std::vector<PartitionVersion>& written) {
    stop_in_turn(5, 3);
    for (const NodeId id : {4, 5}) {
      cluster_.node(id).stopped = true;
      cluster_.node(id).last_versions = written;
      cluster_.deaf.insert(id);
      cluster_.settle();
    }
    stopped_ = cluster_.map();
    for (const NodeId id : {1, 2, 3}) cluster_.restart(id);
    forget({4, 5});
  }

  void stop_in_turn(NodeId nodes, NodeId last = UINT64_MAX) {
    cluster_ = IdealCluster(2);
    cluster_.rejoin_wait = 1h;
    for (NodeId id = 1; id <= nodes; ++id) cluster_.add();
    cluster_.settle();
    before_ = cluster_.map();
    for (NodeId id = 1; id <= std::min(nodes, last); ++id) kill({id});
  }

  // Settles, and counts the times that a partition's older data goes to a member that did not have
  // it before the stop, and is not `heir`.
  int count_strays(NodeId heir) {
    std::set<std::pair<PartitionId, NodeId>> strays;
    for (int still = 0; still < 15; still = cluster_.step() ? 0 : still + 1) {
      const PartitionMap& map = cluster_.map();
      for (PartitionId id = 0; id < kPartitions; ++id) {
        const auto had_it = [&](const Copy& copy) {
          const auto index = before_.find(id_of(copy));
          return id_of(copy) == heir || (index && holds(before_.partitions[id].chain, *index));
        };
        const Partition& now = map.partitions[id];
        if (now.chain.empty() || is_giving_way(now)) continue;
        const bool restores = restorer_of(map, now) && had_it(now.dormant[0][0]);
        if (restores && !had_it(now.chain[0])) strays.emplace(id, id_of(now.chain[0]));
        if (had_it(now.chain[0]) && !had_it(now.chain.back()) && !fill_is_put_off(map, now))
          strays.emplace(id, id_of(now.chain.back()));
      }
    }
    return std::ssize(strays);
  }

  PartitionMap before_;
  PartitionMap stopped_;
  IdealCluster cluster_{2};
};

// Member 1 misses a remove that 2 takes. A restore gives 5 no tombstone for it.
TEST_F(Merge, TakesEachHolderOfALayerIfOneOfThemCameAfterAnOldCopy) {
  Partition partition{.term = 9,
                      .dormant = {{{.member = 2, .since = 1}, {.member = 5, .since = 3}}},
                      .fallback = {.old_copies = {{.member = 1, .since = 1}}}};
  fall_back(partition);
  EXPECT_EQ(partition.dormant.size(), 3);
}

// The others may hold next to nothing, and so have no room for all of it.
TEST_F(Merge, WithNoChainBeginsOnTheHolderThatCameFirst) {
  stop_in_turn(4);
  cluster_.order(4, Verb::kForget);
  for (NodeId id = 1; id <= 3; ++id) cluster_.restart(id);
  size_t merges = 0;
  for (int step = 0; step < 200; ++step, cluster_.step()) {
    for (PartitionId id = 0; id < kPartitions; ++id) {
      const Partition& now = cluster_.map().partitions[id];
      if (now.fallback.merging == 0 || now.chain.empty()) continue;
      ++merges;
      const std::vector<Copy>& first = before_.partitions[id].chain;
      ASSERT_TRUE(holds(first, *before_.find(id_of(now.chain[0])))) << id;
      ASSERT_EQ(fill_is_put_off(cluster_.map(), now), !holds(first, *before_.find(4))) << id;
    }
  }
  EXPECT_GT(merges, 0);
  EXPECT_EQ(cluster_.map().lost_partitions, 0);
}

// Full nodes would evict for a copy that only passes through. A share is rounded, so one partition
// or two may go elsewhere.
TEST_F(Merge, FillsOnlyTheRebootedMachineAfterAStopInTurn) {
  constexpr NodeId kNodes = 7;
  stop_in_turn(kNodes);
  const IdealCluster stopped = cluster_;
  for (const NodeId lost : {NodeId{3}, kNodes}) {
    for (const bool late : {false, true}) {
      SCOPED_TRACE(testing::Message() << "node " << lost << (late ? ", late" : ""));
      cluster_ = stopped;
      for (NodeId id = 1; id <= kNodes; ++id) {
        if (id != lost) cluster_.restart(id);
      }
      if (late) {
        EXPECT_EQ(count_strays(0), 0);
      }
      EXPECT_LE(count_strays(cluster_.replace(lost)), 2);
      EXPECT_TRUE(is_whole(cluster_.map()));
      EXPECT_EQ(cluster_.map().lost_partitions, 0);
    }
  }
}

TEST_F(Merge, SendsNoOlderDataToAStandInWhileALayerIsDown) {
  stop_in_turn(7);
  for (NodeId id = 1; id <= 5; ++id) cluster_.restart(id);
  EXPECT_EQ(count_strays(0), 0);
  const NodeId heir = cluster_.replace(7);
  EXPECT_LE(count_strays(heir), 2);
  cluster_.restart(6);
  EXPECT_LE(count_strays(heir), 2);
  EXPECT_TRUE(is_whole(cluster_.map()));
  EXPECT_EQ(cluster_.map().lost_partitions, 0);
}

// The old copies that stand in for it are not in the order of their versions.
TEST_F(Merge, ServesNothingThatItBringsOnceTheNewestLayerIsLost) {
  stop_in_turn(7);
  for (NodeId id = 1; id <= 7; ++id) cluster_.restart(id);
  cluster_.overfull = {1, 2, 3, 4, 5, 6};
  const auto merges_into_oldest = [](const Partition& each) {
    return each.fallback.merging != 0 && each.fallback.old_copies.size() > 1 &&
           each.dormant[0].size() == 1 && each.dormant[0][0].member == 6;
  };
  for (int steps = 0; std::ranges::none_of(cluster_.map().partitions, merges_into_oldest);
       ++steps) {
    ASSERT_LT(steps, 20);
    cluster_.step();
  }
  const PartitionMap merging = cluster_.map();
  cluster_.replace(7);
  for (int steps = 0; cluster_.map().find(7); ++steps) {
    ASSERT_LT(steps, 20);
    cluster_.step();
  }
  for (PartitionId id = 0; id < kPartitions; ++id) {
    const Partition& was = merging.partitions[id];
    if (!merges_into_oldest(was)) continue;
    ASSERT_GT(cluster_.map().partitions[id].fallback.merging, was.term) << id;
  }
}

TEST_F(Merge, TheLossOfStandInsCostsOnlyThePartitionsThatTheyTookAWriteFor) {
  std::vector<PartitionVersion> written;
  for (PartitionId id = 0; id < kPartitions; id += 2) written.push_back({id, 1});
  lose_the_last_two(written);
  size_t lost = 0;
  size_t closed = 0;
  const auto is_lost = [&](const Copy& copy) { return stopped_.members[copy.member].id >= 4; };
  for (PartitionId id = 0; id < kPartitions; ++id) {
    const Partition& last = stopped_.partitions[id];
    const std::vector<Copy>& chain = before_.partitions[id].chain;
    lost += holds(chain, *before_.find(4)) && holds(chain, *before_.find(5)) ? 1 : 0;
    const bool must_close =
        id % 2 == 0 && !std::ranges::all_of(chain, is_lost) && has_data(last, *stopped_.find(4)) &&
        has_data(last, *stopped_.find(5)) && std::ranges::all_of(last.dormant.at(0), is_lost);
    ASSERT_EQ(has_lost_layer(cluster_.map().partitions[id]), must_close) << id;
    closed += must_close ? 1 : 0;
  }
  EXPECT_EQ(cluster_.map().lost_partitions, lost);
  EXPECT_GT(closed, 0);
  cluster_.order(0, Verb::kRecover);
  cluster_.settle();
  EXPECT_EQ(cluster_.map().lost_partitions, lost + closed);
  EXPECT_TRUE(is_whole(cluster_.map()));
}

TEST_F(Merge, AnOldCopyThatOutlivesAnUnusedStandInWithNoMarginWaitsForTheOperator) {
  cluster_ = cluster_of(4);
  kill({1});
  cluster_.restart(1);
  cluster_.node(1).member = cluster_.member(1);
  cluster_.node(1).stopped = true;
  cluster_.deaf = {1};
  Partition& partition = cluster_.stored_map().partitions[0];
  partition = {.term = partition.term,
               .dormant = {{{.member = 0, .since = 1, .sparse = true}}},
               .fallback = {.merging = 1,
                            .old_copies = {{.member = 1, .since = 1}},
                            .had_fresh_copies = true,
                            .heirs = {1}}};
  forget({1});
  EXPECT_TRUE(has_lost_layer(cluster_.map().partitions[0]));
  cluster_.order(0, Verb::kRecover);
  cluster_.settle();
  EXPECT_TRUE(is_whole(cluster_.map()));
}

TEST_F(Merge, NeedsOnlyOneHolderOfALayerThatCameBeforeAllTheRest) {
  Partition partition{.term = 9,
                      .dormant = {{{.member = 1, .since = 1}, {.member = 2, .since = 2}}},
                      .fallback = {.old_copies = {{.member = 5, .since = 3}}}};
  fall_back(partition);
  EXPECT_EQ(partition.dormant.size(), 2);
}

}  // namespace
}  // namespace leasehold::control
