#include "cluster/snapshot_handler.h"

#include "cluster/test_node.h"

namespace leasehold::cluster {
namespace {

class SnapshotSteps : public OneNode {
 protected:
  using enum wire::Snapshot::Step;

  // Gives the partitions that were cut.
  std::vector<PartitionId> take(wire::Snapshot::Step step) {
    std::string out;
    Replies replies(engine_, wire::Role::kControl, out, {});
    const std::string body = wire::encode(wire::Snapshot{"k", 7, step});
    Context here = context();
    EXPECT_TRUE(
        SnapshotHandler(engine_, replies).serve(here, {{.type = wire::Snapshot::kType}, body}));
    wire::Outcome outcome;
    EXPECT_TRUE(wire::decode(std::string_view(out).substr(sizeof(wire::Header)), outcome));
    wire::Cut cut;
    EXPECT_EQ(wire::decode(outcome.message, cut), step == kCut);
    return cut.headed;
  }
};

TEST_F(SnapshotSteps, AHeadCutsItsPartitionThoughTheChainHasChanged) {
  adopt({2, {in_sync(0), in_sync(1)}});
  take(kHold);
  adopt({3, {in_sync(0), in_sync(1), joining(2, 3)}});
  EXPECT_EQ(take(kCut), std::vector{key_.partition()});
}

TEST_F(SnapshotSteps, ANewHeadCutsNothingThatItDidNotHold) {
  adopt({2, {in_sync(1), in_sync(0)}});
  take(kHold);
  adopt({3, {in_sync(0), in_sync(1)}});
  EXPECT_TRUE(take(kCut).empty());
}

TEST_F(SnapshotSteps, AHoldIsLostForGoodIfAnotherHeadCameBetween) {
  adopt({2, {in_sync(0), in_sync(1)}});
  take(kHold);
  adopt({3, {in_sync(1), in_sync(0)}});
  EXPECT_TRUE(take(kCut).empty());
  adopt({4, {in_sync(0), in_sync(1)}});
  EXPECT_TRUE(take(kCut).empty());
}

}  // namespace
}  // namespace leasehold::cluster
