#include "cluster/test_node.h"

namespace leasehold::cluster {
namespace {

// The node is new, and has one partition in sync.
class Headroom : public OneNode {
 protected:
  bool is_kept_beside(std::vector<Copy> chain) {
    const auto map = map_with({.term = 1, .chain = {in_sync(0), in_sync(1)}});
    map->epoch = engine_.replica.epoch() + 1;
    map->partitions[key_.partition() ^ 1] = {.term = map->epoch, .chain = std::move(chain)};
    map->members[0].untried = true;
    engine_.adopt(map);
    return engine_.replica.headroom() > 0;
  }
};

TEST_F(Headroom, ANewNodeKeepsNoneWhileRepairsMayYetBeHandedToIt) {
  EXPECT_FALSE(is_kept_beside({in_sync(1), joining(2, 1)}));
  EXPECT_FALSE(is_kept_beside({in_sync(1), joining(0, 2)}));
  EXPECT_TRUE(is_kept_beside({in_sync(1), in_sync(0, 2)}));
}

TEST_F(Headroom, ANewNodeKeepsItFromMovesThatFollowItsRepair) {
  EXPECT_FALSE(is_kept_beside({in_sync(1), joining(0, 1)}));
  EXPECT_TRUE(is_kept_beside({in_sync(1), in_sync(2), joining(0, 2)}));
}

TEST_F(Headroom, ANodeThatIsOnlyMovedToMayFillUp) {
  EXPECT_FALSE(is_kept_beside({in_sync(1), in_sync(2), joining(0, 1)}));
}

}  // namespace
}  // namespace leasehold::cluster
