#include "control/recovery/votes.h"

#include <gtest/gtest.h>

#include "control/fake/ideal_cluster.h"
#include "control/fake/map_rules.h"

namespace leasehold::control {
namespace {

// A letter for each member's host, and one for its part: it Ran on, ran on in Touch with etcd,
// Started again, did so on an Old copy of its segment, came back Empty, restarted with No map yet,
// is Absent, or is Forgotten. All are listed as up, but for one that is absent and Down, or an
// absent Candidate.
Turnout turnout(std::string_view hosts, std::string_view parts, uint8_t per_machine = 1) {
  PartitionMap map{.cluster = 1,
                   .epoch = 1,
                   .copies = 2,
                   .partitions = {{.fallback = {.spread = {per_machine}}}},
                   .lineage = {{1, 1}}};
  Situation situation;
  for (uint64_t i = 0; i < hosts.size(); ++i) {
    Presence node{
        .member = map.members.emplace_back(Member{.id = i + 1,
                                                  .incarnation = parts[i] == 'C' ? 0 : i + 1,
                                                  .address = std::to_string(i),
                                                  .host = std::string(1, hosts[i]),
                                                  .up = parts[i] != 'D' && parts[i] != 'C'}),
        .vote = {.cast = true, .in_touch = parts[i] == 'T'}};
    if (parts[i] == 'O' || parts[i] == 'N') map.members.back().progress = 1;
    if (parts[i] == 'F') situation.orders.push_back({i + 1, Verb::kForget});
    if (parts[i] == 'A' || parts[i] == 'F' || !node.member.up) continue;
    if (parts[i] != 'R' && parts[i] != 'T') node.member.incarnation += 100;
    if (parts[i] == 'E') {
      node.member.id += 100;
    } else if (parts[i] == 'N') {
      node.ancestry.processes = {{i + 1, 1}};
    } else {
      node.cluster = map.cluster;
      node.vote.lineage = map.lineage;
    }
    situation.nodes.push_back(node);
  }
  return Votes(map, situation).turnout();
}

bool suffices(std::string_view hosts, std::string_view parts) {
  return turnout(hosts, parts).suffices;
}

// The one whose map is put back, among voters with these votes.
size_t leader(const std::vector<Vote>& votes) {
  Situation situation;
  for (const Vote& vote : votes) situation.nodes.push_back({.cluster = 1, .vote = vote});
  return Votes({.cluster = 1}, situation).leader() - situation.nodes.data();
}

TEST(Votes, AMachineThatIsLostCountsOnce) {
  EXPECT_TRUE(suffices("aabb", "EERR"));
  EXPECT_TRUE(suffices("aabb", "AARR"));
  EXPECT_TRUE(suffices("aabbcc", "EESSSS"));
  EXPECT_FALSE(suffices("aabb", "EESS"));
  EXPECT_FALSE(suffices("abcd", "EERR"));
  EXPECT_FALSE(suffices("aaaa", "EERR"));
}

TEST(Votes, AMemberThatRestartedBeforeItSawAMapHasTakenNoWrite) {
  EXPECT_FALSE(turnout("abcde", "ENRRR").may_hide_writes);
  EXPECT_TRUE(turnout("abcde", "EERRR").may_hide_writes);
}

// It may have been the last to stop, and be the last to start.
TEST(Votes, AMachineThatIsAbsentAfterARestartOfTheRestIsWaitedFor) {
  EXPECT_FALSE(suffices("aabbcc", "AASSSS"));
  EXPECT_FALSE(suffices("abc", "ASS"));
}

TEST(Votes, MembersThatAreDownAreDoneWithoutIfAllOthersVoteAndOneHasKeptInTouch) {
  EXPECT_TRUE(suffices("abcdef", "TSSDDD"));
  EXPECT_FALSE(turnout("abcdef", "TSSDDD").may_hide_writes);
  EXPECT_FALSE(suffices("abcdef", "RSSDDD"));
  EXPECT_FALSE(suffices("abcdef", "SSSDDD"));
  EXPECT_FALSE(suffices("abcdef", "TSODDD"));
  EXPECT_FALSE(suffices("abcdef", "TTADDD"));
}

TEST(Votes, AMachineWhoseNodesCouldTakeWritesByThemselvesIsNotDoneWithoutInSilence) {
  EXPECT_FALSE(turnout("aabb", "EERR", 2).suffices);
  EXPECT_TRUE(turnout("aabb", "FFRR", 2).may_hide_writes);
  EXPECT_FALSE(turnout("aabb", "FFRR", 1).may_hide_writes);
}

TEST(Votes, ACandidateMayHaveWrittenWithAnyOtherNodeThatDoesNotVote) {
  EXPECT_TRUE(suffices("abcd", "SSSC"));
  EXPECT_FALSE(suffices("abcd", "ESSC"));
  EXPECT_FALSE(suffices("abcde", "SSSCC"));
  EXPECT_FALSE(suffices("abcde", "TTTCC"));
  EXPECT_TRUE(turnout("abcd", "FSSC").may_hide_writes);
}

TEST(Votes, AMemberThatHeldNothingMayHaveReturnedAndTakenWrites) {
  EXPECT_TRUE(turnout("abcd", "FSSD").may_hide_writes);
}

TEST(Votes, AMapUnderWhichCopiesChangedOutweighsMoreVotesForOneUnderWhichNoneDid) {
  const Vote idle{.lineage = {{1, 10}, {put_back_id(3), 1034}}, .changed = {{1, 10}}};
  Vote busy{.lineage = {{1, 10}, {5, 20}}, .changed = {{5, 20}}};
  EXPECT_EQ(leader({idle, idle, idle, busy}), 3);
}

TEST(Votes, AMapThatIsOverruledCountsAsALossOnlyIfCopiesChangedUnderIt) {
  const PartitionMap map{.cluster = 1,
                         .epoch = 20,
                         .copies = 2,
                         .members = {{.id = 1}, {.id = 2}, {.id = 3}},
                         .partitions = {{.chain = {{.member = 0}}}},
                         .lineage = {{1, 20}}};
  const auto lost = [&](const Lineage& changed) {
    const Vote astray{.lineage = {{1, 10}, {5, 12}}, .changed = changed, .custody = {.whole = {0}}};
    const Situation situation{
        {{.member = {.id = 1}, .cluster = 1, .vote = {.lineage = map.lineage}},
         {.member = {.id = 2}, .cluster = 1, .vote = astray},
         {.member = {.id = 3}, .cluster = 1, .vote = astray}}};
    return Votes(map, situation).recovered_map(2).lost_partitions;
  };
  EXPECT_EQ(lost({}), 0);
  EXPECT_EQ(lost({{1, 10}}), 0);
  EXPECT_EQ(lost({{5, 11}}), 1);
}

// Members 1 and 2 have every partition at rest in the map that is put back. Under a map that is
// overruled they ran alone, and stopped while each was rejoining these partitions.
PartitionMap after_a_half_ran_alone(const std::vector<std::vector<PartitionId>>& rejoining) {
  const Layer both{{.member = 1, .since = 1}, {.member = 2, .since = 1}};
  const PartitionMap map{.cluster = 1,
                         .epoch = 20,
                         .copies = 2,
                         .members = {{.id = 1}, {.id = 2}, {.id = 3}},
                         .partitions = std::vector(kPartitions, Partition{.dormant = {both}}),
                         .lineage = {{1, 20}}};
  Situation situation{{{.member = {.id = 1}, .cluster = 1, .vote = {.lineage = map.lineage}}}};
  for (const uint16_t member : {1, 2}) {
    PartitionMap overruled = map;
    overruled.partitions.assign(kPartitions, {.chain = both});
    for (const PartitionId id : rejoining[member - 1]) {
      overruled.partitions[id] = {.chain = {both[2 - member], {member, CopyState::kJoining, 5}},
                                  .fallback = {.old_copies = {{.member = member, .since = 1}}}};
    }
    situation.nodes.push_back({.member = map.members[member],
                               .cluster = 1,
                               .vote = {.lineage = {{1, 10}, {5, 12}},
                                        .changed = {{5, 11}},
                                        .custody = custody_of(overruled, map.members[member].id,
                                                              [](PartitionId) { return true; })}});
  }
  return Votes(map, situation).recovered_map(2);
}

TEST(Votes, ACopyThatWasRejoiningUnderAnOverruledMapIsSetAsideAndCountsNoLoss) {
  const PartitionMap map = after_a_half_ran_alone({{0}, {1}});
  EXPECT_EQ(map.lost_partitions, 0);
  for (const PartitionId id : {0, 1}) {
    const Partition& partition = map.partitions[id];
    const auto rejoining = static_cast<uint16_t>(id + 1);
    const Layer mate{{.member = static_cast<uint16_t>(3 - rejoining), .since = 1}};
    EXPECT_EQ(partition.dormant, std::vector<Layer>{mate});
    EXPECT_EQ(partition.fallback.old_copies, (std::vector<OldCopy>{{rejoining, 1}}));
  }
  EXPECT_EQ(map.partitions[2].dormant[0].size(), 2);
  EXPECT_TRUE(map.partitions[2].fallback.old_copies.empty());
}

TEST(Votes, RejoiningCopiesWithNoWholeMateStayInTheirLayerAndCountALoss) {
  const PartitionMap map = after_a_half_ran_alone({{0}, {0}});
  EXPECT_EQ(map.lost_partitions, 1);
  EXPECT_EQ(map.partitions[0].dormant[0].size(), 2);
}

// The map has one partition at rest on members 2 and 3. Under another, a new node has joined them.
PartitionMap after_a_move(const std::vector<Custody>& held, uint32_t first_stopped_in = 12) {
  const Layer both{{.member = 1, .since = 1}, {.member = 2, .since = 1}};
  const PartitionMap map{.cluster = 1,
                         .epoch = 20,
                         .copies = 2,
                         .members = {{.id = 1}, {.id = 2}, {.id = 3}},
                         .partitions = {{.dormant = {both}, .fallback = {.margin = 1}}},
                         .lineage = {{1, 20}}};
  Situation situation{{{.member = {.id = 1}, .cluster = 1, .vote = {.lineage = map.lineage}}}};
  for (size_t i = 0; i < held.size(); ++i) {
    const Lineage lineage{{1, 10}, {5, i == 0 ? first_stopped_in : 12}};
    situation.nodes.push_back(
        {.member = {.id = i + 2},
         .cluster = 1,
         .vote = {.lineage = lineage, .changed = tip_of(lineage), .custody = held[i]}});
  }
  return Votes(map, situation).recovered_map(2);
}

TEST(Votes, ACopyThatMovedUnderAnOverruledMapCountsNoLossIfItsMateStayed) {
  const Custody whole{.whole = {0}};
  for (const Custody& left : {Custody{}, Custody{.outdated = {0}}, Custody{.partial = {0}}}) {
    const PartitionMap map = after_a_move({whole, left, whole});
    EXPECT_EQ(map.lost_partitions, 0);
    EXPECT_EQ(map.partitions[0].dormant, (std::vector<Layer>{{{.member = 1, .since = 1}}}));
    EXPECT_EQ(map.partitions[0].fallback.old_copies.size(), left.outdated.size());
    EXPECT_FALSE(map.partitions[0].fallback.covers());
  }
  EXPECT_EQ(after_a_move({{}, {}, whole, whole}).lost_partitions, 1);
  EXPECT_EQ(after_a_move({whole, {}, whole, whole}, 11).lost_partitions, 1);
  EXPECT_EQ(after_a_move({{}, {}}).lost_partitions, 1);
}

TEST(Votes, FreshCopiesOfAnOverruledMapCountAsALossUnlessTheyAreKnownToHaveTakenNothing) {
  const Custody beneath{.beneath = {0}};
  const Custody unused{.unused = {0}};
  const PartitionMap map = after_a_move({beneath, beneath, unused, unused});
  EXPECT_EQ(map.lost_partitions, 0);
  EXPECT_EQ(map.partitions[0].dormant[0].size(), 2);
  EXPECT_TRUE(map.partitions[0].fallback.covers());
  EXPECT_EQ(after_a_move({beneath, beneath, unused, {.partial = {0}}}).lost_partitions, 1);
  EXPECT_EQ(after_a_move({beneath, beneath}).lost_partitions, 1);
}

TEST(Votes, WritesBeneathFreshCopiesCountAsALossUnlessThoseHaveTakenNothing) {
  const Partition partition{.chain = {{.member = 0, .since = 3, .sparse = true}},
                            .dormant = {{{.member = 1, .since = 1}}},
                            .fallback = {.layered_in = 2}};
  const PartitionMap map{.cluster = 1,
                         .epoch = 20,
                         .members = {{.id = 1}, {.id = 2}},
                         .partitions = {partition},
                         .lineage = {{1, 20}}};
  const auto put_back = [&](const Custody& fresh) {
    const Vote astray{.lineage = {{1, 10}, {5, 12}},
                      .top_term = 9,
                      .changed = {{5, 12}},
                      .custody = {.whole = {0}}};
    const Situation situation{
        {{.member = {.id = 1}, .cluster = 1, .vote = {.lineage = map.lineage, .custody = fresh}},
         {.member = {.id = 2}, .cluster = 1, .vote = astray}}};
    return Votes(map, situation).recovered_map(2);
  };
  EXPECT_EQ(put_back({.partial = {0}}).lost_partitions, 1);
  EXPECT_EQ(put_back({.unused = {0}}).lost_partitions, 0);
  EXPECT_GT(put_back({.unused = {0}}).partitions[0].fallback.layered_in, 9);
}

TEST(Votes, TheJobsOfAnOverruledMapAreAwaitedAndTakenFromItsNewestVoter) {
  const JobRecord job{"j/", 7, 5, 5, 100, 25s};
  const PartitionMap map{.cluster = 1, .epoch = 20, .lineage = {{1, 20}}, .jobs = {job}};
  Situation situation;
  for (const uint32_t epoch : {11, 13, 12, 13}) {
    const Vote vote{.lineage = {{1, 10}, {5, epoch}},
                    .floor = 2000,
                    .is_overruled = true,
                    .jobs = {{"j/", 7, 5, epoch, 200 - epoch}}};
    situation.nodes.push_back({.cluster = 1, .vote = vote});
  }
  EXPECT_TRUE(Votes(map, situation).all_are_bound());
  const PartitionMap merged = Votes(map, situation).recovered_map(2);
  EXPECT_EQ(merged.jobs, (std::vector<JobRecord>{{"j/", 7, 5, 2000, 187}}));
  EXPECT_EQ(merged.lost_partitions, 0);
  situation.nodes[0].vote.is_overruled = false;
  EXPECT_FALSE(Votes(map, situation).all_are_bound());
}

TEST(Votes, MapsThatArePutBackInTurnAreNotCheckedAsAnEdit) {
  IdealCluster cluster(2);
  for (int i = 0; i < 2; ++i) cluster.add();
  cluster.settle();
  const auto map_of = [&](const Lineage& lineage, bool is_swapped) {
    PartitionMap map = cluster.map();
    map.lineage = lineage;
    map.epoch = epoch_of(lineage);
    if (is_swapped) std::ranges::reverse(map.partitions[0].chain);
    return map;
  };
  const PartitionMap unseen = map_of({{1, 10}, {2, 1034}}, false);
  const auto may_follow = [&](const Lineage& lineage) {
    return check_step(unseen, map_of(lineage, true), {}).ok();
  };
  EXPECT_TRUE(may_follow({{1, 11}, {4, 1035}}));
  EXPECT_TRUE(may_follow({{1, 10}, {2, 1034}, {4, 2058}}));
  EXPECT_FALSE(may_follow({{1, 10}, {2, 1034}, {4, 1035}}));
  EXPECT_FALSE(may_follow({{1, 10}, {2, 1034}, {3, 1035}}));
  EXPECT_FALSE(may_follow({{1, 10}, {2, 1034}, {3, 2058}}));
}

TEST(Votes, WhereCopiesChangedUnderBothTheMapThatWasPutBackStands) {
  const Vote put_back{.lineage = {{1, 10}, {put_back_id(3), 1034}},
                      .changed = {{put_back_id(3), 1034}}};
  const Vote late{.lineage = {{1, 10}, {5, 2000}}, .changed = {{5, 2000}}};
  EXPECT_EQ(leader({late, late, late, put_back}), 3);
}

}  // namespace
}  // namespace leasehold::control
