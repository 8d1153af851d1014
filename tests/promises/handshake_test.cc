// What a proof is good for, and whom a client gives one. The other end is a mock where it must lie.
#include <poll.h>
#include <sys/socket.h>

#include <deque>
#include <future>

#include "base/random.h"
#include "support/fixture.h"
#include "support/raw.h"
#include "wire/gate.h"
#include "wire/secret.h"

namespace leasehold::support {
namespace {

using wire::Medium;
using wire::Role;
using wire::Status;

constexpr const char* kSharedSecret = "correct horse battery staple";

Time soon() { return boot_time() + kPatience; }

Fd accept_from(const Fd& listener) {
  must(wire::await(listener, POLLIN, soon()));
  return Fd(accept4(listener.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
}

template <typename Message>
Message receive(const Raw& from) {
  Message message;
  EXPECT_TRUE(wire::decode(from.reply().value().body, message));
  return message;
}

class Proofs : public TcpNodeTest {
 protected:
  void SetUp() override {
    start({"--secret-file", scratch_.write("secret", kSharedSecret)}, {.secret = kSharedSecret});
  }

  // The node's answer to a hello whose proof was made for `medium` and whatever `change` leaves.
  Status answer(Medium medium, const std::function<void(wire::Challenge&, wire::Hello&)>& change) {
    const Raw raw(node_->address());
    auto challenge = receive<wire::Challenge>(raw);
    wire::Hello sent{.role = Role::kPeer, .name = "name"};
    wire::Hello proved = sent;
    change(challenge, proved);
    sent.proof = wire::prove(kSharedSecret, medium, challenge, proved);
    return raw.call(sent).header.status;
  }
};

TEST_F(Proofs, AreGoodForOneConnectionRoleMediumAndNode) {
  const auto unchanged = [](auto&, auto&) {};
  constexpr Status kRefused = Status::kUnauthorized;
  EXPECT_EQ(answer(Medium::kTcp, unchanged), Status::kOk);
  EXPECT_EQ(answer(Medium::kLocal, unchanged), kRefused);
  EXPECT_EQ(answer(Medium::kTcp, [](auto& challenge, auto&) { ++challenge.nonce[0]; }), kRefused);
  EXPECT_EQ(answer(Medium::kTcp, [](auto& challenge, auto&) { ++challenge.node; }), kRefused);
  EXPECT_EQ(answer(Medium::kTcp, [](auto& challenge, auto&) { ++challenge.incarnation; }),
            kRefused);
  EXPECT_EQ(answer(Medium::kTcp, [](auto&, auto& hello) { hello.role = Role::kFetch; }), kRefused);
  EXPECT_EQ(answer(Medium::kTcp, [](auto&, auto& hello) { hello.name = "other"; }), kRefused);
}

TEST_F(Proofs, AreNotGivenToAClientOfAnotherProtocol) {
  const Raw raw(node_->address());
  raw.reply();
  const Reply reply = raw.call(wire::Hello{.protocol = 1});
  EXPECT_EQ(reply.header.status, Status::kInvalid);
  EXPECT_CONTAINS(reply.message(), "the node speaks protocol 7, and its caller protocol 1");
}

// Holds the secret, and has a local socket that nobody should dial unless a test says so.
class MockNode : public testing::Test {
 protected:
  MockNode() {
    listen(tcp_.socket.get(), SOMAXCONN);
    listen(local_.get(), SOMAXCONN);
  }

  // The error of a client that insists on shared memory.
  std::future<Error> call() const {
    return std::async([address = tcp_.address.text()] {
      const ClientOptions options{.transport = Transport::kShm, .secret = kSharedSecret};
      return must(Client::open(address, options)).contains("key").error();
    });
  }

  Raw greet(const std::function<void(wire::Welcome&)>& in_transit = [](auto&) {}) const {
    Raw client(accept_from(tcp_.socket));
    client.send(Raw::frame(challenge_));
    wire::Welcome welcome = welcome_;
    welcome.proof =
        wire::prove(kSharedSecret, Medium::kTcp, challenge_, receive<wire::Hello>(client), welcome);
    in_transit(welcome);
    std::string frame;
    wire::append_frame(frame, {}, welcome);
    client.send(frame);
    return client;
  }

  // The client greets twice, to tell a node that is out of reach from one that has just died.
  std::string why_no_shared_memory() const {
    std::future<Error> error = call();
    const std::array<Raw, 2> clients{greet(), greet()};
    return error.get().message;
  }

  bool dialled_locally() const {
    pollfd waiting{local_.get(), POLLIN};
    return poll(&waiting, 1, 0) == 1;
  }

  wire::Challenge challenge_{.node = 1, .incarnation = random_value<uint64_t>()};
  wire::Welcome welcome_{
      .node = 1,
      .incarnation = challenge_.incarnation,
      .local_socket = wire::LocalSocket::here(numbered("mock", challenge_.incarnation))};
  wire::Listener tcp_ = must(wire::bind_tcp(own_host() + ":0"));
  Fd local_ = must(wire::bind_local(welcome_.local_socket.name));
};

TEST_F(MockNode, OnAnotherHostIsNotDialledLocally) {
  welcome_.local_socket.machine = "another";
  EXPECT_CONTAINS(why_no_shared_memory(), "another host");
  EXPECT_FALSE(dialled_locally());
}

TEST_F(MockNode, InAnotherNetworkNamespaceIsNotDialledByItsAbstractName) {
  ++welcome_.local_socket.network;
  EXPECT_CONTAINS(why_no_shared_memory(), "another network namespace");
  EXPECT_FALSE(dialled_locally());
}

TEST_F(MockNode, WhoseSocketFileHasBeenReplacedIsNotDialledThere) {
  const Scratch folder;
  const auto file = must(wire::SocketFile::listen(folder.path("."), welcome_.local_socket.name));
  welcome_.local_socket.add(*file);
  ++welcome_.local_socket.network;
  ++welcome_.local_socket.inode;
  EXPECT_CONTAINS(why_no_shared_memory(), "is not its own");
  pollfd waiting{file->socket().get(), POLLIN};
  EXPECT_EQ(poll(&waiting, 1, 0), 0);
}

TEST_F(MockNode, WhoseSocketAnotherUserHasBoundIsSentNothingThere) {
  ++welcome_.local_socket.user;
  EXPECT_CONTAINS(why_no_shared_memory(), "has bound its socket");
  EXPECT_FALSE(Raw(accept_from(local_)).receive(1));
}

TEST_F(MockNode, WhoseWelcomeWasAlteredIsRefused) {
  std::future<Error> error = call();
  const Raw client = greet([](wire::Welcome& welcome) { ++welcome.local_socket.users; });
  EXPECT_EQ(error.get().code, Errc::kUnauthorized);
  EXPECT_FALSE(dialled_locally());
}

TEST_F(MockNode, ThatIsNotTheOneWantedGetsNoProof) {
  for (const wire::Identity wanted : {wire::Identity{2}, {1, challenge_.incarnation + 1}}) {
    auto refused = std::async([&] {
      return error_code(wire::greet(wire::connect_tcp(tcp_.address.text(), soon()), {},
                                    {kSharedSecret}, soon(), wanted));
    });
    const Raw client(accept_from(tcp_.socket));
    client.send(Raw::frame(challenge_));
    EXPECT_FALSE(client.receive(1));
    EXPECT_EQ(refused.get(), Errc::kUnavailable);
  }
}

TEST_F(MockNode, OfAnotherProtocolIsRefusedAtOnce) {
  std::future<Error> error = call();
  const Raw client(accept_from(tcp_.socket));
  const std::string body = wire::encode(uint32_t{1}) + std::string(32, 'n');
  client.send(wire::encode(wire::Header{.size = 36, .type = wire::Type::kChallenge}) + body);
  const Error refusal = error.get();
  EXPECT_EQ(refusal.code, Errc::kInvalidArgument);
  EXPECT_CONTAINS(refusal.message, "the node speaks protocol 1, and its caller protocol 7");
}

using Limits = TcpNodeTest;

TEST_F(Limits, ANodeOnItsOwnHasNoRoomForPeersBeyondItsConnections) {
  start({"--max-connections", "4"});
  std::vector<Result<wire::Dialed>> peers;
  while (peers.size() < 8)
    peers.push_back(
        wire::greet(wire::connect_tcp(node_->address(), soon()), Role::kPeer, {}, soon()));
  EXPECT_TRUE(peers[3].ok());
  for (size_t i = 4; i < peers.size(); ++i)
    EXPECT_CONTAINS(error_text(peers[i]), "--max-connections");
}

TEST_F(Limits, AShortSecretIsRefusedAtStart) {
  const NodeProcess node({"--secret-file", scratch_.write("secret", std::string(15, 's') + "\n")});
  EXPECT_FALSE(node.ready());
  EXPECT_CONTAINS(node.log(), "16 bytes or more");
}

TEST(Gate, GivesPeersTheirAllowanceAndNoMore) {
  wire::Listener listener = must(wire::bind_tcp(own_host() + ":0"));
  std::vector<wire::Channel> admitted;
  std::atomic<size_t> count = 0;  // The thread that accepts reads it too.
  const auto gate = must(
      wire::Gate::open(std::move(listener.socket), {.incarnation = random_value<uint64_t>(),
                                                    .max_connections = 1,
                                                    .connections = [&] { return count.load(); },
                                                    .peer_allowance = [] { return 2; },
                                                    .admit =
                                                        [&](wire::Channel channel, auto&) {
                                                          admitted.push_back(std::move(channel));
                                                          ++count;
                                                        }}));
  const auto gets_in = [&](Role role) {
    return wire::greet(wire::connect_tcp(listener.address.text(), soon()), role, {}, soon()).ok();
  };
  EXPECT_TRUE(gets_in(Role::kControl));
  EXPECT_FALSE(gets_in(Role::kControl));
  for (const bool expected : {true, true, false}) EXPECT_EQ(gets_in(Role::kPeer), expected);
}

TEST(Gate, WelcomesClientsOnlyAsTheyAreTakenUpAndAllOthersAtOnce) {
  wire::Listener listener = must(wire::bind_tcp(own_host() + ":0"));
  Mutex mutex;
  std::deque<wire::Channel> unserved;
  std::atomic<size_t> clients = 0;
  const auto admit = [&](wire::Channel channel, const wire::Hello& hello) {
    if (hello.role != Role::kControl) return;
    const Lock lock(mutex);
    unserved.push_back(std::move(channel));
    ++clients;
  };
  const auto gate =
      must(wire::Gate::open(std::move(listener.socket), {.incarnation = random_value<uint64_t>(),
                                                         .max_connections = 1000,
                                                         .connections = [] { return 0; },
                                                         .admit = admit}));
  const std::string address = listener.address.text();
  for (size_t i = 0; i < wire::Gate::kMostUnserved; ++i) const Raw client(address, Role::kControl);
  const auto say_hello = [&] {
    Raw raw(address);
    wire::Hello hello;
    hello.proof = wire::prove("", Medium::kTcp, receive<wire::Challenge>(raw), hello);
    raw.send(Raw::frame(hello));
    return raw;
  };
  say_hello();  // It leaves the line again.
  const Raw waiting = say_hello();
  // Each greeter has several of these after it has read those hellos.
  for (int i = 0; i < 8; ++i) {
    for (const Role role : {Role::kPeer, Role::kHealth, Role::kFetch})
      const Raw other(address, role);
  }
  EXPECT_EQ(clients, wire::Gate::kMostUnserved);
  {
    const Lock lock(mutex);
    for (wire::Channel& each : unserved) each.note_served();
  }
  EXPECT_EQ(waiting.reply().value().header.status, Status::kOk);
}

TEST(Gate, LeavesClientsTheirConnectionsWhenPeersCameFirst) {
  wire::Listener listener = must(wire::bind_tcp(own_host() + ":0"));
  std::atomic<size_t> all = 0;
  std::atomic<size_t> peers = 0;
  const auto gate = must(wire::Gate::open(std::move(listener.socket),
                                          {.incarnation = random_value<uint64_t>(),
                                           .max_connections = 1,
                                           .connections = [&] { return all.load(); },
                                           .peers = [&] { return peers.load(); },
                                           .peer_allowance = [] { return 2; },
                                           .admit =
                                               [&](auto, const wire::Hello& hello) {
                                                 ++all;
                                                 peers += hello.role == Role::kPeer ? 1 : 0;
                                               }}));
  for (const Role role : {Role::kPeer, Role::kPeer, Role::kControl, Role::kControl}) {
    const bool is_full = all == 3;
    const size_t before = all;
    EXPECT_EQ(
        wire::greet(wire::connect_tcp(listener.address.text(), soon()), role, {}, soon()).ok(),
        !is_full);
    ASSERT_TRUE(eventually([&] { return is_full || all > before; }));
  }
}

TEST(Gate, NeedsNeitherTcpNorASegment) {
  const std::string name = numbered("gate", random_value<uint64_t>());
  const auto gate = must(wire::Gate::open(Fd(), {.local_name = name,
                                                 .max_connections = 1,
                                                 .connections = [] { return 0; },
                                                 .ticks = [] { return 7; },
                                                 .admit = [](auto, auto&) {}}));
  const wire::Dialed dialed = must(wire::greet(wire::connect_local(name), {}, {}, soon()));
  EXPECT_EQ(dialed.files.size(), 1U);
  EXPECT_EQ(dialed.welcome.ticks, 7U);
}

}  // namespace
}  // namespace leasehold::support
