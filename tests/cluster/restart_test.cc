// A machine is lost while nodes that have restarted are still catching up.
#include <map>
#include <nlohmann/json.hpp>

#include "cluster.h"
#include "support/raw.h"

namespace leasehold::support {
namespace {

class Restart : public ClusterTest {
 protected:
  static constexpr uint64_t kKeys = 200;
  static constexpr uint64_t kSize = 4 * kKiB;

  void start_with_keys(size_t nodes, const std::string& repair_rate) {
    durable_ = true;
    start(nodes, {"--repair-rate", repair_rate});
    for (uint64_t i = 0; i < kKeys; ++i) store(i, i);
  }

  void store(uint64_t key, uint64_t value) {
    put(numbered("key", key), test_value(value, kSize), {{.keep = true}});
    expected_[numbered("key", key)] = test_value(value, kSize);
  }

  // Overwrites, removes and adds some keys.
  void change_keys() {
    for (uint64_t i = 0; i < 10; ++i) {
      store(i, kKeys + i);
      store(kKeys + i, i);
      must(client_->remove(numbered("key", 10 + i)));
      expected_[numbered("key", 10 + i)].reset();
    }
  }

  void restart_all() {
    for (const auto& node : nodes_) node->kill();
    for (const auto& node : nodes_) node->restart();
  }

  void lose_machine(size_t node) {
    nodes_[node]->kill();
    std::filesystem::remove(segment_of(node));
    nodes_[node]->restart();
  }

  void expect_every_key() const {
    const Client client = connect({.timeout = kPatience});
    for (const auto& [key, value] : expected_) ASSERT_TRUE(must(client.get(key)) == value) << key;
    EXPECT_EQ(cluster_stat("lost_partitions"), 0);
  }

  uint64_t cluster_stat(const std::string& name) const {
    const Raw raw(nodes_[0]->address(), wire::Role::kControl);
    return nlohmann::json::parse(raw.call(wire::StatsRequest{}).message()).at("cluster").at(name);
  }

  std::map<std::string, std::optional<std::string>> expected_;
};

TEST_F(Restart, OfEveryNodeAndThenTheLossOfOneLosesNothing) {
  start_with_keys(2, "16KiB");
  restart_all();
  change_keys();
  ASSERT_GT(cluster_stat("copies_missing"), 0);
  lose_machine(0);  // It was back first, so it heads every chain.
  expect_every_key();
}

TEST_F(Restart, OfOneNodeAndThenTheLossOfAnotherBringsNothingOldBack) {
  start_with_keys(3, "128KiB");
  nodes_[0]->kill();
  change_keys();
  nodes_[0]->restart();
  ASSERT_GT(cluster_stat("copies_missing"), 0);
  lose_machine(1);
  expect_every_key();
}

TEST_F(Restart, SendsOnlyWhatTheNodeHasMissed) {
  start_with_keys(2, "512MiB");
  nodes_[1]->restart();
  change_keys();
  ASSERT_TRUE(eventually([&] { return cluster_stat("copies_missing") == 0; }));
  EXPECT_EQ(total("repair_bytes"), 0);
  for (const auto& [key, value] : expected_) EXPECT_EQ(holds(1, key), value.has_value()) << key;
}

TEST_F(Restart, OfTheOnlyHolderServesAKeyThatIsAskedForBeforeItsTurn) {
  durable_ = true;
  start(4, {"--repair-rate", "1KiB"});  // A key takes 4 s.
  std::vector<std::string> keys;
  for (int i = 0; i < 50; ++i) put(keys.emplace_back(key_on({2, 3})), "value");
  const std::string fresh = key_on({2, 3});
  for (const size_t node : {2, 3}) nodes_[node]->kill();
  ASSERT_TRUE(eventually([&] { return client_->put(fresh, as_bytes("value")).ok(); }));
  nodes_[2]->restart();
  for (const std::string& key : keys) ASSERT_EQ(get(key), "value");
}

}  // namespace
}  // namespace leasehold::support
