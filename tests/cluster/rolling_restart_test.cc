// Nodes are restarted as an orchestrator would: one at a time, moving on at each "ready".
#include <future>
#include <nlohmann/json.hpp>

#include "cluster.h"
#include "support/raw.h"

namespace leasehold::support {
namespace {

class RollingRestart : public ClusterTest {
 protected:
  static constexpr uint64_t kMemory = 32 * kMiB;
  static constexpr uint64_t kKeys = 600;
  static constexpr uint64_t kSize = kKiB;

  void put_keys(const PutOptions& options) const {
    for (uint64_t i = 0; i < kKeys; ++i) put(numbered("key", i), test_value(i, kSize), options);
  }

  void expect_keys() const {
    const Client client = connect();
    for (uint64_t i = 0; i < kKeys; ++i)
      ASSERT_TRUE(must(client.get(numbered("key", i))) == test_value(i, kSize)) << i;
  }

  uint64_t cluster_stat(const std::string& name) const {
    const Raw raw(nodes_[0]->address(), wire::Role::kControl);
    return nlohmann::json::parse(raw.call(wire::StatsRequest{}).json()).at("cluster").at(name);
  }

  // Puts values until the nodes hold that share of their memory.
  void fill(uint64_t percent, const PutOptions& options) const {
    const std::string value = test_value(0, kSize);
    const uint64_t count = nodes_.size() * kMemory * percent / 100 / 2 / kSize;
    for (uint64_t first = 0; first < count; first += 64) {
      std::vector<std::string> keys(64);
      std::vector<PutItem> items;
      for (uint64_t i = 0; i < keys.size(); ++i)
        items.push_back({keys[i] = numbered("filler", first + i), as_bytes(value), options});
      for (const auto& result : client_->put_many(items)) must(result);
    }
  }

  // Stops a client's thread once, in the middle of a call that has been waiting.
  struct Hold {
    std::atomic<bool> wanted{false};
    std::latch begun{1};
    std::latch ended{1};
  };

  Client connect_with(Hold& hold) const {
    const auto hold_once = [&hold] {
      if (hold.wanted.exchange(false)) {
        hold.begun.count_down();
        hold.ended.wait();
      }
      return false;
    };
    return connect({.transport = Transport::kTcp, .timeout = kPatience, .interrupted = hold_once});
  }

  // The second is killed, and the others are stopped cleanly.
  void restart_each() const {
    for (size_t node = 0; node < nodes_.size(); ++node) {
      node == 1 ? nodes_[node]->kill() : nodes_[node]->stop();
      nodes_[node]->restart();
      ASSERT_TRUE(nodes_[node]->ready()) << nodes_[node]->log();
    }
  }
};

TEST_F(RollingRestart, WithNoSegmentsLosesNothing) {
  start(3, {"--repair-rate", "1MiB"});  // A node's share takes a second.
  put_keys({{.keep = true}});
  restart_each();
  expect_keys();
}

TEST_F(RollingRestart, OnSegmentsCopiesAndEvictsNothingThoughTheNodesAreNearlyFull) {
  durable_ = true;
  start(4, {"--memory", "32MiB"});
  put_keys({{.keep = true}});
  fill(93, {});
  for (const auto& node : nodes_) {
    node->stop();
    std::this_thread::sleep_for(500ms);
    node->restart();
    EXPECT_EQ(total("repair_bytes"), 0);
    EXPECT_EQ(total("evictions"), 0);
  }
  expect_keys();
}

TEST_F(RollingRestart, WithOneCopyMovesOnlyWhatWasWrittenMeanwhile) {
  durable_ = true;
  start(3, {"--memory", "32MiB", "--copies", "1"});
  fill(170, {});  // Of half the memory.
  put_keys({{.keep = true}});
  const uint64_t objects = total("objects");
  nodes_[1]->stop();
  for (uint64_t i = 0; i < kKeys; ++i) put(numbered("key", i), test_value(i + 1, kSize));
  nodes_[1]->restart();
  ASSERT_TRUE(eventually([&] { return settled() && total("objects") == objects; }));
  EXPECT_EQ(total("evictions"), 0);
  EXPECT_LT(total("repair_bytes"), kKeys * kSize);
  for (uint64_t i = 0; i < kKeys; ++i)
    ASSERT_TRUE(get(numbered("key", i)) == test_value(i + 1, kSize)) << i;
}

TEST_F(RollingRestart, EveryKeyComesBackThoughANodeHasNoRoomForWhatItMissed) {
  durable_ = true;
  start(3, {"--memory", "32MiB", "--copies", "1"});
  const uint64_t size = 64 * kKiB;
  std::vector<std::string> keys;
  const auto add = [&](std::string key) {
    put(key, test_value(keys.size(), size), {{.keep = true}});
    keys.push_back(std::move(key));
  };
  std::vector<std::string> later(250);
  for (std::string& key : later) key = key_headed_by(1);
  while (keys.size() < 400) add(key_headed_by(1));
  nodes_[1]->stop();
  for (const std::string& key : later) add(key);
  nodes_[1]->restart();
  ASSERT_TRUE(eventually([&] { return cluster_stat("copies_missing") == 0; }));
  for (size_t i = 0; i < keys.size(); ++i) ASSERT_TRUE(get(keys[i]) == test_value(i, size)) << i;
}

TEST_F(RollingRestart, ANodeThatWasKilledIsSentOnlyTheWritesThatItMissed) {
  durable_ = true;
  start(4, {"--memory", "32MiB"});
  fill(92, {{.keep = true}});
  nodes_[3]->kill();
  put_keys({{.keep = true}});
  EXPECT_GT(cluster_stat("copies_missing"), 0);
  nodes_[3]->restart();
  EXPECT_TRUE(eventually([&] { return cluster_stat("copies_missing") == 0; }));
  EXPECT_LT(total("repair_bytes"), kKeys * kSize);
  expect_keys();
}

TEST_F(RollingRestart, WithNoSegmentsRefillsNodesThatAreFullOfKeptObjects) {
  start(3, {"--memory", "32MiB"});
  put_keys({{.keep = true}});
  fill(92, {{.keep = true}});
  restart_each();
  expect_keys();
}

TEST_F(RollingRestart, WithNoSegmentsRefillsNodesThatHaveRefusedPuts) {
  start(3, {"--memory", "32MiB"});
  put_keys({{.keep = true}});
  const std::string value = test_value(0, 16 * kKiB);
  for (uint64_t i = 0, refused = 0; refused < 20; ++i)
    refused += client_->put(numbered("filler", i), as_bytes(value), {{.keep = true}}).ok() ? 0 : 1;
  // The fullest node stays over 99%, with some slack for how its memory is laid out.
  for (uint64_t i = 0; i < 16; ++i) must(client_->remove(numbered("filler", i)));
  restart_each();
  expect_keys();
}

TEST_F(RollingRestart, TheRepairOfANodeThatStaysAwayLeavesRoomForPuts) {
  start(4, {"--memory", "32MiB", "--rejoin-wait=0s"});
  fill(85, {{.keep = true}});
  nodes_[3]->kill();
  ASSERT_TRUE(eventually([&] { return cluster_stat("partitions_no_room") > 0; }));
  for (size_t node = 0; node < 3; ++node)
    ASSERT_TRUE(eventually([&] { return stat(node, "kept_bytes") > kMemory * 89 / 100; }));
  put_keys({{.keep = true}});
  expect_keys();
  EXPECT_GT(cluster_stat("copies_missing"), 0);
}

TEST_F(RollingRestart, VersionsGoOnRisingWhenEtcdAndEveryNodeStartAnew) {
  start(2);
  std::this_thread::sleep_for(2s);
  const Version before = put("key", "old");
  for (const auto& node : nodes_) node->kill();
  start_empty_etcd();
  found();
  nodes_[0]->launch();
  nodes_[1]->restart();
  client_ = connect();
  EXPECT_GT(put("key", "new"), before);
}

// The head's log has a gap for the time that it was away.
TEST_F(RollingRestart, FailsNoPutThatWasInDoubtThroughout) {
  durable_ = true;
  start(3);
  std::vector<std::string> keys(40);
  std::vector<PutItem> items;
  items.reserve(keys.size());
  for (std::string& key : keys) items.push_back({key = key_on({1, 2}), as_bytes("value")});
  Hold hold;
  const Client client = connect_with(hold);
  must(client.put(key_on({1, 2}), as_bytes("value")));
  std::optional<Frozen> frozen(*nodes_[1]);
  hold.wanted = true;
  auto putting = std::async([&] { return client.put_many(items); });
  hold.begun.wait();
  nodes_[1]->kill();
  frozen.reset();
  nodes_[1]->restart();
  hold.ended.count_down();
  for (const auto& result : putting.get()) EXPECT_EQ(error_text(result), "no error");
  for (const std::string& key : keys) EXPECT_EQ(get(key), "value");
}

// The next head has joined since the client got its map, so it could not tell what they did.
TEST_F(RollingRestart, ACleanStopLeavesNoUnansweredPutInDoubt) {
  durable_ = true;
  start(3, {"--stall-timeout", "10m"});
  const std::string large(kMiB, 'x');  // Together they are more than the kernel holds.
  std::vector<std::string> keys(24);
  std::vector<PutItem> items;
  items.reserve(keys.size());
  Hold hold;
  const Client client = connect_with(hold);
  for (std::string& key : keys) {
    must(client.put(key = key_on({1, 2}), as_bytes("value"), {{.keep = true}}));
    items.push_back({key, as_bytes(large), {.if_absent = true}});
  }
  nodes_[2]->stop();
  nodes_[2]->restart();
  std::optional<Swamped> swamped(*nodes_[1]);
  hold.wanted = true;
  auto putting = std::async([&] { return client.put_many(items); });
  hold.begun.wait();
  swamped.reset();
  nodes_[1]->stop();
  hold.ended.count_down();
  for (const auto& result : putting.get()) EXPECT_EQ(error_text(result), "no error");
  for (const std::string& key : keys) EXPECT_EQ(get(key), "value");
}

}  // namespace
}  // namespace leasehold::support
