// Reads and batches while one node is slow or silent.
#include "cluster.h"
#include "support/raw.h"

namespace leasehold::support {
namespace {

using SlowCopy = ClusterTest;

// The node keeps its membership, so only the client's own choice of copy can spare it the wait.
TEST_F(SlowCopy, IsPassedOverAndItsLateGrantsAreReleased) {
  start(2, {"--lease-ttl", "1h"});
  const Client client = connect({.transport = Transport::kTcp, .timeout = 900ms});
  std::vector<std::string> names;
  for (int i = 0; i < 64; ++i) put(names.emplace_back(numbered("key", i)), "value");
  const std::vector<std::string_view> keys(names.begin(), names.end());
  const auto lease_all = [&] {
    for (Maybe<Lease>& lease : client.lease_many(keys)) EXPECT_TRUE(must(std::move(lease)));
  };
  for (int i = 0; i < 200; ++i) lease_all();
  std::this_thread::sleep_for(1100ms);  // For it to forget a node that was slow.
  const uint64_t granted = stat(1, "grants");
  const auto connections = connections_to(nodes_[1]->address(), getpid());
  ASSERT_FALSE(connections.empty());
  {
    const Swamped swamped(*nodes_[1]);
    lease_all();
  }
  EXPECT_TRUE(eventually([&] { return stat(1, "grants") > granted; }));
  EXPECT_TRUE(eventually([&] { return total("leased_bytes") == 0; }));
  for (const std::string& each : connections)
    EXPECT_TRUE(connections_to(nodes_[1]->address()).contains(each));
}

TEST_F(SlowCopy, HasItsLateGrantsReleasedByAClientThatCloses) {
  start(2, {"--lease-ttl", "1h"});
  std::vector<std::string> names;
  for (int i = 0; i < 16; ++i) put(names.emplace_back(numbered("key", i)), "value");
  const std::vector<std::string_view> keys(names.begin(), names.end());
  std::optional<Client> client = connect({.transport = Transport::kTcp});
  must(client->list("key"));  // It has now met both nodes, and has nothing to release.
  {
    const Swamped swamped(*nodes_[1]);
    for (Maybe<Lease>& lease : client->lease_many(keys)) EXPECT_TRUE(must(std::move(lease)));
  }
  client.reset();
  EXPECT_TRUE(eventually([&] { return stat(1, "grants") > 0; }));
  EXPECT_TRUE(eventually([&] { return total("leased_bytes") == 0; }));
}

// No failover may be needed, so the map stays as it is.
TEST_F(SlowCopy, LeavesItsHeadAbleToServeEveryPutThatItHasAnswered) {
  start(3, {"--suspect-after", "1m"});
  const Raw head(nodes_[0]->address(), wire::Role::kControl);
  const uint32_t epoch = head.call(wire::Ping{}).header.epoch;
  for (int round = 0; round < 8; ++round) {
    const Client client = connect({.transport = Transport::kTcp});
    std::vector<std::string> keys(300);
    for (std::string& key : keys) key = key_on({0, 1});
    for (const std::string& key : keys) must(client.put(key, as_bytes("value")));
    const Swamped swamped(*nodes_[1]);
    ASSERT_TRUE(holds(0, keys.back()));
    ASSERT_EQ(head.call(wire::Ping{}).header.epoch, epoch);
  }
}

// A miss takes a second round, and a put on a new connection may too.
TEST_F(SlowCopy, FailsOnlyItsOwnKeysOfABatch) {
  start(3);
  std::vector<std::string> names{key_on({0, 1}), key_on({0, 1}), key_on({2, 0}), key_on({1, 0})};
  const std::vector<std::string_view> keys(names.begin(), names.end());
  const std::string large = test_value(1, 200'000);
  put(keys[0], large);
  const Client client = connect({.transport = Transport::kTcp, .timeout = 1500ms});
  must(client.contains(keys[0]));

  const Swamped swamped(*nodes_[2]);
  const auto read = client.get_many(keys);
  EXPECT_TRUE(must(read[0]) == large);
  EXPECT_EQ(must(read[1]), std::nullopt);
  EXPECT_EQ(error_code(read[2]), Errc::kUnavailable);
  EXPECT_EQ(must(read[3]), std::nullopt);

  std::vector<PutItem> items;
  items.reserve(keys.size());
  for (const std::string_view key : keys) items.push_back({key, as_bytes("new")});
  const auto stored = connect({.transport = Transport::kTcp, .timeout = 1500ms}).put_many(items);
  for (size_t i = 0; i < items.size(); ++i)
    EXPECT_EQ(error_code(stored[i]), i == 2 ? std::optional(Errc::kUnavailable) : std::nullopt);
}

TEST_F(SlowCopy, IsFetchedFromNoLongerOnceItHasLeftTheCluster) {
  start(3);
  const std::string key = key_on({0, 1});
  put(key, test_value(1, 200'000));
  const Client client = connect({.transport = Transport::kTcp});
  const Lease lease = must(client.lease(key)).value();
  must(lease.read());
  const Frozen frozen(*nodes_[stat(0, "grants") > 0 ? 0 : 1]);
  ASSERT_TRUE(eventually([&] { return nodes_[2]->log().find("is down") != std::string::npos; }));
  EXPECT_NE(error_text(lease.read()).find("has left the cluster"), std::string::npos);
}

TEST_F(SlowCopy, ThatKeepsStallingIsLeftOutAndThenSentOnlyWhatItMissed) {
  start(4, {"--rejoin-wait", "10m"});
  std::vector<std::string> keys;
  for (size_t i = 0; i < 40; ++i)
    put(keys.emplace_back(i % 2 == 0 ? key_on({3, 0}) : key_on({1, 3})), "old");
  std::jthread stalls([&](const std::stop_token& stop) {
    for (; !stop.stop_requested(); std::this_thread::sleep_for(50ms)) {
      const Frozen frozen(*nodes_[3]);
      std::this_thread::sleep_for(450ms);
    }
  });
  const auto logged = [&](size_t node, std::string_view text) {
    return nodes_[node]->log().find(text) != std::string::npos;
  };
  ASSERT_TRUE(eventually([&] { return logged(0, "no chain waits"); }));
  EXPECT_TRUE(logged(0, "it stalls"));
  EXPECT_TRUE(logged(3, "is stalling"));
  for (size_t i = 0; i < 4; ++i) put(keys[i], "new");
  stalls = {};

  ASSERT_TRUE(eventually([&] { return total("repair_objects") >= 4 && settled(); }));
  EXPECT_EQ(total("repair_objects"), 4U);
  for (size_t i = 0; i < keys.size(); ++i) {
    EXPECT_TRUE(holds(3, keys[i]));
    EXPECT_EQ(get(keys[i]), i < 4 ? "new" : "old");
  }
}

}  // namespace
}  // namespace leasehold::support
