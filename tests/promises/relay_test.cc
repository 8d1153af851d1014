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
  EXPECT_TRUE(Raw(relay_.address(), wire::Role::kPeer, kRelayedSecret).welcome().encrypted);
  EXPECT_FALSE(Raw(node_->address(), wire::Role::kPeer, kRelayedSecret).welcome().encrypted);
}

}  // namespace
}  // namespace leasehold::support
