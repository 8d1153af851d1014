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
    const std::optional<wire::Cut> cut = ask({"k", 7, step, std::move(cut_elsewhere)});
    EXPECT_EQ(cut.has_value(), step <= kCut);
    return cut.value_or(wire::Cut{}).headed;
  }

  std::optional<wire::Cut> ask(const wire::Snapshot& request) {
    std::string out;
    Replies replies(engine_, wire::Role::kControl, out, {});
    const std::string body = wire::encode(request);
    Context here = context();
    EXPECT_TRUE(
        SnapshotHandler(engine_, replies).serve(here, {{.type = wire::Snapshot::kType}, body}));
    wire::Header header;
    wire::Decoder{out}(header);
    if (header.status != Status::kOk || request.step > wire::Snapshot::Step::kCut)
      return std::nullopt;
    wire::Cut cut;
    EXPECT_TRUE(wire::decode(std::string_view(out).substr(sizeof header), cut));
    return cut;
  }

  void store_the_key() {
    adopt({1, {in_sync(1), in_sync(0)}});
    write({.origin = Origin::kChain, .version = first_version(1) + 1});
  }

  bool cuts_merge(std::string_view prefix, Term vacant_in) {
    ask({prefix, ++id_, kHold});
    return ask({prefix, id_, kCut, {}, {{key_.partition(), vacant_in}}}).has_value();
  }

  size_t count_vacant_layers(std::string_view prefix) {
    return ask({prefix, ++id_, kHold}).value_or(wire::Cut{}).vacant_layers.size();
  }

  bool holds() {
    Context here = context();
    const Locked at = engine_.replica.lock(here, key_);
    return at.shard.snapshots().hold(at.id, "k", at.shard.now());
  }

  uint64_t id_ = 0;
};

TEST_F(SnapshotSteps, AMergeIsCutOnlyIfNeitherItsHeadNorItsLayerHasThePrefix) {
  store_the_key();
  adopt(merging(3, {in_sync(0)}));
  EXPECT_TRUE(cuts_merge("other", 3));
  EXPECT_FALSE(cuts_merge("other", 2));
  EXPECT_FALSE(cuts_merge("k", 3));
}

TEST_F(SnapshotSteps, OnlyTheLastLayerIsCalledVacantAndOnlyForOtherPrefixes) {
  store_the_key();
  leasehold::Partition merge = merging(3, {in_sync(1)});
  merge.dormant = {{in_sync(0)}};
  adopt(merge);
  EXPECT_EQ(count_vacant_layers("other"), 1);
  EXPECT_EQ(count_vacant_layers("k"), 0);
  merge.dormant.push_back({in_sync(2)});
  ++merge.term;
  adopt(merge);
  EXPECT_EQ(count_vacant_layers("other"), 0);
}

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
