// What the timer visits, and what the queues are told, on one scripted node.
#include "cluster/test_node.h"

namespace leasehold::cluster {
namespace {

class Timer : public OneNode {
 protected:
  bool visits_a_partition() {
    Context here = context();
    return engine_.replica.lock(here, key_).extras.to_tend.any();
  }
};

TEST_F(Timer, LeavesAloneAPartitionThatOtherNodesHaveRepaired) {
  adopt(with_old_copy(2, {in_sync(2), joining(3, 2)}));
  adopt({3, {in_sync(2), in_sync(3, 2)}});
  EXPECT_FALSE(visits_a_partition());
}

TEST_F(Timer, LeavesAloneAPartitionThatAnEditHasNotChanged) {
  auto map = std::make_shared<PartitionMap>(*map_with({1, {in_sync(2), in_sync(0)}}));
  engine_.adopt(map);
  pass(20ms);
  map = std::make_shared<PartitionMap>(*map);
  ++map->epoch;
  ++map->members[2].progress;
  engine_.adopt(map);
  EXPECT_FALSE(visits_a_partition());
}

TEST_F(Timer, ComesEarlyOnlyJustAfterANewMap) {
  std::vector<Duration> asked;
  engine_.tick_within = [&](Duration time) { asked.push_back(time); };
  adopt({1, {in_sync(0), in_sync(1)}});
  ASSERT_FALSE(asked.empty());
  EXPECT_EQ(asked[0], 0s);
  pass(1ms);
  EXPECT_GT(asked.back(), 0s);
  asked.clear();
  pass(1s);
  EXPECT_TRUE(asked.empty());
}

TEST_F(Timer, LeavesAloneAPartitionThatTheNodeHasLeft) {
  adopt({1, {in_sync(2), in_sync(0)}});
  adopt(with_old_copy(2, {in_sync(2), joining(3, 2)}));
  EXPECT_FALSE(visits_a_partition());
}

TEST_F(Timer, LeavesAloneALayerThatCannotBeSwept) {
  adopt({1, {in_sync(2), in_sync(0)}});
  adopt(with_old_copy(2, {in_sync(2), in_sync(0)}));
  adopt({.term = 3, .dormant = {{in_sync(2), in_sync(0)}}});
  EXPECT_FALSE(visits_a_partition());
}

TEST_F(OneNode, VersionsAreSettledOnlyOnTheHeadAndBelowItsPutsInFlight) {
  const auto first_unsettled = [&] { return engine_.replica.first_unsettled()[key_.partition()]; };
  adopt({1, {in_sync(0), in_sync(1)}});
  write({});
  const Version on_its_way = sent_.version;
  ASSERT_EQ(put_another_key(), Status::kOk);
  EXPECT_EQ(first_unsettled(), on_its_way);
  adopt({2, {in_sync(0)}});
  EXPECT_GT(first_unsettled(), sent_.version);
  adopt({3, {in_sync(1), in_sync(0)}});
  EXPECT_EQ(first_unsettled(), 0);
}

}  // namespace
}  // namespace leasehold::cluster
