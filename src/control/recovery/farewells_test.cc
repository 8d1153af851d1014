#include "control/fake/controller_test.h"
#include "control/recovery/votes.h"

namespace leasehold::control {
namespace {

// No write is taken, so no node has an object. The farewell is of a process that had some.
TEST_F(ControllerTest, AMembersFarewellDoesNotPassForAnotherClusterThatHasObjects) {
  sim_ = std::make_unique<SimCluster>(2, 2, 1);
  SimCluster& sim = *sim_;
  sim.on_next_edit([&] { sim.cut(0, 1); });
  ASSERT_TRUE(sim.run_until([&] { return sim.serving(0) && sim.serving(1); }));
  const uint64_t cluster = sim.stored_map().cluster;
  Presence farewell{.member = sim.listing(0), .copies = 2, .cluster = cluster, .stopped = true};
  ++farewell.member.incarnation;
  farewell.report.objects_of = cluster;
  sim.etcd().wipe();
  const std::string key = Keys("default").farewell(farewell.member);
  ASSERT_TRUE(sim.etcd().transact({.writes = {{key, wire::encode(farewell)}}}).ok());
  EXPECT_TRUE(sim.run_until([&] { return sim.stored_map().epoch > kRecoveryGap; }, 10s));
}

}  // namespace
}  // namespace leasehold::control
