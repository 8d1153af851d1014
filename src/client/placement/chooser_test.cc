#include "client/placement/chooser.h"

#include <fmt/core.h>
#include <gtest/gtest.h>

#include <map>
#include <random>
#include <set>

namespace leasehold::client {
namespace {

constexpr Time kNow = 100s;
constexpr int kDraws = 4000;

// Members 2n and 2n + 1 are a replica set, and each is on a host of its own.
PartitionMap paired_map(uint16_t members) {
  PartitionMap map{.cluster = 1, .epoch = 1, .copies = 2};
  for (uint16_t i = 0; i < members; ++i)
    map.members.push_back(
        {.id = i + 1U, .host = fmt::format("h{}", i), .memory = kGiB, .up = true});
  for (PartitionId id = 0; id < kPartitions; ++id) {
    const uint16_t head = id % (members / 2) * 2;
    map.partitions.push_back({1, {{head, CopyState::kInSync, 1}, {uint16_t(head + 1), {}, 1}}});
  }
  return map;
}

class Choosing : public testing::Test {
 protected:
  Chains chains_from(std::string_view host) const {
    auto routes = std::make_shared<Routes>();
    routes->duties.resize(map_.members.size());
    for (const Partition& each : map_.partitions) ++routes->duties[each.chain[0].member].heads;
    routes->map = map_;
    return {routes, host};
  }

  // How often each head is drawn for a value of that size.
  std::map<int, int> draws_from(std::string_view host, uint64_t size = kKiB, Time now = kNow) {
    const Chains chains = chains_from(host);
    const Chooser chooser(chains, chains.from_own_host(), avoided_, setbacks_, now);
    std::map<int, int> draws;
    for (int i = 0; i < kDraws; ++i) {
      if (const Chain* chain = chooser.with_room_for(size, random_())) ++draws[chain->head()];
    }
    return draws;
  }

  std::set<int> heads_from(std::string_view host, uint64_t size = kKiB, Time now = kNow) {
    std::set<int> heads;
    for (const auto& [head, count] : draws_from(host, size, now)) heads.insert(head);
    return heads;
  }

  PartitionMap map_ = paired_map(8);
  Avoided avoided_;
  Setbacks setbacks_;
  std::mt19937_64 random_{1};  // NOLINT(cert-msc32-c,cert-msc51-cpp)
};

TEST_F(Choosing, BothHostsOfAPairWriteToIt) {
  EXPECT_EQ(heads_from("h2"), std::set{2});
  EXPECT_EQ(heads_from("h3"), std::set{2});
}

TEST_F(Choosing, ABetterChainIsUsedThoughItSharesANodeWithOneThatFailed) {
  setbacks_.note_failure({1, 3});
  setbacks_.prefer({{3, 4}});
  EXPECT_EQ(heads_from("h4"), std::set{2});
}

TEST_F(Choosing, AChainThatRefusedALargeValueStillGetsSmallOnes) {
  avoided_.add({3, 4}, kNow + 1s, kNow, 8 * kMiB);
  EXPECT_EQ(heads_from("h2"), std::set{2});
  EXPECT_FALSE(heads_from("h2", 8 * kMiB).contains(2));
}

TEST_F(Choosing, AHostPrefersWhatItsNodeHeadsUnlessThatIsNextToNothing) {
  const auto turn_round = [&](PartitionId below) {
    map_ = paired_map(8);
    for (PartitionId id = 0; id < below; ++id) std::ranges::reverse(map_.partitions[id].chain);
  };
  turn_round(kPartitions / 2);
  EXPECT_EQ(heads_from("h2"), std::set{2});
  EXPECT_EQ(heads_from("h3"), std::set{3});
  turn_round(8);
  EXPECT_GT(draws_from("h3")[2], kDraws * 9 / 10);
}

TEST_F(Choosing, AHostWithNoNodeSpreadsItsValuesAsPartitionsAreSpread) {
  for (PartitionId id = 1; id < kPartitions; id += 4) map_.partitions[id] = map_.partitions[0];
  std::map<int, int> draws = draws_from("other");
  EXPECT_NEAR(draws[0], kDraws / 2.0, kDraws / 20.0);
  EXPECT_NEAR(draws[4], kDraws / 4.0, kDraws / 20.0);
  EXPECT_NEAR(draws[6], kDraws / 4.0, kDraws / 20.0);
}

TEST_F(Choosing, AnotherHostHasAViewOnlyIfItsNodeTakesWrites) {
  map_.members[6].up = false;
  map_.members[2].draining = true;
  const Chains chains = chains_from("h0");
  const Chains::View view = chains.from("h5").value();
  ASSERT_EQ(view.nearest.size(), 1);
  EXPECT_EQ(chains.all()[view.nearest[0]].head(), 4);
  for (const char* host : {"other", "h6", "h7", "h2"}) EXPECT_FALSE(chains.from(host)) << host;
}

TEST_F(Choosing, NoChainIsOfferedThatCannotTakeAWrite) {
  map_.members[1].up = false;
  for (PartitionId id = 1; id < kPartitions; id += 4) map_.partitions[id].handover = true;
  EXPECT_EQ(heads_from("h0"), (std::set{4, 6}));
}

TEST_F(Choosing, AValueGoesPastNodesThatAreSmallerThanIt) {
  map_.members[1].memory = map_.members[2].memory = kMiB;
  EXPECT_EQ(heads_from("h0", kMiB), std::set{0});
  EXPECT_EQ(heads_from("h0", kMiB + 1), (std::set{4, 6}));
  EXPECT_EQ(heads_from("h0", 2 * kGiB), std::set<int>());
}

TEST_F(Choosing, AnAvoidedChainIsUsedAgainInTimeOrIfAllAreAvoided) {
  avoided_.add({2}, kNow + 1s, kNow);
  EXPECT_EQ(heads_from("h0"), (std::set{2, 4, 6}));
  EXPECT_EQ(heads_from("h0", kKiB, kNow + 1s), std::set{0});
  for (const NodeId node : {3, 5, 7}) avoided_.add({node, node + 1}, kNow + 1s, kNow);
  EXPECT_EQ(heads_from("h0"), std::set{0});
  avoided_.note_answer({5, 6}, true);
  EXPECT_EQ(heads_from("h0"), std::set{4});
}

TEST_F(Choosing, ARefusalRulesAChainOutOnlyForValuesAsLarge) {
  for (const NodeId node : {1, 3, 5, 7}) setbacks_.note_refusal({node, node + 1}, node * kKiB);
  EXPECT_EQ(heads_from("h0", kKiB - 1), std::set{0});
  EXPECT_EQ(heads_from("h0", 3 * kKiB), (std::set{4, 6}));
  EXPECT_EQ(heads_from("h0", 7 * kKiB), std::set<int>());
  setbacks_.forget_refusals();
  EXPECT_EQ(heads_from("h0", 7 * kKiB), std::set{0});
}

TEST_F(Choosing, AChainThatHasFailedComesLastButIsNotRuledOut) {
  setbacks_.note_failure({1, 2});
  for (const NodeId node : {3, 5}) setbacks_.note_refusal({node, node + 1}, 1);
  EXPECT_EQ(heads_from("h0"), std::set{6});
  setbacks_.note_refusal({7, 8}, 1);
  EXPECT_EQ(heads_from("h0"), std::set{0});
}

TEST_F(Choosing, AChainThatWasSeenToHaveRoomComesFirstUntilItRefuses) {
  avoided_.add({5, 6}, kNow + 1s, kNow);
  setbacks_.note_room({5, 6});
  EXPECT_EQ(heads_from("h0"), std::set{4});
  setbacks_.note_refusal({5, 6}, kMiB);
  EXPECT_EQ(heads_from("h0"), std::set{0});
}

TEST_F(Choosing, BothNodesOfAChainThatHasFailedAreLeftOutIfTheyCanBe) {
  map_ = paired_map(4);
  for (PartitionId id = 0; id < kPartitions; id += 4) map_.partitions[id].chain[1].member = 2;
  setbacks_.note_failure({1, 2});
  EXPECT_EQ(heads_from("h0"), std::set{2});
}

}  // namespace
}  // namespace leasehold::client
