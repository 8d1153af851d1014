// A node that is slow must not pass for one that is cut off or dead, since all that follows from
// that is more work for it and for the others.
#include <future>

#include "cluster.h"
#include "support/raw.h"

namespace leasehold::support {
namespace {

constexpr std::string_view kShunned = "cannot reach each other";

class Overload : public ClusterTest {
 protected:
  bool logged(std::string_view text) const {
    return nodes_[0]->log().find(text) != std::string::npos;
  }
  bool still_open(const std::set<std::string>& ends, size_t node) const {
    return !ends.empty() && std::ranges::includes(connections_to(nodes_[node]->address()), ends);
  }
  // Any of a node's threads may take a write, so ask once the write is on its way.
  std::set<std::string> links_between(size_t from, size_t to) const {
    return connections_to(nodes_[to]->address(), nodes_[from]->pid());
  }
  void slow_down(Duration latency) {
    for (Proxy& proxy : proxies_) proxy.latency = latency;
  }
};

TEST_F(Overload, ANodeThatHasFallenBehindDropsWhatItsClientsHaveGivenUpOn) {
  start(2);
  const std::string key = key_on({0, 1});
  put(key, "old");
  std::vector<Client> clients;
  while (clients.size() < 3) {
    clients.push_back(connect({.timeout = 300ms}));
    // It has then met both nodes.
    ASSERT_TRUE(eventually([&] { return clients.back().contains("absent").ok(); }));
  }
  {
    const Swamped head(*nodes_[0]);
    const Swamped other(*nodes_[1]);
    EXPECT_EQ(error_code(clients[0].put(key, as_bytes("new"))), Errc::kUnavailable);
    EXPECT_EQ(error_code(clients[1].remove(key)), Errc::kUnavailable);
    EXPECT_EQ(error_code(clients[2].get(key)), Errc::kUnavailable);
    std::this_thread::sleep_for(1500ms);  // A deadline allows a second more.
  }
  EXPECT_TRUE(eventually([&] { return total("requests_shed") >= 3; })) << total("requests_shed");
  EXPECT_EQ(total("grants"), 0U);
  EXPECT_EQ(get(key), "old");
}

// The large batch is more than the sockets hold, so the copy's window closes.
TEST_F(Overload, ABusyCopyKeepsItsLinksAndItsPlace) {
  start(3, {"--memory", "64MiB", "--threads", "1"});
  const std::string value = test_value(1, 512 * kKiB);
  std::vector<std::string> keys(40);
  std::vector<PutItem> items;
  items.reserve(keys.size());
  for (std::string& key : keys)
    items.push_back({.key = key = key_on({0, 1}), .data = as_bytes(value)});
  // A lifeline's knock is no link. It sends nothing, and is closed at the next tick.
  const auto from_peers = [&] {
    std::set<std::string> ends;
    for (const size_t peer : {0, 2}) {
      for (const auto& [end, bytes] : bytes_sent_to(nodes_[1]->address(), nodes_[peer]->pid())) {
        if (bytes > 0) ends.insert(end);
      }
    }
    return ends;
  };
  // Each head has one thread, so the connection that carries this write is the one that all of
  // its kind will. Large values and small ones have a link each.
  const std::string small_value = test_value(2, 128 * kKiB);
  std::set<std::string> links;
  for (const size_t head : {0, 2}) {
    for (const std::string& written : {value, small_value}) {
      auto before = bytes_sent_to(nodes_[1]->address(), nodes_[head]->pid());
      put(key_on({head, 1}), written);
      for (const auto& [end, bytes] : bytes_sent_to(nodes_[1]->address(), nodes_[head]->pid())) {
        if (bytes - before[end] >= written.size()) links.insert(end);
      }
    }
  }
  ASSERT_EQ(links.size(), 4);
  // The others are for pings, which are dialled anew when late. One peer watches its health, and
  // each whose writes wait for it times it.
  constexpr size_t kPingers = 3;
  ASSERT_TRUE(eventually([&] { return from_peers().size() > links.size(); }));
  client_ = connect();
  const std::set<std::string> peers = from_peers();
  const auto count_new = [&] {
    std::set<std::string> ends = from_peers();
    std::erase_if(ends, [&](const std::string& end) { return peers.contains(end); });
    if (ends.size() <= kPingers) return ends.size();
    // One listing may have both a connection and the one that replaced it.
    std::erase_if(ends, [still = from_peers()](const auto& end) { return !still.contains(end); });
    return ends.size();
  };
  links.merge(connections_to(nodes_[1]->address(), getpid()));
  const std::string small = key_on({2, 1});

  std::optional<Swamped> swamped(*nodes_[1]);
  auto large = std::async([&] { return client_->put_many(items); });
  auto lone = std::async([&] { put(small, "value"); });
  for (const Time until = boot_time() + 5s; boot_time() < until; std::this_thread::sleep_for(100ms))
    EXPECT_LE(count_new(), kPingers);
  swamped.reset();
  lone.get();
  for (const auto& result : large.get()) EXPECT_EQ(error_text(result), "no error");
  EXPECT_TRUE(still_open(links, 1));
  EXPECT_FALSE(logged(kShunned));
}

TEST_F(Overload, ACopyIsNotBlamedForAValueThatIsLongOnItsWay) {
  start({Host::kNear, Host::kFar, Host::kNear, Host::kFar}, {"--memory", "128MiB"});
  client_ = connect({.timeout = 2 * kPatience});
  const SlowLink slow;
  put(key_on({1, 0}), test_value(1, 56 * kMiB));
  EXPECT_FALSE(logged(kShunned));
}

TEST_F(Overload, ACopyThatNeverAnswersIsTakenOut) {
  start(3);
  const std::string key = key_on({0, 1});
  client_ = connect({.timeout = kPatience});
  const Swamped swamped(*nodes_[1]);
  put(key, "value");
  EXPECT_TRUE(logged(kShunned));
}

// Nothing is in flight when the cut comes, so only a probe can find it.
TEST_F(Overload, ALinkToABusyCopyIsGivenUpOnceItIsCut) {
  start({Host::kNear, Host::kFar}, {"--threads", "1"});
  const std::string key = key_on({0, 1});
  const std::string& far = nodes_[1]->address();
  put(key, "value");
  client_ = connect({.timeout = kPatience});

  std::optional<Swamped> swamped(*nodes_[1]);
  auto writing = std::async([&] { put(key, "again"); });
  std::this_thread::sleep_for(500ms);
  const std::set<std::string> links = links_between(0, 1);
  EXPECT_FALSE(links.empty());
  {
    const Blackhole cut(must(wire::HostPort::parse(far)).port);
    EXPECT_TRUE(eventually([&] { return logged("does not hear"); }));
  }
  swamped.reset();
  writing.get();
  EXPECT_FALSE(still_open(links, 1));
}

TEST_F(Overload, AClientWaitsForABusyNodeToConfirmItsReleases) {
  start(1, {"--copies", "1"});
  client_ = connect({.transport = Transport::kTcp});
  put("key", "value");
  must(client_->lease("key")).reset();
  const std::set<std::string> lanes = connections_to(nodes_[0]->address());
  const Swamped swamped(*nodes_[0]);
  std::this_thread::sleep_for(4s);
  EXPECT_TRUE(still_open(lanes, 0));
}

TEST_F(Overload, AReadIsAnsweredThoughEveryCopyIsSlow) {
  proxies_.resize(2);
  start(2);
  client_ = connect({.transport = Transport::kTcp, .timeout = kPatience});
  put("key", "value");
  slow_down(2s);
  EXPECT_EQ(get("key"), "value");
  slow_down(0s);
}

// A batch keeps the leases that it has renewed while it waits for the rest.
TEST_F(Overload, ALeaseIsRenewedByASlowNode) {
  proxies_.resize(1);
  start(1, {"--copies", "1", "--lease-ttl", "12s"});
  client_ = connect({.transport = Transport::kTcp});
  put("key", "value");
  slow_down(750ms);
  const std::array<std::string_view, 2> keys{"key", "absent"};
  auto leases = client_->lease_many(keys, 13s);
  slow_down(0s);
  EXPECT_EQ(error_text(must(std::move(leases[0])).value().renew()), "no error");
}

TEST_F(Overload, AClientLearnsOfAFailoverFromSlowNodes) {
  proxies_.resize(3);
  start(3);
  client_ = connect({.transport = Transport::kTcp, .timeout = kPatience});
  const std::string key = key_on({2, 1});
  put(key, "value");
  slow_down(500ms);
  nodes_[2]->kill();
  put(key, "again");
  slow_down(0s);
}

}  // namespace
}  // namespace leasehold::support
