// Calls that are under way when their partition changes hands.
#include <future>

#include "cluster.h"
#include "support/raw.h"

namespace leasehold::support {
namespace {

using Moves = ClusterTest;

TEST_F(Moves, APutIfAbsentThatASilentHeadMayHaveSeenStillFindsItsKey) {
  durable_ = true;  // So the head is awaited, and no partition becomes whole.
  start(3);
  const std::vector<Retention> kinds{{}, {.keep = true}, {.reads = 2}, {.keep = true, .ttl = 1h}};
  std::vector<std::string> keys;
  for (const Retention& kind : kinds) put(keys.emplace_back(key_on({0, 1})), "first", {kind});
  std::vector<PutItem> items;
  items.reserve(keys.size());
  for (const std::string& key : keys)
    items.push_back({key, as_bytes("second"), {.if_absent = true}});
  const Client client = connect({.timeout = kPatience});
  must(client.put(key_on({0, 1}), as_bytes("so that it is connected")));
  {
    const Frozen head(*nodes_[0]);
    for (const Maybe<Version>& result : client.put_many(items))
      EXPECT_EQ(must(result), std::nullopt);
  }
  for (const std::string& key : keys) EXPECT_EQ(get(key), "first");
}

// Two thirds of the copies move, and the plan for that must not outlast its editor's lease.
TEST_F(Moves, FourNodesThatMissTheFirstMapGetTheirShares) {
  start(2);
  for (uint64_t i = 0; i < 100; ++i) put(numbered("key", i), test_value(i, 100), {{.keep = true}});
  add_nodes(4);
  for (uint64_t i = 0; i < 100; ++i) EXPECT_TRUE(get(numbered("key", i)) == test_value(i, 100));
}

TEST_F(Moves, AWaitForAKeyLeavesANodeAsSoonAsItsPartitionHas) {
  start(3);
  const std::string key = key_on({0, 1});
  const Raw watcher(nodes_[0]->address(), wire::Role::kControl);
  watcher.send(Raw::frame(wire::Watch{key, 10s}));
  auto reader = std::async([&] { return connect().get(key, kPatience); });
  ASSERT_TRUE(eventually([&] { return stat(0, "key_waiters") == 2; }));
  must(client_->admin(R"({"op": "drain", "node": ")" + nodes_[0]->address() + R"("})"));
  // A watch lasts 10 s at most, and then says kAbsent. If it has outlived its partition's stay, the
  // next is refused.
  wire::Status status = watcher.reply().value().header.status;
  for (int again = 0; again < 2 && status == wire::Status::kAbsent; ++again)
    status = watcher.call(wire::Watch{key, 10s}).header.status;
  EXPECT_EQ(status, wire::Status::kOk);
  put(key, "value");
  EXPECT_EQ(must(reader.get()), "value");
}

TEST_F(Moves, KeysThatAreUpAreReadThoughAnotherOutlastsTheirLeases) {
  start(4, {"--lease-ttl", "500ms", "--max-clock-skew", "200ms"});
  const std::vector<std::string> keys{key_on({0, 1}), key_on({2, 3})};
  for (const std::string& key : keys) put(key, "value", {{.keep = true}});
  const Client client = connect({.timeout = 1s});
  ASSERT_TRUE(eventually([&] { return client.contains(keys[0]).ok(); }));
  for (const size_t node : {2, 3}) nodes_[node]->kill();
  const auto values = client.get_many(std::vector<std::string_view>(keys.begin(), keys.end()));
  EXPECT_EQ(error_text(values[0]), "no error");
  EXPECT_EQ(error_code(values[1]), Errc::kUnavailable);
}

}  // namespace
}  // namespace leasehold::support
