// Who is taken for a member: only the very process that the map lists.
#include <fcntl.h>
#include <poll.h>
#include <sys/file.h>
#include <sys/socket.h>
#include <sys/stat.h>

#include <future>

#include "cluster.h"
#include "node/node.h"
#include "node/peer_caller.h"
#include "support/raw.h"
#include "wire/map_changes.h"

namespace leasehold::support {
namespace {

class Identity : public ClusterTest {
 protected:
  Member member_at(size_t node) const {
    wire::MapReply whole;
    const Raw raw(nodes_[node]->address(), wire::Role::kControl);
    EXPECT_TRUE(whole.decode(raw.call(wire::MapRequest{}).body));
    return *std::ranges::find(whole.map.members, nodes_[node]->address(), &Member::address);
  }
};

// The challenge is another member's, so the proof would let its holder in there as a peer.
TEST_F(Identity, WhoeverTakesADeadMembersPortIsSentNoProof) {
  start(2);
  const Member living = member_at(0);
  etcd_.reset();  // So that the dead member stays listed as up.
  nodes_[1]->kill();
  const wire::Listener squatter = must(wire::bind_tcp(nodes_[1]->address()));
  ASSERT_EQ(listen(squatter.socket.get(), SOMAXCONN), 0);
  for (int calls = 0; calls < 10; ++calls) {
    must(wire::await(squatter.socket, POLLIN, boot_time() + kPatience));
    const Raw caller(Fd(accept4(squatter.socket.get(), nullptr, nullptr, SOCK_NONBLOCK)));
    caller.send(Raw::frame(wire::Challenge{.node = living.id, .incarnation = living.incarnation}));
    ASSERT_FALSE(caller.reply());
  }
}

TEST_F(Identity, ACallToAPeerOutlivesTheConnectionThatWasKeptForIt) {
  start(2);
  Member peer = member_at(0);
  Proxy proxy;
  proxy.forward_to(std::exchange(peer.address, proxy.address()));
  node::PeerCaller caller({});
  must(caller.call(wire::Role::kPeer, peer, R"({"op": "ping"})", kPatience));
  proxy.lose_request = true;
  EXPECT_EQ(error_text(caller.call(wire::Role::kPeer, peer, R"({"op": "ping"})", kPatience)),
            "no error");
}

TEST_F(Identity, CallsToAPeerThatIsLateKeepTheirPlaceInItsQueue) {
  start(2);
  Member peer = member_at(0);
  Proxy proxy;
  proxy.forward_to(std::exchange(peer.address, proxy.address()));
  node::PeerCaller caller({});
  const auto ping = [&](Duration timeout) {
    return caller.call(wire::Role::kHealth, peer, R"({"op": "ping"})", timeout).ok();
  };
  for (const char* state : {"in its handshake", "open"}) {
    {
      const Frozen frozen(*nodes_[0]);
      for (int call = 0; call < 2; ++call) EXPECT_FALSE(ping(100ms)) << state;
    }
    EXPECT_TRUE(eventually([&] { return ping(kPatience); })) << state;
    EXPECT_EQ(proxy.connections, 1U) << state;
  }
}

TEST_F(Identity, AConnectionToAPeerThatIsNoLongerCalledIsClosed) {
  start(2);
  Member peer = member_at(0);
  Proxy proxy;
  proxy.forward_to(std::exchange(peer.address, proxy.address()));
  node::PeerCaller caller({}, 0s);
  for (int call = 0; call < 2; ++call)
    must(caller.call(wire::Role::kPeer, peer, R"({"op": "ping"})", kPatience));
  EXPECT_EQ(proxy.connections, 2U);
}

TEST_F(Identity, ASeedAddressThatAnotherClusterHasTakenMovesNoClientThere) {
  start(2);
  put("key", "value");
  found("other");
  const NodeProcess other(
      {"--etcd", etcd_url_, "--name", "other", "--copies", "1", "--segment=none"});
  const std::string seeds = other.address() + "," + nodes_[0]->address();
  EXPECT_EQ(error_code(must(Client::open(seeds)).get("key")), Errc::kInvalidArgument);
}

// A try at a silent member takes so long that the first is trusted again before the last has
// failed.
TEST_F(Identity, AClientTurnsToItsSeedsWhenEveryMemberItKnowsHasGone) {
  start(8);
  const std::string spare = own_host() + ":7400";
  const Client client = must(Client::open(nodes_[0]->address() + "," + spare, {.timeout = 20s}));
  must(client.contains("key"));
  std::deque<Frozen> frozen;
  for (const auto& node : nodes_) frozen.emplace_back(*node);
  found("other");
  const NodeProcess other({"--etcd", etcd_url_, "--name", "other", "--copies", "1",
                           "--segment=none", "--listen", spare});
  EXPECT_CONTAINS(error_text(client.contains("key")), "a new cluster");
  EXPECT_EQ(error_text(client.contains("key")), "no error");
}

// The pipe says when the node has its port, and the lock then keeps it from its segment.
TEST_F(Identity, ANodeThatIsStillStartingHoldsItsPort) {
  const node::NodeOptions options{.listen = own_host() + ":7400",
                                  .memory = kMiB,
                                  .segment = scratch_.write("segment", ""),
                                  .socket_dir = "none",
                                  .eviction_log = scratch_.path("pipe")};
  ASSERT_EQ(mkfifo(options.eviction_log.c_str(), 0600), 0);
  const Fd lock(open(options.segment.c_str(), O_RDONLY | O_CLOEXEC));
  ASSERT_EQ(flock(lock.get(), LOCK_EX), 0);
  const auto starting = std::async(node::Node::start, options);
  const Fd pipe(open(options.eviction_log.c_str(), O_RDONLY | O_CLOEXEC));
  EXPECT_FALSE(wire::bind_tcp(options.listen).ok());
  EXPECT_EQ(Raw(options.listen).reply().has_value(), false);
  flock(lock.get(), LOCK_UN);
}

}  // namespace
}  // namespace leasehold::support
