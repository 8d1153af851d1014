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
    return is_kept_in(key_.partition() ^ 1);
  }
  bool is_kept_in(PartitionId id) {
    Context here = context();
    return engine_.replica.headroom(engine_.replica.lock(here, id).role()) > 0;
  }
  // It is back on its segment, and joins a partition that has those old copies.
  bool is_kept_on_return(Fallback fallback) {
    adopt({.term = term_ + 9,
           .chain = {in_sync(1), joining(0, term_ + 9)},
           .fallback = std::move(fallback)},
          2);
    return is_kept_in(key_.partition());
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

TEST_F(Headroom, ANodeThatReturnsMayFillUpOnlyWithWhatWasItsOwn) {
  EXPECT_FALSE(is_kept_on_return({.margin = 1, .old_copies = {{0, 1}}}));
  EXPECT_FALSE(is_kept_on_return({.margin = 1, .old_copies = {{0, 5}, {2, 7}}}));
  EXPECT_TRUE(is_kept_on_return({.margin = 1, .old_copies = {{2, 1}}}));
  EXPECT_TRUE(is_kept_on_return({.margin = 1, .old_copies = {{2, 1}, {0, 5}}}));
  EXPECT_TRUE(is_kept_on_return({.margin = 0, .old_copies = {{0, 5}}}));
}

}  // namespace
}  // namespace leasehold::cluster
