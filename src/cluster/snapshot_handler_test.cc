#include "cluster/snapshot_handler.h"

#include "cluster/test_node.h"

namespace leasehold::cluster {
namespace {

class SnapshotSteps : public OneNode {
 protected:
  using enum wire::Snapshot::Step;

  Status take(wire::Snapshot::Step step) {
    std::string out;
    Replies replies(engine_, wire::Role::kControl, out, {});
    const std::string body = wire::encode(wire::Snapshot{"k", 7, step, {key_.partition()}});
    Context here = context();
    EXPECT_TRUE(
        SnapshotHandler(engine_, replies).serve(here, {{.type = wire::Snapshot::kType}, body}));
    wire::Header header;
    EXPECT_TRUE(wire::decode(std::string_view(out).substr(0, sizeof header), header));
    return header.status;
  }
};

TEST_F(SnapshotSteps, NeedTheHeadButNoRecentMap) {
  adopt({2, {in_sync(1), in_sync(0)}});
  EXPECT_EQ(take(kHold), Status::kWrongNode);
  adopt({9, {in_sync(0), in_sync(1), joining(2, 9)}});
  EXPECT_EQ(take(kHold), Status::kOk);
  EXPECT_EQ(take(kCut), Status::kOk);
  adopt({10, {in_sync(0), in_sync(1)}});
  EXPECT_EQ(take(kCut), Status::kOk);
}

TEST_F(SnapshotSteps, AHoldIsLostForGoodIfAnotherHeadCameBetween) {
  adopt({2, {in_sync(0), in_sync(1)}});
  EXPECT_EQ(take(kHold), Status::kOk);
  adopt({3, {in_sync(1), in_sync(0)}});
  EXPECT_EQ(take(kCut), Status::kLeaseInvalid);
  adopt({4, {in_sync(0), in_sync(1)}});
  EXPECT_EQ(take(kCut), Status::kLeaseInvalid);
}

}  // namespace
}  // namespace leasehold::cluster
