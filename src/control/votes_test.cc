#include "control/votes.h"

#include <gtest/gtest.h>

namespace leasehold::control {
namespace {

// A letter for each member's host, and one for its part: it Ran on, Started again, came back Empty,
// is Absent, or is Forgotten. All are listed as up.
Turnout turnout(std::string_view hosts, std::string_view parts, uint8_t per_machine = 1) {
  PartitionMap map{.cluster = 1,
                   .epoch = 1,
                   .copies = 2,
                   .partitions = {{.fallback = {.per_machine = per_machine}}},
                   .lineage = {{1, 1}}};
  Situation situation;
  for (uint64_t i = 0; i < hosts.size(); ++i) {
    Presence node{.member = map.members.emplace_back(Member{.id = i + 1,
                                                            .incarnation = i + 1,
                                                            .address = std::to_string(i),
                                                            .host = std::string(1, hosts[i]),
                                                            .up = true}),
                  .vote = {.cast = true}};
    if (parts[i] == 'F') situation.orders.push_back({i + 1, Verb::kForget});
    if (parts[i] == 'A' || parts[i] == 'F') continue;
    if (parts[i] != 'R') node.member.incarnation += 100;
    if (parts[i] == 'E') {
      node.member.id += 100;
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

// It may have been the last to stop, and be the last to start.
TEST(Votes, AMachineThatIsAbsentAfterARestartOfTheRestIsWaitedFor) {
  EXPECT_FALSE(suffices("aabbcc", "AASSSS"));
  EXPECT_FALSE(suffices("abc", "ASS"));
}

TEST(Votes, AMachineWhoseNodesCouldTakeWritesByThemselvesIsNotDoneWithoutInSilence) {
  EXPECT_FALSE(turnout("aabb", "EERR", 2).suffices);
  EXPECT_TRUE(turnout("aabb", "FFRR", 2).may_hide_writes);
  EXPECT_FALSE(turnout("aabb", "FFRR", 1).may_hide_writes);
}

TEST(Votes, AMapUnderWhichCopiesChangedOutweighsMoreVotesForOneUnderWhichNoneDid) {
  const Vote idle{.lineage = {{1, 10}, {put_back_id(3), 1034}}, .changed = {{1, 10}}};
  Vote busy{.lineage = {{1, 10}, {5, 20}}, .changed = {{5, 20}}};
  EXPECT_EQ(leader({idle, idle, idle, busy}), 3);
}

TEST(Votes, WhereCopiesChangedUnderBothTheMapThatWasPutBackStands) {
  const Vote put_back{.lineage = {{1, 10}, {put_back_id(3), 1034}},
                      .changed = {{put_back_id(3), 1034}}};
  const Vote late{.lineage = {{1, 10}, {5, 2000}}, .changed = {{5, 2000}}};
  EXPECT_EQ(leader({late, late, late, put_back}), 3);
}

}  // namespace
}  // namespace leasehold::control
