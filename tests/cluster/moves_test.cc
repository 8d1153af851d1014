// Calls that are under way when their partition changes hands.
#include <future>

#include "cluster.h"
#include "support/raw.h"

namespace leasehold::support {
namespace {

using Moves = ClusterTest;

TEST_F(Moves, APutIfAbsentThatASilentHeadMayHaveSeenStillFindsItsKey) {
  start(3, {"--repair-rate", "4KiB"});
  const std::vector<std::string> keys{key_on({0, 1}), key_on({0, 1})};
  // The first key's partition will take a minute to be whole again.
  for (uint64_t i = 0, stored = 0; stored < 60; ++i) {
    const std::string other = numbered("beside", i);
    if (partition_of(hash_key(other)) != partition_of(hash_key(keys[0]))) continue;
    put(other, "value", {{.keep = true}});
    ++stored;
  }
  put(keys[0], "first", {{.keep = true}});
  put(keys[1], "first");
  const Client client = connect({.timeout = kPatience});
  must(client.put(key_on({0, 1}), as_bytes("so that it is connected")));
  const auto put_if_absent = [&](const std::string& key) {
    return client.put(key, as_bytes("second"), {.if_absent = true});
  };
  std::future<Maybe<Version>> evictable;
  {
    const Frozen head(*nodes_[0]);
    evictable = std::async(put_if_absent, keys[1]);
    EXPECT_EQ(must(put_if_absent(keys[0])), std::nullopt);
  }
  // The old head might have evicted this one and taken the put, so the answer may wait for it.
  EXPECT_EQ(must(evictable.get()), std::nullopt);
  for (const std::string& key : keys) EXPECT_EQ(get(key), "first");
}

TEST_F(Moves, AWaitForAKeyLeavesANodeAsSoonAsItsPartitionHas) {
  start(3);
  const std::string key = key_on({0, 1});
  const Raw watcher(nodes_[0]->address(), wire::Role::kControl);
  watcher.send(Raw::frame(wire::Watch{key, 10s}));
  auto reader = std::async([&] { return connect().get(key, kPatience); });
  ASSERT_TRUE(eventually([&] { return stat(0, "key_waiters") == 2; }));
  must(client_->admin(R"({"op": "drain", "node": ")" + nodes_[0]->address() + R"("})"));
  EXPECT_EQ(watcher.reply().value().header.status, wire::Status::kOk);  // A timeout says kAbsent.
  put(key, "value");
  EXPECT_EQ(must(reader.get()), "value");
}

TEST_F(Moves, KeysThatAreUpAreReadThoughAnotherOutlastsTheirLeases) {
  start(4, {"--lease-ttl", "500ms", "--max-clock-skew", "200ms"});
  const std::vector<std::string> keys{key_on({0, 1}), key_on({2, 3})};
  for (const std::string& key : keys) put(key, "value", {{.keep = true}});
  const Client client = connect({.timeout = 1s});
  must(client.contains(keys[0]));
  for (const size_t node : {2, 3}) nodes_[node]->kill();
  const auto values = client.get_many(std::vector<std::string_view>(keys.begin(), keys.end()));
  EXPECT_EQ(error_text(values[0]), "no error");
  EXPECT_EQ(error_code(values[1]), Errc::kUnavailable);
}

}  // namespace
}  // namespace leasehold::support
