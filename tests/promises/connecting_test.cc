// Opening connections: to nodes that are slow to greet, to many nodes, and by many clients.
#include <poll.h>
#include <sys/socket.h>

#include <csignal>
#include <deque>
#include <future>

#include "client/core/drive.h"
#include "client/process.h"
#include "support/fixture.h"
#include "support/proxy.h"

namespace leasehold::support {
namespace {

using Connecting = NodeTest;
ON_BOTH_TRANSPORTS(Connecting);

// Its kernel takes connections, and nothing ever answers them.
struct SilentNode {
  SilentNode() { listen(listener.socket.get(), SOMAXCONN); }
  bool dialled() const {
    pollfd waiting{listener.socket.get(), POLLIN};
    return poll(&waiting, 1, 0) == 1;
  }
  wire::Listener listener = must(wire::bind_tcp(own_host() + ":0"));
};

struct IdleFlow final : client::Flow {
  using Flow::Flow;
  std::optional<bool> advance(Time /*now*/) override { return false; }
  bool finished() const override { return true; }
  bool sending() const override { return false; }
};

TEST_P(Connecting, ABatchDialsAllOfItsNodesBeforeItGivesUpOnAny) {
  const std::array<SilentNode, 8> nodes;
  std::vector<std::string> addresses;
  addresses.reserve(nodes.size());
  for (const SilentNode& node : nodes) addresses.push_back(node.listener.address.text());
  const auto all_dialled = [&] {
    return std::all_of(nodes.begin(), nodes.end(), std::mem_fn(&SilentNode::dialled));
  };
  const auto core =
      client::make_core(addresses, {.transport = transport(), .interrupted = all_dialled});
  std::deque<IdleFlow> flows;
  std::vector<client::Flow*> batch;
  for (client::Endpoint* node : core->router.endpoints())
    batch.push_back(&flows.emplace_back(*node));
  client::Call call(*core);
  client::drive(call, batch);
  ASSERT_EQ(flows.size(), nodes.size());
  for (const IdleFlow& flow : flows) EXPECT_EQ(flow.failure.value().code, Errc::kInterrupted);
}

// Each new connection would go to the back of the node's queue, and make that longer.
TEST_P(Connecting, AClientKeepsItsPlaceWithANodeThatIsSlowToGreet) {
  Proxy proxy;
  const std::string listen = must(wire::bind_tcp(own_host() + ":0")).address.text();
  proxy.forward_to(listen);
  start({"--listen", listen, "--advertise", proxy.address()});
  const Client client =
      must(Client::open(proxy.address(), {.transport = transport(), .timeout = 600ms}));
  node_->pause();
  for (int call = 0; call < 2; ++call)
    EXPECT_CONTAINS(error_text(client.contains("key")), "no answer");
  kill(node_->pid(), SIGCONT);
  EXPECT_TRUE(eventually([&] { return client.put("key", as_bytes("value")).ok(); }));
  EXPECT_EQ(proxy.connections, 1U);
}

TEST_P(Connecting, ADialThatWasLeftWaitingDoesNotOutliveItsNode) {
  start({}, {.timeout = 100ms});
  node_->pause();
  EXPECT_EQ(error_code(client_->contains("key")), Errc::kUnavailable);
  node_->restart();
  EXPECT_TRUE(eventually([&] { return client_->put("key", as_bytes("value")).ok(); }));
}

TEST_P(Connecting, ACrowdNeverExceedsTheLimitOnConnections) {
  constexpr int kLimit = 8;
  start({"--max-connections", std::to_string(kLimit)});
  std::vector<std::future<Result<wire::Dialed>>> crowd(8 * kLimit);
  for (auto& each : crowd) {
    each = std::async([&] {
      const Time end = boot_time() + kPatience;
      return wire::greet(wire::connect_tcp(node_->address(), end), {}, {}, end);
    });
  }
  for (const auto& each : crowd) each.wait();
  EXPECT_EQ(std::count_if(crowd.begin(), crowd.end(), [](auto& each) { return each.get().ok(); }),
            kLimit);
}

}  // namespace
}  // namespace leasehold::support
