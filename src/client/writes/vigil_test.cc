#include "client/writes/vigil.h"

#include <gtest/gtest.h>

#include <set>

namespace leasehold::client {
namespace {

using Members = std::multiset<uint16_t>;

// The first chain is the doubted one.
Members witnesses_among(const std::vector<Chain>& chains, size_t random, int avoided = -1) {
  const auto is_avoided = [&](uint16_t member) { return member == avoided; };
  Members members;
  for (const Witness& each : choose_witnesses(chains, chains[0], random, is_avoided)) {
    EXPECT_EQ(std::ranges::count(each.chain->members, each.member), 1);
    members.insert(each.member);
  }
  return members;
}

TEST(Witnesses, AreHeadsOutsideTheChainThatAreNotAvoided) {
  const std::vector<Chain> chains{{{1, 2}}, {{2, 0}}, {{3, 0}}, {{3, 1}}, {{4, 0}}};
  for (size_t random = 0; random < chains.size(); ++random) {
    EXPECT_EQ(witnesses_among(chains, random), Members({3, 4}));
    EXPECT_EQ(witnesses_among(chains, random, 4), Members({3}));
  }
}

TEST(Witnesses, AreLaterCopiesIfTheChainsOwnNodesHeadEverything) {
  const std::vector<Chain> chains{{{1, 2}}, {{2, 1}}, {{1, 0}}, {{2, 0}}};
  for (size_t random = 0; random < chains.size(); ++random) {
    EXPECT_EQ(witnesses_among(chains, random), Members({0}));
    EXPECT_EQ(witnesses_among(chains, random, 0), Members());
  }
}

}  // namespace
}  // namespace leasehold::client
