#include "rpc/reactor.h"

#include <gtest/gtest.h>
#include <sys/socket.h>

#include <deque>

#include "rpc/endpoint.h"
#include "wire/socket.h"

namespace leasehold::rpc {
namespace {

struct Caller : Flow {
  Caller(Endpoint& endpoint, Signal& its) : Flow(endpoint) { signal = &its; }
  std::optional<bool> advance(Time /*now*/) override { return false; }
  bool finished() const override { return false; }
  bool sending() const override { return true; }

  bool is_dialling() const { return !failure && !stream->connection.dial_in_hand()->is_put_off(); }
};

// The nodes accept connections, and never speak.
TEST(Reactor, HasFewDialsUnderWayAndBeginsTheRestAsThoseEnd) {
  constexpr size_t kNodes = 3 * Reactor::kMostDials;
  const Result<wire::Listener> listener = wire::bind_tcp("127.0.0.1:0");
  ASSERT_EQ(listen(listener->socket.get(), SOMAXCONN), 0);
  const wire::Credentials credentials;
  std::deque<Endpoint> nodes;
  std::deque<Caller> callers;
  Signal signal;
  Reactor reactor;
  const Time began = boot_time();
  while (nodes.size() < kNodes) {
    Endpoint& node = nodes.emplace_back(listener->address.text(), 0, credentials, Transport::kTcp);
    node.attach(reactor, callers.emplace_back(node, signal), began);
  }
  EXPECT_EQ(std::ranges::count_if(callers, &Caller::is_dialling), Reactor::kMostDials);

  for (; !callers.empty(); callers.pop_front()) {
    const Time turned = boot_time();
    reactor.turn(Time(0), true);
    EXPECT_TRUE(callers.front().is_dialling());
    const Caller& last = callers.back();
    EXPECT_TRUE(last.is_dialling() || last.stream->connection.moved_at(last) >= turned);
    callers.front().stream->connection.detach(callers.front(), turned);
  }
}

}  // namespace
}  // namespace leasehold::rpc
