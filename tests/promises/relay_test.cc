// Whoever holds a port without the secret, and passes connections on to a node, gains nothing.
#include <gtest/gtest.h>

#include "base/mutex.h"
#include "support/fixture.h"
#include "support/proxy.h"
#include "support/raw.h"
#include "support/value.h"

namespace leasehold::support {
namespace {

constexpr const char* kRelayedSecret = "correct horse battery staple";

class Relay : public TcpNodeTest {
 protected:
  void SetUp() override {
    start({"--secret-file", scratch_.write("secret", kRelayedSecret)}, {.secret = kRelayedSecret});
  }

  Client through_the_relay() {
    relay_.forward_to(node_->address());
    return must(
        Client::open(relay_.address(), {.transport = Transport::kTcp, .secret = kRelayedSecret}));
  }

  Mutex mutex_;
  std::string seen_;
  std::atomic<bool> is_armed_ = false;
  Proxy relay_;
};

TEST_F(Relay, SeesNoKeyNoValueAndNoMap) {
  relay_.meddle = [this](std::span<char> piece, bool) {
    const Lock lock(mutex_);
    seen_.append(piece.begin(), piece.end());
  };
  const Client client = through_the_relay();
  for (const uint64_t size : {uint64_t{100}, 100 * kKiB, kMost}) {
    const std::string value = test_value(size, size);
    must(client.put("a private key", as_bytes(value)));
    EXPECT_TRUE(must(client.get("a private key")) == value);
    const Lock lock(mutex_);
    EXPECT_EQ(seen_.find(value.substr(0, 32)), std::string::npos);
    EXPECT_EQ(seen_.find("a private key"), std::string::npos);
    EXPECT_EQ(seen_.find(node_->address()), std::string::npos);
  }
}

// In a plain stream, that bit is one of the key's.
TEST_F(Relay, CannotChangeARequest) {
  relay_.meddle = [this](std::span<char> piece, bool is_request) {
    if (is_request && is_armed_.exchange(false)) piece[piece.size() / 2] ^= 1;
  };
  const Client client = through_the_relay();
  const std::string key(1000, 'k');
  put(key, "value");
  EXPECT_TRUE(must(client.contains(key)));
  is_armed_ = true;
  EXPECT_TRUE(must(client.contains(key)));
  EXPECT_FALSE(is_armed_);
}

TEST_F(Relay, IsWhatMakesAConnectionEncrypted) {
  relay_.forward_to(node_->address());
  EXPECT_TRUE(Raw(relay_.address(), wire::Role::kPeer, kRelayedSecret).has_tls());
  EXPECT_FALSE(Raw(node_->address(), wire::Role::kPeer, kRelayedSecret).has_tls());
}

class RequiredTls : public TcpNodeTest {
 protected:
  void start_requiring(Arguments flags = {}) {
    flags.insert(flags.end(),
                 {"--secret-file", scratch_.write("secret", kRelayedSecret), "--require-tls"});
    start(flags, {.secret = kRelayedSecret});
  }

  bool relays(uint64_t size) const {
    const std::string key = numbered("key", getpid());
    put(key, test_value(size, size), {{.reads = 1}});
    return get(key) == test_value(size, size);
  }
};

TEST_F(RequiredTls, IsOnEveryKindOfTcpConnection) {
  start_requiring();
  using enum wire::Role;
  for (const wire::Role role : {kControl, kFetch, kPeer, kLifeline})
    EXPECT_TRUE(Raw(node_->address(), role, kRelayedSecret).has_tls());
  for (const uint64_t size : {uint64_t{0}, uint64_t{100}, 100 * kKiB, kMost})
    EXPECT_TRUE(relays(size));
  const ClientOptions local{.transport = Transport::kShm, .secret = kRelayedSecret};
  EXPECT_FALSE(must(must(Client::open(node_->address(), local)).contains("absent")));
}

TEST_F(RequiredTls, StillSaysWhyAConnectionIsRefused) {
  start_requiring({"--max-connections", "2"});
  const auto dial = [&](const char* secret) {
    const Time end = boot_time() + kPatience;
    return wire::greet(wire::connect_tcp(node_->address(), end), {}, {secret}, end);
  };
  EXPECT_EQ(error_code(dial("wrong")), Errc::kUnauthorized);
  const std::array dials{dial(kRelayedSecret), dial(kRelayedSecret), dial(kRelayedSecret)};
  EXPECT_CONTAINS(error_text(dials[2]), "--max-connections");
}

TEST_F(RequiredTls, NeedsASecret) {
  const NodeProcess node({"--require-tls"});
  EXPECT_FALSE(node.ready());
  EXPECT_CONTAINS(node.log(), "needs --secret-file");
}

TEST_F(Relay, IsNotNeededByACallerThatWantsTls) {
  const Time end = boot_time() + kPatience;
  EXPECT_TRUE(must(wire::greet(wire::connect_tcp(node_->address(), end), wire::Role::kPeer,
                               {.secret = kRelayedSecret, .wants_tls = true}, end))
                  .tls);
}

}  // namespace
}  // namespace leasehold::support
