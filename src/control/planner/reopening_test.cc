// When a partition whose chain has stopped serves again, and from which copies.
#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "control/fake/ideal_cluster.h"
#include "control/fake/map_rules.h"
#include "control/membership/readiness.h"
#include "control/planner/draft.h"
#include "control/status.h"

namespace leasehold::control {
namespace {

using Ids = std::vector<NodeId>;

// Follows partition 0.
class Reopening : public testing::Test {
 protected:
  // Gives its chain.
  Ids form(int nodes, uint8_t copies = 2) {
    cluster_ = IdealCluster(copies);
    cluster_.rejoin_wait = 1h;
    for (int i = 0; i < nodes; ++i) cluster_.add(4);
    cluster_.settle();
    return chain();
  }

  const Partition& partition() const { return cluster_.map().partitions[0]; }
  bool is_open() const { return partition().dormant.empty(); }
  Ids chain(PartitionId id = 0) const {
    Ids ids;
    for (const Copy& copy : cluster_.map().partitions[id].chain)
      ids.push_back(cluster_.map().members[copy.member].id);
    return ids;
  }
  nlohmann::json status() const {
    return describe({std::make_shared<PartitionMap>(cluster_.map()), cluster_.map().copies});
  }

  void kill(const Ids& ids) {
    for (const NodeId id : ids) cluster_.kill(id);
    cluster_.settle();
  }
  void restart(const Ids& ids) {
    for (const NodeId id : ids) cluster_.restart(id);
    cluster_.settle();
  }
  void reboot(const Ids& ids) {
    for (const NodeId id : ids) cluster_.replace(id);
    cluster_.settle();
  }
  void order(Verb verb, NodeId id = 0) {
    cluster_.order(id, verb);
    cluster_.settle();
  }
  // Ends an outage of the holders, up to the edit that begins the merge. Gives the fresh copies.
  Ids begin_merge(const Ids& holders) {
    kill(holders);
    Ids fresh = chain();
    cluster_.overfull = {holders.begin(), holders.end()};
    for (const NodeId id : holders) cluster_.restart(id);
    for (int i = 0; i < 20 && partition().fallback.merging == 0; ++i) cluster_.step();
    EXPECT_NE(partition().fallback.merging, 0);
    return fresh;
  }

  IdealCluster cluster_{2};
};

TEST_F(Reopening, ALayerWaitsForEachOfItsHolders) {
  for (const int way : {0, 1, 2}) {
    const Ids holders = form(4);
    const NodeId back = holders[way % 2];
    const NodeId away = holders[1 - way % 2];
    kill(holders);
    restart({back});
    cluster_.step(2 * kMemberRetention);
    cluster_.settle();
    ASSERT_FALSE(is_open());
    EXPECT_GT(status()["members"][*cluster_.map().find(away)]["partitions_waiting"], 0);
    EXPECT_EQ(partitions_to_wait_for(cluster_.map(), *cluster_.map().find(back), false), 0);
    way == 0 ? restart({away}) : way == 1 ? reboot({away}) : order(Verb::kForget, away);
    EXPECT_TRUE(is_whole(cluster_.map()));
    EXPECT_EQ(cluster_.map().lost_partitions, 0);
  }
}

TEST_F(Reopening, ADamagedHolderKeepsItsDataAndRejoinsBehindAnIntactOne) {
  for (const int damaged : {0, 1}) {
    const Ids holders = form(4);
    kill(holders);
    cluster_.node(holders[damaged]).damage = {{0}};
    for (const NodeId id : holders) cluster_.restart(id);
    for (int i = 0; i < 100 && !is_open(); ++i) cluster_.step();
    EXPECT_EQ(chain().at(0), holders[1 - damaged]);
    EXPECT_TRUE(partition().fallback.unchecked(*cluster_.map().find(holders[damaged])));
    cluster_.settle();
    EXPECT_TRUE(is_whole(cluster_.map()));
    EXPECT_TRUE(std::ranges::is_permutation(chain(), holders));
    EXPECT_EQ(cluster_.map().lost_partitions, 0);
  }
}

TEST_F(Reopening, ADamagedCopyMakesUpForNoLossUntilAnOperatorSaysSo) {
  for (const bool both_damaged : {false, true}) {
    const Ids holders = form(4);
    kill(holders);
    cluster_.node(holders[0]).damage = cluster_.node(holders[1]).damage = {{0}};
    restart({holders[0]});
    both_damaged ? restart({holders[1]}) : reboot({holders[1]});
    EXPECT_FALSE(is_open());
    EXPECT_EQ(status()["partitions_to_recover"], 1);
    order(Verb::kRecover);
    EXPECT_TRUE(is_whole(cluster_.map()));
    EXPECT_EQ(cluster_.map().lost_partitions, 1);
  }
}

TEST_F(Reopening, ALayerWaitsForTheJoinersOfItsChain) {
  kill({form(6)[0]});
  const Ids last = chain();
  kill(last);
  restart({last[0]});
  EXPECT_FALSE(is_open());
  EXPECT_TRUE(unpack_map(pack_map(cluster_.map()))->partitions == cluster_.map().partitions);
  restart({last[1]});
  EXPECT_TRUE(is_open());
}

TEST_F(Reopening, AJoinerExposesASnapshotOfTheOnlyHolder) {
  for (const bool joiner_stops : {false, true}) {
    kill({form(6)[0]});
    const Ids last = chain();
    cluster_.versions[last[1]] = first_version(partition().term);
    const Ids stopped = joiner_stops ? last : Ids{last[0]};
    kill(stopped);
    restart(stopped);
    EXPECT_TRUE(has_lost_layer(partition())) << joiner_stops;
    EXPECT_TRUE(has_data(partition(), *cluster_.map().find(last[0])));
  }
}

// The editor has yet to notice that the head has crashed, and gives it another joiner.
TEST_F(Reopening, AJoinerThatLeftUnknownToItsHeadExposesASnapshot) {
  for (const bool comes_empty : {false, true}) {
    for (const bool joiner_stops_first : {false, true}) {
      const NodeId away = form(6)[0];
      kill({away});
      const Ids last = chain();
      cluster_.versions[last[1]] = first_version(partition().term);
      cluster_.deaf = {last[0]};
      if (joiner_stops_first) kill({last[1]});
      comes_empty ? reboot({away}) : restart({away});
      ASSERT_TRUE(unpack_map(pack_map(cluster_.map()))->partitions == cluster_.map().partitions);
      kill(last);
      cluster_.deaf = {};
      restart({last[0]});
      EXPECT_FALSE(is_open());
      restart({last[1]});
      EXPECT_TRUE(has_lost_layer(partition())) << comes_empty << joiner_stops_first;
    }
  }
}

TEST_F(Reopening, AJoinerThatItsHeadSawLeaveIsNotWaitedFor) {
  const NodeId away = form(6)[0];
  kill({away});
  const Ids last = chain();
  cluster_.restart(away);
  while (chain() == last) cluster_.step();
  cluster_.deaf = {away};  // So that the partition is not whole again.
  cluster_.settle();
  cluster_.deaf = {};
  kill(last);
  restart({last[0]});
  EXPECT_TRUE(is_open());
}

TEST_F(Reopening, HoldersThatReturnAsANewerChainStopsAreNotComparedWithItsJoiner) {
  const Ids fresh = begin_merge(form(8));
  const Ids merging = chain();
  for (const NodeId id : fresh) cluster_.kill(id);
  for (const NodeId id : merging) {
    cluster_.versions[id] = first_version(partition().term);
    cluster_.kill(id);
  }
  for (IdealCluster ahead = cluster_; ahead.map().partitions[0].dormant.size() == 1; ahead.step())
    cluster_ = ahead;
  cluster_.overfull = {};
  restart(fresh);
  restart(merging);
  EXPECT_FALSE(has_lost_layer(partition()));
  EXPECT_TRUE(is_open());
}

TEST_F(Reopening, FreshCopiesComeOnceForEachOutage) {
  for (const uint8_t copies : {1, 2}) {
    const Ids holders = form(10, copies);
    for (int outage = 0; outage < 2; ++outage) {
      kill(holders);
      const Ids fresh = chain();
      ASSERT_EQ(fresh.size(), copies);
      kill(fresh);
      EXPECT_TRUE(chain().empty());
      restart(fresh);
      EXPECT_EQ(chain().size(), copies);
      restart(holders);
      EXPECT_TRUE(is_whole(cluster_.map()));
    }
  }
}

// The first outage ended when its holders came back.
TEST_F(Reopening, AChainThatStopsInAMergeGetsFreshCopies) {
  for (const uint8_t copies : {1, 2, 3}) {
    const Ids holders = form(12, copies);
    begin_merge(holders);
    kill({chain().at(0)});
    EXPECT_EQ(chain().size(), copies);
    EXPECT_EQ(partition().fallback.announced_in, 0);
    cluster_.overfull = {};
    restart(holders);
    EXPECT_TRUE(is_whole(cluster_.map()));
    EXPECT_EQ(cluster_.map().lost_partitions, 0);
  }
}

TEST_F(Reopening, ALargeMergeIsTriedOnlyWhereItMayFit) {
  const Ids holders = form(12);
  for (NodeId id = 1; id <= 12; ++id) cluster_.rooms[id] = {.large = {{0, 100}}};
  begin_merge(holders);
  for (NodeId id = 1; id <= 12; ++id) {
    cluster_.overfull.insert(id);
    cluster_.full.insert(id);
  }
  const auto untouched = [&] {
    Ids ids;
    for (NodeId id = 1; id <= 12; ++id) {
      if (!has_data(partition(), *cluster_.map().find(id))) ids.push_back(id);
    }
    return ids;
  };
  const auto wait = [&] {
    for (int round = 0; round < 8; ++round) {
      cluster_.step(10min);
      for (int step = 0; step < 4; ++step) cluster_.step(kMergeRoomWait);
    }
  };
  wait();
  const Ids spare = untouched();
  ASSERT_GE(spare.size(), 6);  // Of the holders and the fresh copies, each pair has had a joiner.
  for (const NodeId id : spare) cluster_.rooms[id].bytes = 99;
  const Ids roomy{spare[0], spare[1]};
  for (const NodeId id : roomy) {
    cluster_.rooms[id].bytes = 150;
    cluster_.full.erase(id);
    cluster_.overfull.erase(id);
  }
  wait();
  EXPECT_TRUE(is_open());
  EXPECT_TRUE(std::ranges::is_permutation(chain(), roomy));
}

TEST_F(Reopening, AnOldCopyFillsTheChainOfAMergeWithNoRoomAndMakesWayForNewNodes) {
  begin_merge(form(4));
  cluster_.overfull = cluster_.full = {1, 2, 3, 4};
  for (int round = 0; round < 4; ++round) {
    cluster_.step(kMergeRoomWait);
    cluster_.settle();
    ASSERT_FALSE(is_open());
    EXPECT_EQ(chain().size(), 2);
  }
  const Ids added{cluster_.add(4), cluster_.add(4)};
  for (int round = 0; round < 4; ++round) {
    cluster_.step(kMergeRoomWait);
    cluster_.settle();
  }
  EXPECT_TRUE(is_open());
  EXPECT_TRUE(std::ranges::is_permutation(chain(), added));
}

TEST_F(Reopening, FreshCopiesThatWereNeverMergedOutlastTheLossOfTheOldest) {
  const Ids holders = form(12);
  const Ids fresh = begin_merge(holders);
  const NodeId head = chain().at(0);
  kill(holders);
  reboot({holders[holders[0] == head ? 1 : 0]});
  reboot({head});
  EXPECT_TRUE(has_lost_layer(partition()));
  for (const NodeId id : fresh) EXPECT_TRUE(has_data(partition(), *cluster_.map().find(id)));
}

TEST_F(Reopening, NoFreshCopiesComeWhileMostMembersAreDown) {
  form(5);
  kill({1, 2, 3});
  for (const Partition& each : cluster_.map().partitions)
    ASSERT_TRUE(each.dormant.empty() || each.chain.empty());
  restart({1});
  for (const Partition& each : cluster_.map().partitions) ASSERT_EQ(each.chain.size(), 2);
}

TEST_F(Reopening, FreshCopiesTakeWritesOnlyOnceHalfOfTheMembersKnowOfThem) {
  const Ids holders = form(6);
  for (NodeId id = 1; cluster_.deaf.size() < 2; ++id) {
    if (std::ranges::count(holders, id) == 0) cluster_.deaf.insert(id);
  }
  kill(holders);
  EXPECT_NE(partition().fallback.announced_in, 0);
  cluster_.deaf.erase(cluster_.deaf.begin());
  cluster_.step();
  EXPECT_EQ(partition().fallback.announced_in, 0);
}

TEST_F(Reopening, AfterAStopOfAllItTakesMoreThanHalfOfTheMembers) {
  const Ids holders = form(4);
  Ids others{1, 2, 3, 4};
  kill(others);
  restart(holders);
  EXPECT_FALSE(is_open());
  std::erase_if(others, [&](NodeId id) { return cluster_.member(id).up; });
  restart({others[0]});
  EXPECT_TRUE(is_open());
}

TEST_F(Reopening, NewNodesMakeNoQuorumAfterAStopOfAll) {
  for (const int forgotten : {1, 2, 4}) {
    Ids members = form(4);
    for (const NodeId id : {1, 2, 3, 4}) {
      if (std::ranges::count(members, id) == 0) members.push_back(id);
    }
    kill(members);
    restart({members[0], members[1]});
    const Ids added{cluster_.add(4), cluster_.add(4), cluster_.add(4)};
    cluster_.settle();
    EXPECT_FALSE(is_open());
    EXPECT_EQ(count_up(cluster_.map()), 2);

    if (forgotten == 4) kill({members[0], members[1]});
    for (int i = 0; i < forgotten; ++i) order(Verb::kForget, members[3 - i]);
    for (const NodeId id : added) EXPECT_TRUE(cluster_.member(id).up) << forgotten;
    EXPECT_TRUE(is_open()) << forgotten;
  }
}

TEST_F(Reopening, HalfOfAStoppedClusterMovesNoCopy) {
  Ids half = form(8);
  Ids all(8);
  std::iota(all.begin(), all.end(), 1);
  for (const NodeId id : all) {
    if (half.size() < 4 && std::ranges::count(half, id) == 0) half.push_back(id);
  }
  const Ids holders = chain();
  order(Verb::kStop, cluster_.member(1).incarnation);
  kill(all);
  restart(half);
  cluster_.step(kColdStartWait);
  cluster_.settle();
  ASSERT_TRUE(is_open());

  for (const NodeId id : holders) order(Verb::kDrain, id);
  EXPECT_TRUE(std::ranges::is_permutation(chain(), holders));
  kill({holders[0]});
  EXPECT_EQ(chain(), Ids{holders[1]});
}

TEST_F(Reopening, OlderCopiesWaitForTheOperator) {
  for (const uint8_t copies : {1, 2, 3}) {
    for (const Verb choice : {Verb::kRecover, Verb::kRecoverEmpty}) {
      const Ids holders = form(2 * copies + 1, copies);
      const Term first = partition().term;
      kill(holders);
      reboot(chain());
      restart(holders);
      cluster_.step(2 * kMemberRetention);
      cluster_.settle();
      ASSERT_FALSE(is_open());
      for (const NodeId id : holders) ASSERT_TRUE(has_data(partition(), *cluster_.map().find(id)));
      const uint64_t lost =
          cluster_.map().lost_partitions + status()["partitions_to_recover"].get<uint64_t>();
      ASSERT_GT(lost, cluster_.map().lost_partitions);
      cluster_.order(0, choice);
      cluster_.step();
      EXPECT_EQ(partition().chain.at(0).since <= first, choice == Verb::kRecover);
      cluster_.settle();
      EXPECT_TRUE(is_whole(cluster_.map()));
      EXPECT_EQ(cluster_.map().lost_partitions, lost);
    }
  }
}

TEST_F(Reopening, AMergeThatLosesItsNewerLayerKeepsItsHead) {
  const Ids holders = form(4);
  kill(holders);
  const Ids fresh = chain();
  cluster_.overfull = {holders.begin(), holders.end()};
  restart(holders);
  ASSERT_NE(partition().fallback.merging, 0);
  reboot(fresh);
  EXPECT_TRUE(has_lost_layer(partition()));
  cluster_.overfull = {};
  order(Verb::kRecover);
  EXPECT_TRUE(is_open());
  EXPECT_EQ(partition().fallback.void_before, 0);
}

TEST_F(Reopening, NeedsNoOperatorIfNoOtherCopyHasAnything) {
  for (const Version taken : {0, 1}) {
    const Ids holders = form(3);
    kill({holders[0]});
    cluster_.versions[chain()[1]] = taken;
    kill({holders[1]});
    reboot(holders);
    EXPECT_EQ(is_open(), taken == 0);
    EXPECT_EQ(cluster_.map().lost_partitions > 0, taken == 0);
  }
}

TEST_F(Reopening, RecoverLeavesAloneWhatOnlyWaitsForANode) {
  kill(form(4));
  cluster_.order(0, Verb::kRecoverEmpty);
  EXPECT_EQ(cluster_.settle().edits, 0);
}

TEST_F(Reopening, RecoverIsNotForALossThatCameAfterIt) {
  const Ids holders = form(5);
  const PartitionMap whole = cluster_.map();
  kill(holders);
  reboot(chain());
  restart(holders);
  ASSERT_TRUE(has_lost_layer(partition()));
  const PartitionMap damaged = std::exchange(cluster_.stored_map(), whole);
  cluster_.order(0, Verb::kRecoverEmpty);  // As if no editor had run since.
  cluster_.stored_map() = damaged;
  EXPECT_EQ(cluster_.settle().edits, 0);
  EXPECT_TRUE(has_lost_layer(partition()));
}

TEST_F(Reopening, AnEmptySuccessorInheritsWheneverItStarts) {
  constexpr NodeId kNodes = 6;
  for (const auto& [copies, rebooted] :
       {std::pair<uint8_t, NodeId>(2, 1), {2, 2}, {2, 4}, {3, 2}}) {
    form(kNodes, copies);
    std::vector<Ids> expected(kPartitions);
    for (PartitionId id = 0; id < kPartitions; ++id) expected[id] = chain(id);
    for (Ids& ids : expected) std::ranges::replace(ids, rebooted, kNodes + 1);
    kill({1, 2, 3, 4, 5, 6});
    for (NodeId id = 1; id <= kNodes; ++id) id == rebooted ? reboot({id}) : restart({id});
    for (PartitionId id = 0; id < kPartitions; ++id)
      ASSERT_TRUE(std::ranges::is_permutation(chain(id), expected[id])) << rebooted << " " << id;
  }
}

TEST_F(Reopening, ASmallerSuccessorInheritsInProportion) {
  form(4);
  const int share = cluster_.load(1);
  kill({1, 2, 3, 4});
  cluster_.node(cluster_.replace(1)).member.memory /= 4;
  cluster_.settle();
  const auto has_heir = [](const Partition& each) { return !each.fallback.heirs.empty(); };
  EXPECT_EQ(std::ranges::count_if(cluster_.map().partitions, has_heir), share / 4);
}

}  // namespace
}  // namespace leasehold::control
