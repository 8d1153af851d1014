#include "wire/map_changes.h"

#include <gtest/gtest.h>

#include <random>

namespace leasehold::wire {
namespace {

PartitionMap first_map() {
  PartitionMap map = lone_map({.id = 1});
  map.cluster = 7;
  return map;
}

PublishedMap publish(const PartitionMap& map, const PublishedMap* previous) {
  return {std::make_shared<PartitionMap>(map), previous};
}

std::optional<PartitionMap> follow(const PartitionMap* held, std::string_view body) {
  MapReply reply;
  const PartitionMap none;
  if (!reply.decode(body) || !reply.complete(held != nullptr ? *held : none)) return std::nullopt;
  return std::move(reply.map);
}

TEST(MapChanges, BringAnyEarlierMapUpToDateThoughTheNodeSkippedIt) {
  std::mt19937 random(1);
  std::vector<PartitionMap> history{first_map()};
  std::unique_ptr<PublishedMap> published;
  PartitionMap steady;  // Of a client that follows every map that the node has.
  for (int edit = 0; edit < 60; ++edit) {
    PartitionMap map = history.back();
    ++map.epoch;
    if (random() % 4 == 0) map.members.push_back({.id = map.epoch});
    for (size_t left = random() % 200; left > 0; --left) {
      Partition& partition = map.partitions[random() % kPartitions];
      partition.chain = {{.member = static_cast<uint16_t>(random() % map.members.size())}};
      ++partition.term;
    }
    history.push_back(map);
    if (random() % 2 == 0) continue;
    published =
        std::make_unique<PublishedMap>(std::make_shared<PartitionMap>(map), published.get());
    steady = follow(&steady, published->since(steady.epoch)).value();
    ASSERT_TRUE(steady == map);
    for (const PartitionMap& held : history)
      ASSERT_TRUE(follow(&held, published->since(held.epoch)) == map) << held.epoch;
  }
}

TEST(MapChanges, AreSmallButAClientWithNoMapGetsItWhole) {
  PartitionMap map = first_map();
  const PublishedMap before = publish(map, nullptr);
  map.epoch = ++map.partitions[5].term + 1;
  const PublishedMap after = publish(map, &before);
  EXPECT_LT(after.since(1).size(), 200U);
  EXPECT_EQ(after.since(0), MapReply{map}.encode());
  map.cluster = 8;
  EXPECT_EQ(publish(map, &after).since(1), MapReply{map}.encode());
}

TEST(MapChanges, SendPartitionsThatAreAlikeOnce) {
  EXPECT_LT(publish(first_map(), nullptr).since(0).size(), 2 * kPartitions + 200);
}

TEST(MapChanges, KeepSinglePartitionsApartFromOthersThatLookTheSame) {
  const PartitionMap held = first_map();
  PartitionMap map = lone_map({.id = 1}, true);
  map.cluster = held.cluster;
  const PublishedMap first = publish(held, nullptr);
  const PublishedMap grown = publish(map, &first);
  const PartitionMap followed = follow(&held, grown.since(held.epoch)).value();
  EXPECT_TRUE(followed == map);
  map.epoch = map.partitions[5].term = map.partitions[kPartitions + 5].term = 9;
  EXPECT_TRUE(follow(&followed, publish(map, &grown).since(followed.epoch)) == map);
}

TEST(MapChanges, ThatDoNotFitAreRefused) {
  const PartitionMap held = first_map();
  PartitionMap changes = held;
  changes.partitions.resize(1);
  const auto at = [&](const std::vector<uint16_t>& places) {
    return MapReply{changes, places}.encode();
  };
  EXPECT_TRUE(follow(&held, at({kPartitions - 1})));
  EXPECT_FALSE(follow(nullptr, at({0})));
  EXPECT_FALSE(follow(&held, at({kPartitions})));
  EXPECT_FALSE(follow(&held, at({0, 1})));
  EXPECT_FALSE(follow(&held, at({0}) + "x"));
  EXPECT_FALSE(follow(&held, encode(changes)));
  const auto picking = [&](uint16_t kind, uint16_t expected = 0) {
    return encode(changes) + encode(changes.lost_singles) + encode(std::vector{expected}) +
           encode(std::vector{kind}) + encode(std::vector<uint16_t>{0});
  };
  EXPECT_TRUE(follow(&held, picking(0)));
  EXPECT_FALSE(follow(&held, picking(1)));
  EXPECT_FALSE(follow(&held, picking(0, 1)));
  changes.partitions[0].chain[0].member = 1;
  EXPECT_FALSE(follow(&held, at({0})));
  changes.partitions[0].chain.clear();
  changes.members.clear();
  EXPECT_FALSE(follow(&held, at({0})));
}

}  // namespace
}  // namespace leasehold::wire
