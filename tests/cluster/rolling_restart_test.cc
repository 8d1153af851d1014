// Nodes are restarted as an orchestrator would: one at a time, moving on at each "ready".
#include "cluster.h"

namespace leasehold::support {
namespace {

class RollingRestart : public ClusterTest {
 protected:
  static constexpr uint64_t kKeys = 600;
  static constexpr uint64_t kSize = kKiB;

  void put_keys(const PutOptions& options) const {
    for (uint64_t i = 0; i < kKeys; ++i) put(numbered("key", i), test_value(i, kSize), options);
  }

  void expect_keys() const {
    const Client client = connect();
    for (uint64_t i = 0; i < kKeys; ++i)
      ASSERT_TRUE(must(client.get(numbered("key", i))) == test_value(i, kSize)) << i;
  }

  // The second is killed, and the others are stopped cleanly.
  void restart_each() const {
    for (size_t node = 0; node < nodes_.size(); ++node) {
      node == 1 ? nodes_[node]->kill() : nodes_[node]->stop();
      nodes_[node]->restart();
      ASSERT_TRUE(nodes_[node]->ready()) << nodes_[node]->log();
    }
  }
};

TEST_F(RollingRestart, WithNoSegmentsLosesNothing) {
  start(3, {"--repair-rate", "1MiB"});  // A node's share takes a second.
  put_keys({{.keep = true}});
  restart_each();
  expect_keys();
}

}  // namespace
}  // namespace leasehold::support
