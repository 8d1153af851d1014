#include "cluster/snapshot_handler.h"

#include "cluster/test_node.h"

namespace leasehold::cluster {
namespace {

class SnapshotSteps : public OneNode {
 protected:
  using enum wire::Snapshot::Step;

  // Gives the partitions that were cut.
  std::vector<PartitionId> take(wire::Snapshot::Step step,
                                std::vector<PartitionId> cut_elsewhere = {}) {
    std::string out;
    Replies replies(engine_, wire::Role::kControl, out, {});
    const std::string body = wire::encode(wire::Snapshot{"k", 7, step, std::move(cut_elsewhere)});
    Context here = context();
    EXPECT_TRUE(
        SnapshotHandler(engine_, replies).serve(here, {{.type = wire::Snapshot::kType}, body}));
    wire::Outcome outcome;
    EXPECT_TRUE(wire::decode(std::string_view(out).substr(sizeof(wire::Header)), outcome));
    wire::Cut cut;
    EXPECT_EQ(wire::decode(outcome.message, cut), step <= kCut);
    return cut.headed;
  }

  bool holds() {
    Context here = context();
    const Locked at = engine_.replica.lock(here, key_);
    return at.shard.snapshots().hold(at.id, "k", at.shard.now());
  }
};

TEST_F(SnapshotSteps, AHeadCutsItsPartitionThoughTheChainHasChanged) {
  adopt({2, {in_sync(0), in_sync(1)}});
  take(kHold);
  adopt({3, {in_sync(0), in_sync(1), joining(2, 3)}});
  EXPECT_EQ(take(kCut), std::vector{key_.partition()});
}

TEST_F(SnapshotSteps, ANewHeadHasHeldWhatItCuts) {
  adopt({2, {in_sync(1), in_sync(0)}});
  take(kHold);
  EXPECT_TRUE(take(kCut).empty());
  adopt({3, {in_sync(0), in_sync(1)}});
  EXPECT_TRUE(holds());
  EXPECT_EQ(take(kCut), std::vector{key_.partition()});
  EXPECT_FALSE(holds());
}

TEST_F(SnapshotSteps, WhatAnEarlierHeadHasCutIsOnlyLetGo) {
  adopt({2, {in_sync(1), in_sync(0)}});
  take(kHold);
  adopt({3, {in_sync(0), in_sync(1)}});
  EXPECT_TRUE(take(kCut, {key_.partition()}).empty());
  EXPECT_TRUE(holds());
  take(kLetGo);
  EXPECT_FALSE(holds());
}

}  // namespace
}  // namespace leasehold::cluster
