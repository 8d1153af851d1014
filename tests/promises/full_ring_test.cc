// A put that is larger than its ring or its socket, to a node that has stopped reading.
#include <csignal>

#include "support/fixture.h"

namespace leasehold::support {
namespace {

using StoppedNode = NodeTest;
ON_BOTH_TRANSPORTS(StoppedNode);

TEST_P(StoppedNode, EndsALargePutAtItsTimeout) {
  start();
  const Client client = connect({.timeout = 300ms});
  ASSERT_TRUE(eventually([&] { return client.put("first", as_bytes("value")).ok(); }));
  node_->pause();
  const auto stored = client.put("large", as_bytes(std::string(kMost, 'x')));
  kill(node_->pid(), SIGCONT);
  EXPECT_EQ(error_code(stored), Errc::kUnavailable);
}

}  // namespace
}  // namespace leasehold::support
