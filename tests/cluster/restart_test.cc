// A machine is lost while nodes that have restarted are still catching up.
#include <future>
#include <map>
#include <nlohmann/json.hpp>

#include "cluster.h"
#include "store/node_state.h"
#include "support/queues.h"
#include "support/raw.h"
#include "wire/prefix_mark.h"

namespace leasehold::support {
namespace {

class Restart : public ClusterTest {
 protected:
  static constexpr uint64_t kKeys = 200;
  static constexpr uint64_t kSize = 4 * kKiB;

  void start_with_keys(size_t nodes, const std::string& repair_rate) {
    durable_ = true;
    start(nodes, {"--rejoin-wait=0s", "--repair-rate", repair_rate});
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

  // Other keys of the same partition.
  static std::vector<std::string> keys_beside(const std::string& key, size_t count) {
    std::vector<std::string> keys;
    for (uint64_t i = 0; keys.size() < count; ++i) {
      const std::string other = numbered("beside", i);
      if (Key(other).partition() == Key(key).partition()) keys.push_back(other);
    }
    return keys;
  }

  // A key on nodes 0 and 1, whose partition will take seconds to repair.
  std::string start_with_a_slow_partition() {
    durable_ = true;
    start(3, {"--rejoin-wait=0s", "--repair-rate", "16KiB"});
    std::string key = key_on({0, 1});
    for (const std::string& other : keys_beside(key, 16)) {
      put(other, "value", {{.keep = true}});
      expected_[other] = "value";
    }
    return key;
  }

  // Takes room on that node alone, until it has let go of the key. A lookup would record the miss.
  void evict_from(size_t node, const std::string& key) const {
    const Raw raw(nodes_[node]->address(), wire::Role::kControl);
    const auto listed = [&] {
      wire::Survey survey;
      EXPECT_TRUE(eventually([&] {  // It refuses while its map is in doubt.
        return wire::decode(raw.call(wire::List{Key(key).partition(), 0, key}).body, survey);
      }));
      return !survey.listing.objects.empty();
    };
    uint64_t id = 1;
    for (uint64_t size = kMiB; size > 0 && listed(); ++id) {
      if (raw.call(wire::Reserve{id, size}).header.status != wire::Status::kOk) size /= 2;
    }
    while (--id > 0) raw.call(wire::Cancel{id});
    ASSERT_FALSE(listed());
  }

  // Node 1 is left down with the key, and node 2 is still being filled from node 0.
  void remove_a_prefix_that_only_an_old_copy_has() {
    const std::string evicted = start_with_a_slow_partition();
    put(evicted, "value");
    evict_from(0, evicted);
    nodes_[1]->kill();
    ASSERT_TRUE(eventually([&] { return cluster_stat("copies_missing") == 1; }));
    ASSERT_EQ(must(client_->remove_prefix("key")), 0);
    ASSERT_GT(cluster_stat("copies_missing"), 0);
    expected_[evicted].reset();
  }

  // It does not wait for the node to catch up.
  void restart(size_t node) {
    nodes_[node]->launch();
    ASSERT_TRUE(eventually([&] {
      try {
        const Raw raw(nodes_[node]->address(), wire::Role::kControl);
        return nlohmann::json::parse(raw.call(wire::StatsRequest{}).json()).at("ready") == true;
      } catch (const std::runtime_error&) {
        return false;  // It is not listening yet.
      }
    }));
  }

  void restart_all() {
    for (const auto& node : nodes_) node->kill();
    for (size_t node = 0; node < nodes_.size(); ++node) restart(node);
  }

  // For a key on nodes 2 and 3. It is put again once its partition has fresh copies.
  void kill_holders_of(const std::string& key) {
    for (const size_t node : {2, 3}) nodes_[node]->kill();
    ASSERT_TRUE(eventually([&] { return client_->put(key, as_bytes("value")).ok(); }));
  }

  void lose_machine(size_t node) {
    nodes_[node]->kill();
    std::filesystem::remove(segment_of(node));
    restart(node);
  }

  void expect_every_key() const {
    const Client client = connect({.timeout = kPatience});
    for (const auto& [key, value] : expected_) ASSERT_TRUE(must(client.get(key)) == value) << key;
    EXPECT_EQ(cluster_stat("lost_partitions"), 0);
  }

  uint64_t cluster_stat(const std::string& name) const {
    const Raw raw(nodes_[0]->address(), wire::Role::kControl);
    return nlohmann::json::parse(raw.call(wire::StatsRequest{}).json()).at("cluster").at(name);
  }

  std::map<std::string, std::optional<std::string>> expected_;
};

TEST_F(Restart, OfEveryNodeAndThenTheLossOfOneLosesNothing) {
  start_with_keys(2, "1KiB");  // Comparing their versions takes 12 s.
  restart_all();
  change_keys();
  ASSERT_GT(cluster_stat("copies_missing"), 0);
  lose_machine(0);  // It was back first, so it heads every chain.
  expect_every_key();
}

TEST_F(Restart, OfOneNodeAndThenTheLossOfAnotherBringsNothingOldBack) {
  start_with_keys(3, "32KiB");  // The repair must outlast a slow start.
  nodes_[0]->kill();
  change_keys();
  restart(0);
  ASSERT_GT(cluster_stat("copies_missing"), 0);
  lose_machine(1);
  expect_every_key();
}

TEST_F(Restart, OfAnOldCopyDoesNotUndoAMissOfAKeyThatOnlyTheLostMachineHadEvicted) {
  durable_ = true;
  start(3, {"--rejoin-wait=0s", "--repair-rate", "16KiB"});
  const std::string evicted = key_on({0, 1});
  put(evicted, "value");
  for (const std::string& key : keys_beside(evicted, 16)) {  // These draw the repair out.
    put(key, "value", {{.keep = true}});
    expected_[key] = "value";
  }
  while (holds(0, evicted)) put(key_on({0, 2}), test_value(0, kMiB));
  ASSERT_TRUE(holds(1, evicted));
  nodes_[1]->kill();
  expected_[evicted].reset();
  expect_every_key();
  ASSERT_GT(cluster_stat("copies_missing"), 0);
  lose_machine(0);
  restart(1);
  expect_every_key();
}

TEST_F(Restart, OfAnOldCopyDoesNotUndoARemovePrefix) {
  ASSERT_NO_FATAL_FAILURE(remove_a_prefix_that_only_an_old_copy_has());
  lose_machine(0);
  restart(1);
  expect_every_key();
}

TEST_F(Restart, OfAnOldCopyBeforeTheCopyThatKnowsOfARemovePrefixDoesNotUndoIt) {
  ASSERT_NO_FATAL_FAILURE(remove_a_prefix_that_only_an_old_copy_has());
  nodes_[2]->kill();
  lose_machine(0);
  restart(1);
  ASSERT_TRUE(eventually([&] { return client_->put("any", as_bytes("value")).ok(); }));
  restart(2);
  expect_every_key();
}

TEST_F(Restart, AKeyThatOnlyAJoinerHasIsListedAndRemovedByPrefix) {
  const std::string evicted = start_with_a_slow_partition();
  nodes_[1]->kill();
  put(evicted, "value");
  evict_from(0, evicted);
  EXPECT_EQ(must(client_->list("key")).objects.size(), 1);
  EXPECT_EQ(must(client_->remove_prefix("key")), 1);
  ASSERT_GT(cluster_stat("copies_missing"), 0);
  ASSERT_TRUE(eventually([&] { return cluster_stat("copies_missing") == 0; }));
  EXPECT_EQ(get(evicted), std::nullopt);
}

// A shard has room for 256 tombstones. Node 1 is left down with a key that node 0 has evicted.
class LongRepair : public Restart {
 protected:
  void SetUp() override {
    durable_ = true;
    start(3, {"--max-objects", "1"});
    evicted_ = key_on({0, 1});
    beside_ = keys_beside(evicted_, 1200);
    put(evicted_, "value");
    evict_from(0, evicted_);
    expected_[evicted_].reset();
    for (size_t i = 0; i < 200; ++i, beside_.pop_back()) {
      put(beside_.back(), "value", {{.keep = i % 3 == 0, .reads = i % 3 == 1 ? 9U : 0U}});
      expected_[beside_.back()] = "value";
    }
    nodes_[1]->kill();
  }

  void lose_the_complete_copy() {
    ASSERT_GT(cluster_stat("copies_missing"), 0);
    lose_machine(0);
    restart(1);
    expect_every_key();
  }

  std::string evicted_;
  std::vector<std::string> beside_;
};

TEST_F(LongRepair, LosesNothingAndBringsNothingBackAfterAnyNumberOfMisses) {
  ASSERT_EQ(get(evicted_), std::nullopt);
  for (const std::string& key : beside_) ASSERT_EQ(get(key), std::nullopt);
  lose_the_complete_copy();
}

TEST_F(LongRepair, LosesNothingAndBringsNothingBackAfterAnyNumberOfPrefixes) {
  EXPECT_EQ(must(client_->remove_prefix(evicted_)), 0);
  for (uint64_t step = 0; step < 10; ++step) {
    const std::string prefix = numbered("step", step) + "/";
    put(prefix + "key", "value", {{.keep = true}});
    EXPECT_EQ(must(client_->remove_prefix(prefix)), 1);
    expected_[prefix + "key"].reset();
  }
  lose_the_complete_copy();
}

TEST_F(LongRepair, LosesNothingAndBringsNothingBackAfterAnyNumberOfRemoves) {
  for (const std::string& key : {evicted_, std::prev(expected_.end(), 2)->first}) {
    must(client_->remove(key));
    expected_[key].reset();
  }
  for (const std::string& key : beside_) {
    put(key, "value");
    ASSERT_TRUE(must(client_->remove(key)));
  }
  lose_the_complete_copy();
}

TEST_F(Restart, OfAnOldCopyLosesNothingHoweverManyItemsAQueueHasRefused) {
  durable_ = true;
  start(3, {"--max-objects", "1", "--memory", "6MiB"});  // A shard has room to record 128 misses.
  const std::string filler = key_on({0, 2});
  const std::string key = key_on({0, 1});
  put(filler, std::string(3 * kMiB, 'x'), {{.keep = true}});
  put(key, "value");
  nodes_[1]->kill();
  ASSERT_EQ(get(key_on({0, 1})), std::nullopt);  // It waits for the failover.
  const Queue queue = must(client_->queue("rollouts"));
  const std::string item(4 * kMiB, 'x');
  for (int i = 0; i < 2000; ++i) ASSERT_EQ(error_code(queue.put({as_bytes(item)})), Errc::kFull);
  lose_machine(0);
  restart(1);
  EXPECT_EQ(get(key), "value");
  EXPECT_EQ(cluster_stat("lost_partitions"), 0);
}

// Each window of it has to wait for its misses to be recorded, and earns the next one its time.
TEST_F(Restart, OfANodeLetsABatchOfMissesOutlastItsTimeout) {
  durable_ = true;
  start(3);
  nodes_[1]->kill();
  const Texts names = numbered_texts("missing", 100'000);
  const std::vector<std::string_view> keys(names.begin(), names.end());
  for (const auto& found : client_->contains_many(std::span(keys).first(1000)))
    ASSERT_FALSE(must(found));
  for (const auto& found : connect({.timeout = 1s}).contains_many(keys)) ASSERT_FALSE(must(found));
}

TEST_F(Restart, OfAHeadDoesNotBringAPutIfAbsentThatWasToldItsKeyExists) {
  durable_ = true;
  start(3);
  const std::string key = key_on({0, 1});
  put(key, "first");
  evict_from(0, key);
  const Client client = connect({.timeout = kPatience});
  must(client.put(key_on({0, 1}), as_bytes("so that it is connected")));
  const uint64_t before = stat(0, "payload_bytes");
  std::future<Maybe<Version>> second;
  {
    const Swamped next(*nodes_[1]);
    second = std::async([&] { return client.put(key, as_bytes("second"), {.if_absent = true}); });
    ASSERT_TRUE(eventually([&] { return stat(0, "payload_bytes") > before; }));
    nodes_[0]->kill();
  }
  EXPECT_EQ(must(second.get()), std::nullopt);
  lose_machine(1);
  restart(0);
  EXPECT_NE(get(key), "second");
}

// No item is confirmed after a restart, so each leaves a receipt.
TEST_F(Restart, OfNodesWhoseTablesAreFullLetsEveryItemBeDone) {
  durable_ = true;
  start(2, {"--max-objects", "1"});
  const Queue queue = must(client_->queue("rollouts"));
  const Texts values = numbered_texts("item", 500);
  put_all(queue, values);
  const Texts keys = numbered_texts("kept", 40'000);
  std::vector<PutItem> ballast;
  for (const std::string& key : keys) ballast.push_back({key, {}, {{.keep = true}}});
  const auto is_full = [](const auto& result) { return error_code(result) == Errc::kFull; };
  ASSERT_GE(std::ranges::count_if(client_->put_many(ballast), is_full), 40'000 - 32 * 1024);
  restart_all();
  Batch batch = take_exactly(queue, values.size());
  EXPECT_EQ(sorted(finish(batch)), sorted(values));
}

TEST_F(Restart, OfBothHoldersBringsNothingBackOfAPrefixThatWasRemovedWithoutThem) {
  durable_ = true;
  start(4);
  std::vector<std::string> keys{key_on({2, 3})};
  for (int i = 0; i < 20; ++i) keys.push_back(key_on({0, 1}));
  for (const std::string& key : keys) put(key, "value");
  const std::string other = keys_beside(keys[0], 1)[0];
  put(other, "value");
  kill_holders_of(key_on({2, 3}));
  EXPECT_EQ(must(client_->remove_prefix("key")), 21);  // One was put as the holders were killed.
  for (const size_t node : {2, 3}) restart(node);
  for (const std::string& key : keys) EXPECT_EQ(get(key), std::nullopt);
  EXPECT_EQ(get(other), "value");
}

TEST_F(Restart, APrefixIsRemovedFromEveryPartitionThatAnswers) {
  durable_ = true;
  start(4, {"--repair-rate", "1KiB"});  // A key takes 4 s.
  std::vector<std::string> keys;
  for (int i = 0; i < 20; ++i) put(keys.emplace_back(key_on({0, 1})), "value");
  const std::string stranded = key_on({2, 3});
  kill_holders_of(stranded);
  for (const std::string& key : keys_beside(stranded, 16)) put(key, "value");
  for (const size_t node : {2, 3}) restart(node);
  // A partition does not answer while what was put meanwhile is being merged into a holder.
  ASSERT_TRUE(eventually([&] {
    const auto placement = nlohmann::json::parse(must(client_->admin(R"({"op": "placement"})")));
    const auto& chain = placement.at("chains").at(Key(stranded).partition());
    if (chain.empty()) return false;
    const std::string head = placement.at("members").at(chain[0].get<size_t>());
    return head == nodes_[2]->address() || head == nodes_[3]->address();
  }));
  EXPECT_EQ(error_code(connect({.timeout = 5s}).remove_prefix("key")), Errc::kUnavailable);
  for (const std::string& key : keys) EXPECT_EQ(get(key), std::nullopt);
}

TEST_F(Restart, SendsOnlyWhatTheNodeHasMissed) {
  start_with_keys(2, "512MiB");
  restart(1);
  change_keys();
  ASSERT_TRUE(eventually([&] { return cluster_stat("copies_missing") == 0; }));
  EXPECT_EQ(total("repair_bytes"), 0);
  for (const auto& [key, value] : expected_) EXPECT_EQ(holds(1, key), value.has_value()) << key;
}

TEST_F(Restart, OfBothHoldersServesAKeyThatIsAskedForBeforeItsTurn) {
  durable_ = true;
  start(4, {"--rejoin-wait=0s", "--repair-rate", "1KiB"});  // A key takes 4 s.
  std::vector<std::string> keys;
  for (int i = 0; i < 50; ++i) put(keys.emplace_back(key_on({2, 3})), "value");
  kill_holders_of(key_on({2, 3}));
  for (const size_t node : {2, 3}) restart(node);
  for (const std::string& key : keys) ASSERT_EQ(get(key), "value");
}

TEST_F(Restart, OfBothHoldersRestoresAKeptValueIntoATableFullOfTombstones) {
  constexpr size_t kSlots = 1024;  // The fewest that a shard can have.
  constexpr size_t kForCheckpoints = 49;
  durable_ = true;
  start(4, {"--max-objects", "1"});
  const std::string kept = key_on({2, 3});
  const std::vector<std::string> removed = keys_beside(kept, kSlots - kForCheckpoints);
  for (const std::string& key : {kept, removed[0]}) put(key, "value", {{.keep = true}});
  std::string elsewhere = key_on({0, 1});
  while (store::shard_of(Key(elsewhere).partition()) != store::shard_of(Key(kept).partition()))
    elsewhere = key_on({0, 1});
  kill_holders_of(removed[1]);
  size_t refused = 0;
  for (const std::string& key : removed) {
    const bool stored = client_->put(key, as_bytes("value")).ok();
    refused += stored ? 0 : 1;
    if (refused == 1) put(elsewhere, "value", {{.keep = true}});
    if (refused == 1) must(client_->remove(elsewhere));
    EXPECT_EQ(client_->remove(key).ok(), stored);  // It leaves a tombstone either way.
  }
  EXPECT_EQ(refused, kSlots / 4 - kForCheckpoints);
  const std::string one_more = keys_beside(kept, removed.size() + 1).back();
  const auto began = std::chrono::steady_clock::now();
  EXPECT_EQ(error_code(connect({.timeout = 300ms}).remove(one_more)), Errc::kUnavailable);
  EXPECT_GE(std::chrono::steady_clock::now() - began, 250ms);  // It waited for a slot.
  for (const size_t node : {2, 3}) restart(node);
  EXPECT_EQ(get(kept), "value");
  ASSERT_TRUE(eventually([&] { return cluster_stat("copies_missing") == 0; }));
  EXPECT_EQ(get(removed[0]), std::nullopt);
}

}  // namespace
}  // namespace leasehold::support
