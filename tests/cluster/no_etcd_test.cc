// A node fails while etcd is down.
#include "cluster.h"

namespace leasehold::support {
namespace {

class NoEtcd : public ClusterTest {
 protected:
  // It lasts well past the time for which a node may serve without news.
  void expect_service_without(size_t node) {
    const std::string key = key_on({(node + 1) % 4, (node + 2) % 4});
    for (const Time end = boot_time() + 2s; boot_time() < end;) {
      put(key, "value");
      ASSERT_EQ(get(key), "value");
      std::this_thread::sleep_for(10ms);
    }
  }
};

TEST_F(NoEtcd, PartitionsThatHaveAllTheirCopiesGoOnWhenANodeFallsSilentOrDies) {
  start(4);
  etcd_.reset();
  for (const size_t node : {2, 3}) {
    const Frozen frozen(*nodes_[node]);
    expect_service_without(node);
  }
  nodes_[1]->kill();
  expect_service_without(1);
}

}  // namespace
}  // namespace leasehold::support
