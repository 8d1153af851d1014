#include "control/votes.h"

#include <gtest/gtest.h>

namespace leasehold::control {
namespace {

// A letter for each member's host, and one for its part: it Ran on, Started again, came back Empty,
// or is Absent. All are listed as up.
bool suffices(std::string_view hosts, std::string_view parts) {
  PartitionMap map{.cluster = 1, .epoch = 1, .copies = 2, .lineage = {{1, 1}}};
  Situation situation;
  for (uint64_t i = 0; i < hosts.size(); ++i) {
    Presence node{.member = map.members.emplace_back(Member{.id = i + 1,
                                                            .incarnation = i + 1,
                                                            .address = std::to_string(i),
                                                            .host = std::string(1, hosts[i]),
                                                            .up = true}),
                  .vote = {.cast = true}};
    if (parts[i] == 'A') continue;
    if (parts[i] != 'R') node.member.incarnation += 100;
    if (parts[i] == 'E') {
      node.member.id += 100;
    } else {
      node.cluster = map.cluster;
      node.vote.lineage = map.lineage;
    }
    situation.nodes.push_back(node);
  }
  return Votes(map, situation).turnout().suffices;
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
}

}  // namespace
}  // namespace leasehold::control
