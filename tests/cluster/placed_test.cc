// Puts whose keys the system chooses.
#include <map>
#include <set>

#include "client/internals.h"
#include "cluster.h"

namespace leasehold::support {
namespace {

using KeySet = std::set<std::string>;

constexpr PlaceOptions kKeep{{.keep = true}};

class Placed : public ClusterTest {
 protected:
  // The reply to the first put of that text is lost. `change` sees every such put.
  void lose_the_reply_to(
      std::string_view value, size_t nodes, void (*change)(char&) = [](char&) {}) {
    const auto seen = std::make_shared<std::atomic<bool>>(false);
    while (proxies_.size() < nodes) {
      Proxy& proxy = proxies_.emplace_back();
      proxy.meddle = [=, &proxy](std::span<char> piece, bool is_request) {
        const size_t at = std::string_view(piece.data(), piece.size()).find(value);
        if (!is_request || at == std::string_view::npos) return;
        change(piece[at]);
        if (!seen->exchange(true)) proxy.lose_reply = true;
      };
    }
  }

  void start_on_two_hosts() { start({Host::kNear, Host::kNear, Host::kFar, Host::kFar}); }

  // Each must be stored.
  void put_many(size_t count, std::string_view value, const PlaceOptions& options = kKeep) {
    const std::vector<PutValue> values(count, {as_bytes(value)});
    for (const Result<std::string>& key : client_->put_many_under("job/", values, options))
      EXPECT_TRUE(given_.insert(must(key)).second);
  }

  // Gives how many were stored before the first was refused.
  size_t fill(std::string_view value) {
    for (size_t count = 0;; ++count) {
      const Result<std::string> key = client_->put_under("job/", as_bytes(value), kKeep);
      if (error_code(key) == Errc::kFull) return count;
      given_.insert(must(key));
    }
  }

  KeySet listed() const {
    KeySet keys;
    for (std::optional<uint64_t> cursor = 0; cursor;) {
      const ListPage page = must(connect().list("job/", *cursor));
      for (const ObjectInfo& object : page.objects) keys.insert(object.key);
      cursor = page.next;
    }
    return keys;
  }

  std::multiset<std::string> hosts_of_heads() const {
    const auto routes = client::Internals::core(*client_)->router.current();
    std::multiset<std::string> hosts;
    for (const std::string& key : given_)
      hosts.insert(routes->map.members[routes->way(Key(key).partition()).head].host);
    return hosts;
  }

  KeySet given_;
};

TEST_F(Placed, ValuesAreHeadedOnTheCallersHostOrOnTheOneThatItNames) {
  start_on_two_hosts();
  for (const auto& [near, far] : {std::pair{"", 0}, {"far", 100}, {"no-such-host", 0}}) {
    client_ = connect();
    given_.clear();
    put_many(100, "value", {.near = near});
    EXPECT_EQ(hosts_of_heads().count("far"), far) << near;
    for (const std::string& key : given_) EXPECT_EQ(get(key), "value");
  }
}

TEST_F(Placed, ABatchIsSpreadOverTheShardsOfOnePair) {
  start(4);
  put_many(60, "value");
  std::multiset<uint64_t> objects;
  for (size_t node = 0; node < 4; ++node) objects.insert(stat(node, "objects"));
  EXPECT_EQ(objects, (std::multiset<uint64_t>{0, 0, 60, 60}));
  std::set<uint32_t> shards;
  for (const std::string& key : given_) shards.insert(Key(key).partition() % segment::kShards);
  EXPECT_GT(shards.size(), 1);
  EXPECT_EQ(must(client_->remove_prefix("job/")), 60);
}

TEST_F(Placed, APutIsRefusedOnlyOnceNoPairHasRoomAndThenCountsOnce) {
  start(6);
  const std::string value = test_value(1, kMemory / 8);
  EXPECT_GE(fill(value), 3 * 7);
  EXPECT_EQ(total("puts_refused"), 1);
  // Wherever the only room is, the next put finds it.
  for (const std::string& key : KeySet(given_)) {
    ASSERT_TRUE(must(client_->remove(key)));
    given_.erase(key);
    put_many(1, value);
  }
  EXPECT_EQ(listed(), given_);
}

TEST_F(Placed, ABatchThatIsLargerThanAPairFillsThemAllAndTheRestIsRefused) {
  start(6);
  const std::string value = test_value(1, kMemory / 64);
  const std::vector<PutValue> values(300, {as_bytes(value)});
  for (const Result<std::string>& key : client_->put_many_under("job/", values, kKeep)) {
    if (error_code(key) != Errc::kFull) given_.insert(must(key));
  }
  EXPECT_GE(given_.size(), 3 * 60);
  EXPECT_EQ(fill(value), 0);
  EXPECT_EQ(listed(), given_);
}

TEST_F(Placed, APutThatWaitsGetsTheRoomThatAnyPairFrees) {
  start(6);
  const std::string value = test_value(1, kMemory / 2 + 1);
  ASSERT_EQ(fill(value), 3);
  for (const std::string& key : KeySet(given_)) {
    const std::jthread remover([&] {
      EXPECT_TRUE(eventually([&] { return total("room_waiters") > 0; }));
      must(connect().remove(key));
    });
    put_many(1, value, {{.keep = true}, kPatience});
  }
}

TEST_F(Placed, EachValueOfABatchMayHaveItsOwnRetention) {
  start(2);
  const std::vector<PutValue> values{{},
                                     {.retention = Retention{.reads = 3}},
                                     {.retention = Retention{.ttl = -1s}},
                                     {.retention = Retention{}}};
  const auto keys = client_->put_many_under("job/", values, kKeep);
  std::map<std::string, std::pair<bool, uint32_t>> stored;
  for (std::optional<uint64_t> cursor = 0; cursor;) {
    const ListPage page = must(client_->list("job/", *cursor));
    for (const ObjectInfo& it : page.objects) stored[it.key] = {it.keep, it.reads_left};
    cursor = page.next;
  }
  EXPECT_EQ(error_code(keys[2]), Errc::kInvalidArgument);
  EXPECT_EQ(stored, (decltype(stored){{must(keys[0]), {true, 0}},
                                      {must(keys[1]), {false, 3}},
                                      {must(keys[3]), {false, 0}}}));
}

TEST_F(Placed, AShardWithNoSlotsLeftRefusesNoPut) {
  start(2, {"--max-objects", "1"});
  for (int i = 0; client_->put(numbered("{group}", i), {}, {{.keep = true}}).ok(); ++i) {
  }
  for (int i = 0; i < 300; ++i) put_many(1, "");
}

TEST_F(Placed, PutsGoRoundASilentNodeAndLeaveNothingOnIt) {
  start(4);
  client_ = connect({.timeout = 2s});
  for (int i = 0; i < 100; ++i) put_many(4, "before");
  {
    const Swamped swamped(*nodes_[0]);
    for (int i = 0; i < 100; ++i) put_many(4, "meanwhile");
  }
  EXPECT_TRUE(eventually([&] { return total("objects") == 2 * given_.size(); }));
  EXPECT_EQ(listed(), given_);
}

TEST_F(Placed, PutsGoOnWhenANodeIsKilled) {
  start(4);
  for (int i = 0; i < 100; ++i) put_many(4, "value");
  nodes_[1]->kill();
  for (int i = 0; i < 100; ++i) put_many(4, "value");
  client_ = connect();
  EXPECT_EQ(listed(), given_);
  for (const std::string& key : given_) EXPECT_EQ(get(key), "value");
}

TEST_F(Placed, AValueWhoseReplyIsLostIsGoneOnceItsClientHasClosed) {
  lose_the_reply_to("the value", 4);
  start(4);
  client_ = connect({.transport = Transport::kTcp});
  put_many(1, "the value");
  client_ = connect();
  EXPECT_GE(total("puts"), 2);
  EXPECT_EQ(listed(), given_);
}

TEST_F(Placed, ANamedPutWhoseRetryIsRefusedStaysInDoubt) {
  lose_the_reply_to("the value", 1, [](char& first) { first = 'T'; });
  start(1, {"--copies", "1"});
  client_ = connect({.transport = Transport::kTcp});
  EXPECT_EQ(error_code(client_->put("key", as_bytes("the value"))), Errc::kUnavailable);
  EXPECT_EQ(error_code(client_->put("other", as_bytes("the value"))), Errc::kInvalidArgument);
}

TEST_F(Placed, AnInterruptedPutIsRemovedThoughItLandsLater) {
  start(2, {"--suspect-after", "1m"});
  std::atomic<bool> stop = false;
  client_ = connect({.interrupted = [&] { return stop.load(); }});
  for (int i = 0; i < 20; ++i) put_many(1, "value");
  {
    const Swamped head(*nodes_[0]);
    const Swamped tail(*nodes_[1]);
    stop = true;
    EXPECT_EQ(error_code(client_->put_under("job/", as_bytes("late"), kKeep)), Errc::kInterrupted);
    stop = false;
  }
  client_ = connect();
  EXPECT_EQ(listed(), given_);
}

TEST_F(Placed, NoNameIsGivenTwiceAcrossThreadsAndAFork) {
  start(2);
  put_many(1, "");
  const auto put_some = [&] {
    const std::vector<PutValue> values(100);
    return std::ranges::all_of(client_->put_many_under("job/", values), &Result<std::string>::ok);
  };
  // ThreadSanitizer lets no child of a process with threads start one.
  const size_t children = kSanitized ? 0 : 2;
  for (size_t i = 0; i < children; ++i) EXPECT_TRUE(in_child_process(put_some));
  {
    std::array<std::jthread, 4> threads;
    for (std::jthread& thread : threads) thread = std::jthread([&] { EXPECT_TRUE(put_some()); });
  }
  // The tags alone might tell them apart.
  KeySet names;
  for (const std::string& key : listed()) names.insert(key.substr(0, key.find('{')));
  EXPECT_EQ(names.size(), 401 + 100 * children);
}

TEST_F(Placed, BadArgumentsStoreNothingAndAValueThatIsTooLargeFailsAlone) {
  start(4);
  for (const std::string& prefix : {std::string("job/{a}/"), std::string(1000, 'p')})
    EXPECT_EQ(error_code(client_->put_under(prefix, {})), Errc::kInvalidArgument);
  EXPECT_EQ(error_code(client_->put_under("job/", {}, {.wait = -1s})), Errc::kInvalidArgument);
  EXPECT_EQ(total("objects"), 0);

  const std::string large(2 * kMemory, 'x');
  const std::vector<PutValue> values{{as_bytes("a")}, {as_bytes(large)}, {as_bytes("b")}};
  const std::vector<Result<std::string>> keys = client_->put_many_under("job/", values);
  EXPECT_EQ(get(must(keys[0])), "a");
  EXPECT_EQ(error_code(keys[1]), Errc::kInvalidArgument);
  EXPECT_EQ(get(must(keys[2])), "b");
}

}  // namespace
}  // namespace leasehold::support
