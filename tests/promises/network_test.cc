// TCP clients on a slow or lossy link, and the fetch server's independence.
#include <future>

#include "node/node.h"
#include "support/fixture.h"
#include "support/proxy.h"
#include "support/raw.h"

namespace leasehold::support {
namespace {

class Network : public TcpNodeTest {
 protected:
  void start_behind_proxy(Arguments flags = {}) {
    // The node's ready line gives the address that it advertises, so the other is chosen here.
    const std::string listen = must(wire::bind_tcp(own_host() + ":0")).address.text();
    flags.insert(flags.end(), {"--listen", listen, "--advertise", proxy_.address()});
    proxy_.forward_to(listen);
    start(std::move(flags));
    client_ = must(Client::open(proxy_.address(), {.transport = Transport::kTcp}));
  }

  Proxy proxy_;
};

TEST_F(Network, AGetThatTakesLongerThanTheTtlRenewsItsLease) {
  start_behind_proxy({"--lease-ttl", "600ms", "--max-clock-skew", "100ms"});
  put("shard", test_value(1, kMost), {{.reads = 1}});
  proxy_.pause = 30ms;
  EXPECT_TRUE(get("shard") == test_value(1, kMost));
  EXPECT_EQ(stat("grants"), 1U);
  EXPECT_GE(stat("renewals"), 2U);
  EXPECT_TRUE(stat_becomes("consumed", 1));
}

TEST_F(Network, APutThatTimedOutDoesNotLandAfterItsBatchsNextPutOfThatKey) {
  const auto hold = std::make_shared<std::atomic<bool>>(true);
  proxy_.meddle = [hold](std::span<char> piece, bool is_request) {
    const std::string_view text(piece.data(), piece.size());
    if (is_request && text.find("earlier") != std::string_view::npos) hold->wait(true);
  };
  start_behind_proxy();
  put("key", "first");
  const Client hasty =
      must(Client::open(proxy_.address(), {.transport = Transport::kTcp, .timeout = 1s}));
  const std::string earlier = std::string(100'000, '.') + "earlier earlier";
  const uint64_t sent = proxy_.bytes_to_node;
  const auto results =
      hasty.put_many(std::vector<PutItem>{{"key", as_bytes(earlier)}, {"key", as_bytes("later")}});
  EXPECT_EQ(error_code(results[0]), Errc::kUnavailable);
  EXPECT_TRUE(results[1].ok() ||
              eventually([&] { return hasty.put("key", as_bytes("later")).ok(); }));
  *hold = false;
  hold->notify_all();
  EXPECT_TRUE(eventually([&] { return proxy_.bytes_to_node > sent + earlier.size(); }));
  EXPECT_TRUE(stat_becomes("writing_bytes", 0));
  EXPECT_TRUE(get("key") == "later");
}

TEST_F(Network, AReadThatHearsNothingForLongerThanTheTtlRenewsItsLease) {
  start_behind_proxy({"--lease-ttl", "600ms", "--max-clock-skew", "100ms"});
  put("shard", test_value(1, kMost));
  proxy_.stall = 1500ms;
  EXPECT_TRUE(get("shard") == test_value(1, kMost));
  EXPECT_EQ(stat("grants"), 1U);
  EXPECT_GE(stat("renewals"), 2U);
}

TEST_F(Network, AReleaseThatIsLostWithItsConnectionIsSentAgain) {
  start_behind_proxy();
  put("key", test_value(1, kMost));
  Lease held = lease("key");
  const Client other = must(Client::open(proxy_.address(), {.transport = Transport::kTcp}));
  proxy_.lose_request = true;
  held.release();
  ASSERT_TRUE(eventually([&] { return !proxy_.lose_request; }));
  must(other.put("more", as_bytes(test_value(2, kMost)), {.wait = kPatience}));
}

TEST_F(Network, AWriteWhoseReplyIsLostTakesEffectOnce) {
  start_behind_proxy();
  put("warm", "up");
  proxy_.lose_reply = true;
  EXPECT_TRUE(must(client_->put("key", as_bytes("value"), {.if_absent = true})));
  EXPECT_EQ(stat("puts"), 2U);
  proxy_.lose_reply = true;
  EXPECT_TRUE(must(client_->remove("key")));
  EXPECT_FALSE(proxy_.lose_reply);
}

// The proxy answers as a head does that has carried the put into a later term, and is leaving.
TEST_F(Network, ARetryAsksAboutNoTermBeforeThatOfAnUnsureWrite) {
  constexpr Term kLaterTerm = 7;
  const auto first_terms = std::make_shared<std::array<std::atomic<Term>, 2>>();
  const auto puts = std::make_shared<std::atomic<size_t>>(0);
  proxy_.meddle = [first_terms, puts](std::span<char> piece, bool is_request) {
    wire::Header header;
    wire::Decoder decoder(std::string_view(piece.data(), piece.size()));
    decoder(header);
    if (is_request && header.type == wire::Type::kPut) {
      wire::Put put;
      decoder(put);
      first_terms->at((*puts)++) = put.first_term;
    } else if (!is_request && *puts == 1 && header.status == wire::Status::kOk) {
      header.status = wire::Status::kUnsure;
      std::ranges::copy(wire::encode(header) + wire::encode(first_version(kLaterTerm) + 1),
                        piece.begin());
    }
  };
  start_behind_proxy();
  put("key", "value");
  EXPECT_EQ(first_terms->at(1), kLaterTerm);
  EXPECT_EQ(stat("puts"), 1U);
}

TEST_F(Network, AReadThatFailsOnTheWayDoesNotUseUpItsObject) {
  start_behind_proxy();
  for (const size_t size : {100, 1'000'000}) {
    put("once", test_value(1, size), {{.reads = 1}});
    proxy_.lose_reply = true;
    EXPECT_TRUE(get("once") == test_value(1, size)) << size;
  }
}

using FieldFailureOverTcp = Network;

TEST_F(FieldFailureOverTcp, PortExhaustion) {
  start_behind_proxy();
  for (uint64_t i = 0; i < 300; ++i) {
    put("key", test_value(i, 1000 * i));
    ASSERT_TRUE(get("key") == test_value(i, 1000 * i));
  }
  EXPECT_LE(proxy_.connections, 8U);
}

TEST(FetchServer, FinishesReadsWhileTheControlThreadsAreBlocked) {
  const auto node = must(node::Node::start(
      {.listen = own_host() + ":0", .memory = kMemory, .threads = 2, .fetch_threads = 1}));
  const Client client = must(Client::open(node->address(), {.transport = Transport::kTcp}));
  const std::string value = test_value(1, kMost);
  must(client.put("key", as_bytes(value)));
  const Lease held = must(client.lease("key")).value();
  must(held.read());

  const auto blocking = std::async([&] { node->block_control_threads(3s); });
  std::future<Result<bool>> control;
  ASSERT_TRUE(eventually([&] {
    control = std::async([&] { return client.contains("key"); });
    return control.wait_for(300ms) == std::future_status::timeout;
  }));
  EXPECT_TRUE(must(held.read()) == value);
  EXPECT_EQ(control.wait_for(0s), std::future_status::timeout);
  EXPECT_TRUE(must(control.get()));
}

}  // namespace
}  // namespace leasehold::support
