// Retention, waits and listings when the keys, and each key's copies, are on several nodes.
#include <future>
#include <set>

#include "client/internals.h"
#include "cluster.h"
#include "support/raw.h"

namespace leasehold::support {
namespace {

constexpr uint64_t kFiller = 64 * kKiB;

class AcrossNodes : public ClusterTest {
 protected:
  // Puts twice the cluster's memory in plain objects.
  void flood() const {
    for (uint64_t i = 0; i < nodes_.size() * kMemory / kFiller; ++i)
      put(numbered("flood", i), test_value(i, kFiller));
  }

  Raw raw(size_t node) const { return {nodes_[node]->address(), wire::Role::kControl}; }

  // Leases the key from that copy alone, and releases it as a whole read.
  void read_from(size_t node, std::string_view key) const {
    const Raw copy = raw(node);
    copy.consume(key);
    copy.call(wire::Ping{});
  }
};

TEST_F(AcrossNodes, EvictionSparesBothCopiesOfKeptAndHotObjects) {
  // A hint may wait for the node's next tick, so memory must take longer than that to turn over.
  start(2, {"--memory", "64MiB"});
  const std::string value = test_value(1, kFiller);
  put("kept", value, {{.keep = true}});
  put("unread", value, {{.reads = 1}});
  put("plain", value);
  put("hot", value);
  for (uint64_t i = 0; i < 128 * kMiB / kFiller; ++i) {
    put(numbered("flood", i), value);
    if (i % 32 == 0) read_from(0, "hot");
  }
  for (const size_t node : {0, 1}) {
    for (const char* key : {"kept", "unread", "hot"}) EXPECT_TRUE(holds(node, key)) << key << node;
    EXPECT_FALSE(holds(node, "plain"));
  }
}

TEST_F(AcrossNodes, ABatchIsReadAtOneNodeOfAPairAndClientsSpreadOverBoth) {
  start(2);
  std::vector<std::string> names;
  while (names.size() < 64) put(names.emplace_back(numbered("rollout", names.size())), "value");
  const std::vector<std::string_view> keys(names.begin(), names.end());
  std::set<std::string> chosen;
  for (int i = 0; i < 32; ++i) {
    const Client client = connect({.transport = Transport::kTcp});
    must(client.lease(keys[0]));  // Until then, it takes the values to be large.
    std::set<std::string> granters;
    // A late reply turns lookups to the other copy, and spoils a try.
    for (int tries = 0; tries < 3 && granters.size() != 1; ++tries) {
      granters.clear();
      for (Maybe<Lease>& lease : client.lease_many(keys))
        granters.insert(must(std::move(lease)).value().node());
    }
    EXPECT_EQ(granters.size(), 1U);
    chosen.merge(granters);
  }
  EXPECT_EQ(chosen.size(), 2U);
}

TEST_F(AcrossNodes, ASmallBatchComesWithItsGrantsAndALargeOneIsFetched) {
  start(2);
  const std::string value = test_value(1, 48 * kKiB);
  put("key", value);
  const Client remote = connect({.transport = Transport::kTcp});
  for (const size_t count : {4, 64}) {
    for (const auto& got : remote.get_many(std::vector<std::string_view>(count, "key")))
      EXPECT_TRUE(must(got) == value);
    EXPECT_EQ(total("fetched_bytes") / value.size(), count == 4 ? 0 : count);
  }
}

TEST_F(AcrossNodes, ReadsAddUpAndTheLastFreesEveryCopy) {
  start(2);
  put("rollout", test_value(1, kFiller), {{.reads = 3}});
  const auto reads_left = [&] {
    const ListPage page = must(client_->list("rollout"));
    return page.objects.empty() ? 0 : page.objects[0].reads_left;
  };
  for (int i = 0; i < 2; ++i) ASSERT_TRUE(must(connect().get("rollout")));
  EXPECT_TRUE(eventually([&] { return reads_left() == 1; }));
  must(client_->lease("rollout"))->release();  // Unread, so it does not count.
  flood();
  EXPECT_TRUE(holds(0, "rollout") && holds(1, "rollout"));
  EXPECT_TRUE(get("rollout") == test_value(1, kFiller));
  EXPECT_TRUE(eventually([&] { return !holds(0, "rollout") && !holds(1, "rollout"); }));
  EXPECT_TRUE(eventually([&] { return total("kept_bytes") + total("leased_bytes") == 0; }));
}

TEST_F(AcrossNodes, AReadCountsEvenIfItsCopyHasMovedAwayUnderTheLease) {
  start(3);
  std::vector<Lease> leases;
  for (int i = 0; i < 64; ++i) {
    const std::string key = "rollout/" + std::to_string(i);
    put(key, key, {{.reads = 1}});
    leases.push_back(std::move(*must(client_->lease(key))));
  }
  ASSERT_GT(stat(0, "leased_bytes"), 0);
  must(client_->admin(R"({"op": "drain", "node": ")" + nodes_[0]->address() + R"("})"));
  ASSERT_TRUE(eventually([&] { return stat(0, "objects") == 0; }));
  for (const Lease& lease : leases) EXPECT_TRUE(must(lease.read()).starts_with("rollout/"));
  client_->release_many(leases);
  EXPECT_TRUE(eventually([&] { return total("objects") == 0; }));
}

TEST_F(AcrossNodes, ALeaseCannotBeRenewedOnceAnotherNodeHasTakenItsAddress) {
  start(2);
  put("shard", "value");
  const Client client = connect({.transport = Transport::kTcp});
  Lease lease = std::move(*must(client.lease("shard")));
  NodeProcess& granter = *nodes_[lease.node() == nodes_[0]->address() ? 0 : 1];
  granter.kill();
  granter.restart();  // With no segment, so under a new id.
  EXPECT_EQ(error_code(lease.renew()), Errc::kLeaseInvalid);
  EXPECT_EQ(error_code(lease.read()), Errc::kLeaseInvalid);
}

TEST_F(AcrossNodes, APutWaitsForRoomOnItsSecondCopy) {
  start(3, {"--memory", "8MiB"});
  for (const uint64_t size : {kMost, 5 * kMiB}) {  // The second is reserved before it is sent.
    const std::string blocker = key_on({1, 2});
    const std::string key = key_on({0, 1});
    put(blocker, test_value(1, 6 * kMiB), {{.keep = true}});
    put(key, "old");
    const std::string value = test_value(2, size);
    EXPECT_EQ(error_code(client_->put(key, as_bytes(value))), Errc::kFull);
    EXPECT_EQ(error_code(client_->put(key, as_bytes(value), {.wait = 50ms})), Errc::kFull);
    EXPECT_EQ(get(key), "old");
    EXPECT_EQ(total("writing_bytes"), 0U);

    auto waiting = std::async([&] { return put(key, value, {.wait = kPatience}); });
    EXPECT_TRUE(eventually([&] { return stat(1, "room_waiters") == 1; }));
    must(client_->remove(blocker));
    waiting.get();
    EXPECT_TRUE(get(key) == value && holds(0, key) && holds(1, key));
    must(client_->remove(key));
  }
}

TEST_F(AcrossNodes, AKeyThatOnlyItsSecondCopyStillHoldsIsPresent) {
  start(3);
  const std::string key = key_on({0, 1});
  put(key, test_value(1, kMost));
  put(key_on({0, 2}), test_value(2, kMost));
  ASSERT_TRUE(!holds(0, key) && holds(1, key));

  for (int i = 0; i < 8; ++i) EXPECT_TRUE(must(connect().contains(key)));
  const std::vector<ObjectInfo> listed = must(client_->list(key)).objects;
  ASSERT_EQ(listed.size(), 1U);
  EXPECT_EQ(listed[0].key, key);
  EXPECT_FALSE(must(client_->put(key, as_bytes(test_value(3, kMost)), {.if_absent = true})));
  EXPECT_TRUE(get(key) == test_value(1, kMost));
  EXPECT_TRUE(must(client_->remove(key)));
  EXPECT_EQ(get(key), std::nullopt);
}

TEST_F(AcrossNodes, OneOfManyPutsIfAbsentWinsAndWakesEveryWaiter) {
  start(3);
  std::vector<std::future<Maybe<std::string>>> waiters(4);
  for (auto& waiter : waiters) waiter = std::async([&] { return connect().get("key", kPatience); });
  EXPECT_TRUE(eventually([&] { return total("key_waiters") == waiters.size(); }));
  std::vector<std::future<Maybe<Version>>> puts(8);
  for (size_t i = 0; i < puts.size(); ++i) {
    puts[i] = std::async([this, i] {
      return connect().put("key", as_bytes(numbered("writer", i)), {.if_absent = true});
    });
  }
  std::vector<std::string> winners;
  for (size_t i = 0; i < puts.size(); ++i) {
    if (must(puts[i].get())) winners.push_back(numbered("writer", i));
  }
  ASSERT_EQ(winners.size(), 1U);
  for (auto& waiter : waiters) EXPECT_EQ(must(waiter.get()), winners[0]);
}

TEST_F(AcrossNodes, APrefixIsListedOnceAndRemovedFromEveryCopy) {
  start(3);
  std::set<std::string> stored;
  for (uint64_t i = 0; i < 500; ++i) put(*stored.insert(numbered("step-1/", i)).first, "abc");
  put("step-10", "another prefix");
  std::multiset<std::string> listed;
  for (std::optional<uint64_t> cursor = 0; cursor;) {
    const ListPage page = must(client_->list("step-1/", *cursor, 64));
    for (const ObjectInfo& object : page.objects) listed.insert(object.key);
    cursor = page.next;
  }
  EXPECT_TRUE(std::equal(listed.begin(), listed.end(), stored.begin(), stored.end()));
  EXPECT_EQ(must(client_->remove_prefix("step-1/")), stored.size());
  EXPECT_EQ(total("objects"), 2U);
  EXPECT_EQ(get("step-10"), "another prefix");
}

TEST_F(AcrossNodes, PartitionsOfSeveralPagesAreListedOnceAndRemoved) {
  start(3);
  std::set<std::string> stored;
  for (uint64_t i = 0; stored.size() < 1500; ++i) {
    const std::string key = numbered("step/", i);
    if (Key(key).partition() % 2048 < 1 + i % 2) put(*stored.insert(key).first, "abc");
  }
  for (const size_t limit : {7, 600, 10'000}) {
    std::multiset<std::string> listed;
    for (std::optional<uint64_t> cursor = 0; cursor;) {
      const ListPage page = must(client_->list("step/", *cursor, limit));
      for (const ObjectInfo& object : page.objects) listed.insert(object.key);
      cursor = page.next;
    }
    EXPECT_TRUE(std::equal(listed.begin(), listed.end(), stored.begin(), stored.end())) << limit;
  }
  EXPECT_EQ(must(client_->remove_prefix("step/")), stored.size());
  EXPECT_EQ(total("objects"), 0U);
}

TEST_F(AcrossNodes, ATokenFindsItsNodeFromAnyClient) {
  start(3);
  std::vector<std::string> tokens;
  for (const size_t node : {0, 1, 2}) {
    const std::string key = key_on({node, (node + 1) % 3});
    put(key, test_value(node, kFiller));
    const wire::TokenBytes token = raw(node).lookup(key).token;
    tokens.emplace_back(token.begin(), token.end());
  }
  EXPECT_EQ(total("leased_bytes"), 3 * kFiller);
  for (const std::string& token : tokens) {
    const Client passing = connect();
    passing.release(token);
    passing.release(token);
  }
  EXPECT_EQ(total("leased_bytes"), 0U);
  EXPECT_EQ(total("releases"), 3U);
}

TEST_F(AcrossNodes, AClientFollowsItsNodeIntoAClusterThatWasMadeAnew) {
  start(1, {"--copies", "1", "--segment", scratch_.path("segment")});
  nodes_[0]->restart();  // Its epoch and terms are now higher than a new cluster's.
  must(client_->remove("key"));
  nodes_[0]->kill();
  start_empty_etcd();
  found();
  std::filesystem::remove(scratch_.path("segment"));
  nodes_[0]->restart();
  EXPECT_CONTAINS(error_text(client_->get("key")), "a new cluster");
  put("key", "value");
  EXPECT_EQ(get("key"), "value");
}

TEST_F(AcrossNodes, ClientsCannotUseUpTheConnectionsThatPeersNeed) {
  start(2, {"--max-connections", "32"});
  const std::string key = key_on({0, 1});
  must(client_->contains(key));
  std::vector<Raw> crowd;
  const auto join = [&] {
    while (crowd.size() < 64) crowd.push_back(raw(1));
  };
  EXPECT_ANY_THROW(join());
  put(key, "value");
}

class Listing : public ClusterTest {};

TEST_F(Listing, WithNoNodeLeftToStartAChainGivesTheRestAndIsPartial) {
  durable_ = true;
  start(3);
  const std::string key = key_on({0, 2});
  put(key, "value");
  nodes_[0]->kill();
  nodes_[1]->kill();
  const ListPage page = must(client_->list(""));
  EXPECT_TRUE(page.partial);
  ASSERT_EQ(page.objects.size(), 1);
  EXPECT_EQ(page.objects[0].key, key);
}

}  // namespace
}  // namespace leasehold::support
