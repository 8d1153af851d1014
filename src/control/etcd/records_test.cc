#include "control/etcd/records.h"

#include <gtest/gtest.h>

#include "control/fake/ideal_cluster.h"

namespace leasehold::control {
namespace {

TEST(Records, TheLogReplaysFromAnyEpochAndRefusesDamage) {
  IdealCluster cluster = cluster_of(3);
  const PartitionMap first = cluster.map();
  cluster.kill(2);
  cluster.settle();
  const Keys keys("test");
  const Entry change = store_map(keys, first, 0, cluster.map()).writes[1];
  const Transaction rewrite = store_map(keys, first, uint64_t{1} << 30, cluster.map());
  EXPECT_EQ(*replay(first, {change}), cluster.map());
  EXPECT_EQ(*replay({}, {rewrite.writes[1]}), cluster.map());
  EXPECT_EQ(rewrite.erases.size(), 1);
  EXPECT_FALSE(replay({}, {change}).ok());
  EXPECT_FALSE(replay(first, {{change.key, change.value.substr(1)}}).ok());
}

TEST(Records, AWholeMapTakesAFewBytesForEachPartitionInEtcd) {
  const PartitionMap map = cluster_of(60).map();
  Entry entry = store_map(Keys("test"), {}, 0, map).writes[1];
  EXPECT_LT(entry.value.size(), 5 * kPartitions);
  EXPECT_EQ(*replay({}, {entry}), map);
  entry.value.pop_back();
  EXPECT_FALSE(replay({}, {entry}).ok());
}

TEST(Records, TheEditorsNotesAreStored) {
  PartitionMap map = cluster_of(3).map();
  map.members[1].kernel = 7;
  map.members[2].untried = true;
  map.partitions[5].fallback = {
      .old_copies = {{.member = 1, .sparse = true}, {.member = 2, .stand_in = true}},
      .spread = {.per_machine = 1},
      .lost = {{"host", 9}},
      .layered_in = 3};
  EXPECT_EQ(*replay({}, {{"log", encode_edit({}, map)}}), map);
}

TEST(Records, AMapOfFormatOneOpensWithAMarginOnlyWhereItIsWhole) {
  // As release 0.1.0 encoded them: a chain in term 7 whose second copy is joining, and a whole one.
  using namespace std::string_literals;
  const std::string chain = "\7\0\0\0\2\0\0\0\0\0\0\1\0\0\0\0\1\0"s;
  const std::string rest = "\7\0\0\0\0\0\0\0\0\0\0"s;
  IdealCluster cluster = cluster_of(2);
  std::string entry =
      wire::encode(Edit{.scalars = {.cluster = 1, .epoch = 9, .copies = 2},
                        .member_count = 2,
                        .members = {{0, cluster.member(1)}, {1, cluster.member(2)}}});
  entry.replace(entry.size() - 4, 4, wire::encode(uint32_t{kPartitions}));
  for (uint16_t id = 0; id < kPartitions; ++id)
    entry.append(wire::encode(id)).append(chain).append(1, id == 0 ? '\2' : '\0').append(rest);

  const Result<PartitionMap> old = replay({}, {{"log", entry}});
  ASSERT_TRUE(old.ok());
  EXPECT_EQ(old->partitions[0].chain[1], (Copy{1, CopyState::kJoining, 7}));
  Timers timers;
  const PartitionMap next = plan(*old, {.nodes = {cluster.node(1), cluster.node(2)}}, timers);
  EXPECT_EQ(next.partitions[0], old->partitions[0]);
  EXPECT_EQ(next.partitions[0].fallback.margin, 0);
  EXPECT_EQ(next.partitions[1].fallback.margin, 1);
}

TEST(Records, AStandInChainOfAnEarlierReleaseIsMergedIntoTheLayerBelowIt) {
  IdealCluster cluster = cluster_of(4);
  Edit edit{.scalars = {.cluster = 1, .epoch = 9, .copies = 2}, .member_count = 4};
  for (uint16_t i = 0; i < 4; ++i) edit.members.push_back({i, cluster.member(i + 1)});
  const Partition stood_in_for{.term = 7,
                               .chain = {{.member = 0, .since = 6}, {.member = 1, .since = 6}},
                               .dormant = {{{.member = 2, .since = 1}, {.member = 3, .since = 1}}}};
  for (uint16_t id = 0; id < kPartitions; ++id) edit.partitions.push_back({id, stood_in_for});

  const Result<PartitionMap> old = replay({}, {{"log", wire::encode(edit)}});
  ASSERT_TRUE(old.ok());
  Timers timers;
  const Situation seen{
      .nodes = {cluster.node(1), cluster.node(2), cluster.node(3), cluster.node(4)}};
  EXPECT_TRUE(is_giving_way(plan(*old, seen, timers).partitions[0]));
}

TEST(Records, StartsOfAnEarlierReleaseDoNotMakeUpForThoseOfThisOne) {
  const Ancestry migrated{.unrecorded_boots = 4};
  EXPECT_TRUE(migrated.continues({.incarnation = 1, .boots = 2}));
  EXPECT_FALSE(migrated.continues({.incarnation = 1, .boots = 2, .progress = 1}));
}

TEST(Records, EachOfASeriesOfPackedMapsUnpacksWhole) {
  IdealCluster cluster = cluster_of(30);
  MapPacker packer;
  PartitionMap last;
  for (NodeId id = 1; id < 12; ++id) {
    cluster.kill(id);
    cluster.step(1s);
    const std::string packed = packer.pack(last, cluster.map());
    last = cluster.map();
    ASSERT_TRUE(*unpack_map(packed) == last);
    EXPECT_FALSE(unpack_map(packed.substr(0, packed.size() - 1)).ok());
    EXPECT_LT(packed.size(), 2 * pack_map(last).size());
  }
}

}  // namespace
}  // namespace leasehold::control
