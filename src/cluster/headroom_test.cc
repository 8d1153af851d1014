#include "cluster/test_node.h"

namespace leasehold::cluster {
namespace {

using Headroom = OneNode;

TEST_F(Headroom, ANewNodeKeepsNoneWhileRepairsMayYetBeHandedToIt) {
  for (const bool untried : {true, false}) {
    const auto map = map_with({.term = 1, .chain = {in_sync(0), in_sync(1)}});
    map->epoch = engine_.replica.epoch() + 1;
    map->members[0].untried = untried;
    engine_.adopt(map);
    EXPECT_EQ(engine_.replica.headroom() == 0, untried);
  }
}

}  // namespace
}  // namespace leasehold::cluster
