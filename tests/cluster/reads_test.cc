// What a reader sees of its own reads and of others' writes, and what its leases leave behind.
#include <future>
#include <nlohmann/json.hpp>

#include "client/internals.h"
#include "cluster.h"
#include "store/arena.h"
#include "support/raw.h"
#include "wire/socket.h"

namespace leasehold::support {
namespace {

class Reads : public ClusterTest {
 protected:
  bool whole() const {
    const Raw raw(nodes_[0]->address(), wire::Role::kControl);
    const auto stats = nlohmann::json::parse(raw.call(wire::StatsRequest{}).json());
    return stats.at("cluster").at("copies_missing") == 0 &&
           stats.at("cluster").at("partitions_repairing") == 0;
  }

  // Runs `step` on that many threads, each with a client of its own, until `meanwhile` returns.
  void beside(size_t threads, const ClientOptions& options,
              const std::function<void(const Client&, size_t thread, uint64_t turn)>& step,
              const std::function<void()>& meanwhile) const {
    std::vector<std::jthread> all;
    for (size_t thread = 0; thread < threads; ++thread) {
      const Client client = connect(options);
      must(client.contains("any"));  // It has a map now, and can do without its seed.
      all.emplace_back([&, thread, client](const std::stop_token& stop) {
        for (uint64_t turn = 0; !stop.stop_requested(); ++turn) step(client, thread, turn);
      });
    }
    meanwhile();
  }

  // Node 0 is left as the only copy in sync of the key, whose partition takes minutes to repair.
  std::string start_a_slow_repair() {
    start(3, {"--repair-rate", "4KiB"});
    std::string key = key_on({0, 1});
    for (uint64_t i = 0, stored = 0; stored < 200; ++i) {
      const std::string other = numbered("beside", i);
      if (partition_of(hash_key(other)) != partition_of(hash_key(key))) continue;
      put(other, "value", {{.keep = true}});
      ++stored;
    }
    nodes_[1]->stop();
    put(key, "value");
    return key;
  }

  // A new `reads` object, whose head is node 1.
  std::string put_to_be_read_from_1(uint32_t reads) {
    std::string key = key_on({1, 0});
    put(key, "value", {{.reads = reads}});
    return key;
  }

  void expect_no_leak_through_restarts(void (NodeProcess::*end)());
  void expect_only_unread_objects_kept_after_a_loss(HandOver when);
};

size_t hits_of_one_read(const Client& client, Keys keys, uint32_t way) {
  size_t hits = 0;
  if (way % 2 == 0) {
    for (const auto& value : client.get_many(keys)) hits += must(value) ? 1 : 0;
    return hits;
  }
  for (Maybe<Lease>& lease : client.lease_many(keys)) {
    if (std::optional<Lease> held = must(std::move(lease))) {
      must(held->read());
      ++hits;
    }
  }
  return hits;
}

TEST_F(Reads, AClientSeesTheEffectOfItsOwnReadsAtOnce) {
  start(3, {"--memory", "32MiB"});
  for (const Transport transport : {Transport::kShm, Transport::kTcp}) {
    const Client client = connect({.transport = transport});
    for (uint32_t round = 0; round < 360; ++round) {
      const uint32_t reads = 1 + round % 3;
      const std::string value = test_value(round, round % 5 == 0 ? 100 * kKiB : 100);
      std::vector<std::string> names(round % 4 == 0 ? 16 : 1);
      for (size_t i = 0; i < names.size(); ++i) {
        names[i] = numbered("rollout", round * 16 + i);
        must(client.put(names[i], as_bytes(value), {{.keep = round % 7 == 0, .reads = reads}}));
      }
      const std::vector<std::string_view> keys(names.begin(), names.end());
      for (uint32_t read = 0; read < reads; ++read)
        ASSERT_EQ(hits_of_one_read(client, keys, round / 4 + read), keys.size()) << round;
      if (round / 8 % 2 == 0) {
        for (const auto& found : client.contains_many(keys)) ASSERT_FALSE(must(found)) << round;
      }
      ASSERT_EQ(hits_of_one_read(client, keys, round / 16), 0) << round;
    }
  }
  EXPECT_TRUE(eventually([&] { return total("objects") == 0; }));
}

// A copy that leaves in a move is passed over in the same way, but only for a moment.
TEST_F(Reads, AClientSeesItsOwnLastReadThoughTheCopyThatServedItCannotBeAsked) {
  start(3);
  const std::string key = key_on({0, 1});
  put(key, "value", {{.reads = 3}});
  ASSERT_TRUE(must(connect().get(key)));
  std::this_thread::sleep_for(300ms);  // For every copy to hear of that read.
  ASSERT_TRUE(get(key));
  const uint64_t before = stat(0, "grants");
  std::optional<Lease> last = must(client_->lease(key));
  ASSERT_TRUE(last);
  ASSERT_EQ(must(last->read()), "value");
  const Frozen silent(*nodes_[stat(0, "grants") > before ? 0 : 1]);
  last->release();
  EXPECT_FALSE(get(key));
}

TEST_F(Reads, AClientSeesItsOwnLastReadThoughOthersEndedDuringIt) {
  start(3);
  const Client reader = connect({.transport = Transport::kTcp});
  std::vector<std::string> keys;
  std::vector<Lease> last;
  for (uint32_t i = 0; i < 12; ++i) {
    const uint32_t before = i % 2;
    const uint32_t during = 1 + i / 2 % 2;
    const std::string& key = keys.emplace_back(put_to_be_read_from_1(before + during + 1));
    if (before > 0) ASSERT_TRUE(get(key));
    must(last.emplace_back(*must(reader.lease(key))).read());
    for (uint32_t read = 0; read < during; ++read) {
      if (i % 3 == 0) must(last.emplace_back(*must(reader.lease(key))).read());
      if (i % 3 != 0) ASSERT_TRUE(must((i % 3 == 1 ? reader : *client_).get(key)));
    }
  }
  std::this_thread::sleep_for(300ms);  // For every copy to hear of the reads that have ended.
  const Frozen silent(*nodes_[1]);
  reader.release_many(last);
  const std::vector<std::string_view> again(keys.begin(), keys.end());
  for (const auto& value : reader.get_many(again)) EXPECT_FALSE(must(value));
}

TEST_F(Reads, AClientSeesItsOwnReadsThoughAHundredOverlap) {
  start(3);
  const Client reader = connect({.transport = Transport::kTcp});
  const std::string consumed = put_to_be_read_from_1(100);
  const std::string one_left = put_to_be_read_from_1(101);
  std::vector<Lease> leases;
  for (int i = 0; i < 200; ++i)
    must(leases.emplace_back(*must(reader.lease(i % 2 == 0 ? consumed : one_left))).read());
  const Frozen silent(*nodes_[1]);
  reader.release(leases.back().token());
  reader.release_many(leases);
  EXPECT_FALSE(must(reader.get(consumed)));
  EXPECT_TRUE(must(reader.get(one_left)));
}

TEST_F(Reads, ALeaseAfterAFailedChecksumComesFromAnotherCopy) {
  durable_ = true;
  start(3);
  const std::string key = put_to_be_read_from_1(1);
  {
    const Lease damaged = *must(client_->lease(key));
    std::fstream segment(segment_of(damaged.node() == nodes_[1]->address() ? 1 : 0),
                         std::ios::in | std::ios::out | std::ios::binary);
    segment.seekp(static_cast<std::streamoff>(damaged.address()[0].offset)).put('V').flush();
    ASSERT_EQ(error_code(damaged.read()), Errc::kLeaseInvalid);
  }
  EXPECT_EQ(must(must(client_->lease(key))->read()), "value");
}

TEST_F(Reads, WordOfALastReadDoesNotQueueBehindWrites) {
  proxies_.resize(2);
  start(2, {"--threads", "1", "--memory", "128MiB"});
  std::array<std::string, 16> rollouts;
  for (std::string& key : rollouts) put(key = key_on({0, 1}), "value", {{.reads = 1}});
  const std::string value = test_value(1, 512 * kKiB);
  std::deque<std::string> names;
  std::vector<PutItem> items(64);
  for (PutItem& item : items) item = {names.emplace_back(key_on({0, 1})), as_bytes(value)};
  proxies_[1].pause = 20ms;
  auto writer = std::async([&] { return client_->put_many(items); });
  const Raw reader(nodes_[0]->address(), wire::Role::kControl);
  ASSERT_TRUE(eventually([&] { return stat(0, "payload_bytes") >= items.size() * value.size(); }));
  Duration quickest = kPatience;
  for (size_t i = 0; i < rollouts.size(); ++i) {
    const Time sent = boot_time();
    reader.consume(rollouts[i]);
    ASSERT_TRUE(eventually([&] { return stat(1, "consumed") > i; }));
    quickest = std::min(quickest, boot_time() - sent);
  }
  EXPECT_LT(quickest, 250ms);
  proxies_[1].pause = 0s;
}

void Reads::expect_only_unread_objects_kept_after_a_loss(HandOver when) {
  start(3, {"--lease-ttl", "2s"});
  const Client idle = connect({.transport = Transport::kTcp});
  const Client careless = connect({.transport = Transport::kTcp, .release = false});
  std::optional leaving = connect({.transport = Transport::kTcp});
  std::vector<Lease> held;
  const std::vector<std::pair<const Client*, std::function<void(Lease)>>> readers{
      {&idle, [](Lease lease) { lease.release(); }},
      {&idle, [](Lease lease) { lease.abandon(); }},
      {&idle, [&](Lease lease) { held.emplace_back(std::move(lease)).forget_read(); }},
      {&careless, [](Lease lease) { lease.release(); }},
      {&*leaving, [](Lease lease) { lease.release(); }}};
  std::vector<std::string> keys(2 * readers.size());
  for (size_t i = 0; i < keys.size(); ++i) keys[i] = put_to_be_read_from_1(1 + i % 2);
  const std::string given_back = put_to_be_read_from_1(1);
  const std::string half_read = put_to_be_read_from_1(2);
  ASSERT_TRUE(must(idle.lease(given_back)) && must(idle.get(half_read)));
  std::array<std::byte, 5> bytes{};
  const BufferSource buffer = [&](std::span<BufferRequest> all) { all[0].data = bytes.data(); };
  std::vector<std::pair<size_t, Lease>> read;
  for (size_t i = 0; i < keys.size(); ++i) {
    for (size_t turn = 0; turn < 1 + i % 2; ++turn) {
      auto got = readers[i / 2].first->get_leased({{keys[i]}}, buffer, 0s, Leases::kAll, when);
      read.emplace_back(i / 2, *must(std::move(got[0])));
    }
  }
  nodes_[1]->kill();
  for (auto& [reader, lease] : read) readers[reader].second(std::move(lease));
  leaving.reset();

  const auto only_these_stay = [&](uint64_t kept, uint64_t objects) {
    return eventually([&] {
      return stat(0, "objects") == objects && stat(0, "kept_bytes") == kept * store::footprint(5);
    });
  };
  EXPECT_TRUE(only_these_stay(4, 8)) << stat(0, "kept_bytes") << " " << stat(0, "objects");
  // The leases that are still held were lost before they could be read.
  ASSERT_TRUE(get(given_back) && get(half_read) && get(keys[4]) && get(keys[5]) && get(keys[5]));
  EXPECT_TRUE(only_these_stay(0, 4));
}

TEST_F(Reads, AMachineThatIsLostBeforeItHasToldOfItsLeasesLeavesOnlyUnreadObjectsKept) {
  expect_only_unread_objects_kept_after_a_loss(HandOver::kLater);
}

TEST_F(Reads, AMachineThatIsLostWithTheClaimsOfItsLeasesLeavesOnlyUnreadObjectsKept) {
  expect_only_unread_objects_kept_after_a_loss(HandOver::kOnReturn);
}

TEST_F(Reads, AReadThatIsReleasedByItsTokenAndAgainCountsOnce) {
  start(3);
  put("key", "value", {{.reads = 3}});
  std::optional<Lease> first = must(client_->lease("key"));
  ASSERT_EQ(must(first->read()), "value");
  client_->release(first->token());
  ASSERT_TRUE(eventually([&] { return total("leased_bytes") == 0; }));
  ASSERT_TRUE(get("key"));
  first->release();
  EXPECT_TRUE(get("key"));
  EXPECT_FALSE(get("key"));
}

TEST_F(Reads, WritesAndListingsSeeTheEffectOfTheClientsOwnReads) {
  start(3);
  const std::vector<std::function<bool(const std::string&)>> finds{
      [&](const std::string& key) {
        return !must(client_->put(key, as_bytes("new"), {.if_absent = true}));
      },
      [&](const std::string& key) { return must(client_->remove(key)); },
      [&](const std::string& key) { return !must(client_->list(key)).objects.empty(); },
      [&](const std::string& key) { return must(client_->remove_prefix(key)) > 0; }};
  for (uint64_t round = 0; round < 200; ++round) {
    const std::string key = numbered("{rollout", round) + "}/";
    put(key, "value", {{.reads = 1}});
    ASSERT_TRUE(get(key));
    ASSERT_FALSE(finds[round % finds.size()](key)) << round;
  }
}

// Each lease and its release come by another connection, and so are told of by another link.
TEST_F(Reads, ALeaseThatIsReleasedUnreadLeavesItsObjectKeptOnEveryCopy) {
  constexpr uint64_t kObjects = 600;
  constexpr uint64_t kSize = 4 * kKiB;
  start(2, {"--memory", "32MiB", "--threads", "4", "--lease-ttl", "500ms", "--max-clock-skew",
            "200ms"});
  const std::array clients{connect(), connect(), connect()};
  for (uint64_t i = 0; i < kObjects; ++i) {
    const std::string key = numbered("rollout", i);
    const auto reads = static_cast<uint32_t>(1 + i % 3);
    put(key, test_value(i, kSize), {{.reads = reads}});
    std::vector<Lease> leases;
    for (uint32_t read = 0; read < reads; ++read) leases.push_back(*must(clients[read].lease(key)));
    clients[i / 3 % 3].release(leases.back().token());
    leases.pop_back();
    for (const Lease& lease : leases) must(lease.read());
  }
  std::this_thread::sleep_for(1s);  // Until then, any lease that was heard of keeps its object.
  EXPECT_EQ(total("kept_bytes"), 2 * kObjects * kSize);
}

TEST_F(Reads, ALeaseThatIsReleasedUnreadAfterItsCopyHasMovedLeavesItsObjectKept) {
  constexpr uint64_t kObjects = 64;
  constexpr uint64_t kSize = 4 * kKiB;
  start(3, {"--lease-ttl", "4s"});
  std::vector<Lease> leases;
  std::vector<View> renewed;
  for (uint64_t i = 0; i < kObjects; ++i) {
    put(numbered("rollout", i), test_value(i, kSize), {{.reads = 1}});
    renewed.push_back(
        must(leases.emplace_back(*must(client_->lease(numbered("rollout", i)))).view()));
  }
  must(client_->admin(R"({"op": "drain", "node": ")" + nodes_[0]->address() + R"("})"));
  ASSERT_TRUE(eventually([&] { return stat(0, "objects") == 0; }));
  renewed.clear();
  for (Lease& lease : leases) lease.release_unread();
  std::this_thread::sleep_for(5s);
  EXPECT_EQ(total("kept_bytes"), 2 * kObjects * kSize);
}

TEST_F(Reads, ALeaseThatIsGivenBackWhileTheOtherCopyRestartsLeavesItsObjectKept) {
  durable_ = true;
  start(3, {"--lease-ttl", "3s", "--max-clock-skew", "200ms"});
  const std::string key = put_to_be_read_from_1(1);
  std::optional<Lease> held = must(client_->lease(key));
  std::optional view = must(held->view());
  std::this_thread::sleep_for(300ms);  // For the other copy to hear whatever it is told.
  nodes_[0]->stop();
  view.reset();
  held->release_unread();
  nodes_[0]->restart();
  ASSERT_TRUE(eventually([&] { return whole(); }));
  std::this_thread::sleep_for(7s);  // Until then, any lease that was heard of keeps its object.
  EXPECT_GE(total("kept_bytes"), 2 * store::footprint(5));
  EXPECT_EQ(get(key), "value");
}

TEST_F(Reads, ABatchThatOneKeyHoldsUpKeepsItsOtherLeases) {
  start(4, {"--lease-ttl", "1500ms", "--max-clock-skew", "100ms"});
  const std::array names{key_on({0, 1}), key_on({2, 3})};
  for (const std::string& key : names) put(key, "value", {{.reads = 1}});
  const std::vector<std::string_view> keys(names.begin(), names.end());
  std::future<std::vector<Maybe<std::string>>> batch;
  {
    const std::array<Frozen, 2> silent{Frozen(*nodes_[2]), Frozen(*nodes_[3])};
    batch = std::async([&] { return client_->get_many(keys, kPatience); });
    const Raw first(nodes_[0]->address(), wire::Role::kControl);
    const Raw second(nodes_[1]->address(), wire::Role::kControl);
    const auto renewals = [](const Raw& node) -> uint64_t {
      return nlohmann::json::parse(node.call(wire::StatsRequest{}).json()).at("renewals");
    };
    EXPECT_TRUE(eventually([&] { return renewals(first) + renewals(second) >= 5; }));
  }
  EXPECT_EQ(must(batch.get()[0]), "value");
}

TEST_F(Reads, AKeyThatIsOverwrittenWithoutPauseIsReadDuringItsRepair) {
  const std::string key = start_a_slow_repair();
  const auto overwrite = [&](const Client& writer, size_t /*thread*/, uint64_t turn) {
    EXPECT_TRUE(writer.put(key, as_bytes(test_value(turn, 64 * kKiB))).ok());
  };
  beside(8, {}, overwrite, [&] {
    ASSERT_TRUE(eventually([&] { return stat(0, "puts") > 1000; }));
    for (int i = 0; i < 200; ++i) ASSERT_TRUE(get(key) && must(client_->contains(key)));
  });
  EXPECT_FALSE(whole());
}

TEST_F(Reads, AKeyThatIsPutAndRemovedWithoutPauseIsAnsweredDuringItsRepair) {
  const std::string key = start_a_slow_repair();
  for (const size_t putters : {0, 4}) {
    const auto write = [&](const Client& writer, size_t thread, uint64_t /*turn*/) {
      EXPECT_TRUE(thread < putters ? writer.put(key, as_bytes("value")).ok()
                                   : writer.remove(key).ok());
    };
    beside(8, {}, write, [&] {
      for (int i = 0; i < 200; ++i) ASSERT_EQ(error_text(client_->get(key)), "no error");
    });
  }
  EXPECT_FALSE(whole());
}

void Reads::expect_no_leak_through_restarts(void (NodeProcess::*end)()) {
  start(3, {"--memory", "64MiB", "--lease-ttl", "1s", "--max-clock-skew", "200ms", "--max-objects",
            "2000000"});
  constexpr uint64_t kBatch = 256;
  constexpr uint64_t kBatches = 160;
  const auto keys_of = [](uint64_t batch) {
    std::vector<std::string> names(kBatch);
    for (uint64_t i = 0; i < kBatch; ++i) names[i] = numbered(numbered("rollout", batch) + "/", i);
    return names;
  };
  const auto reads_of = [](uint64_t batch) { return static_cast<uint32_t>(1 + batch % 2); };
  // The readers keep well behind, so that they meet values which repair is copying.
  std::atomic<uint64_t> written = 0;
  const auto write = [&](const Client& client) {
    const uint64_t batch = written++;
    const std::vector<std::string> names = keys_of(batch);
    std::vector<PutItem> items;
    items.reserve(names.size());
    for (const std::string& name : names)
      items.push_back({name, as_bytes("value"), {{.reads = reads_of(batch)}}});
    for (const auto& result : client.put_many(items)) EXPECT_EQ(error_text(result), "no error");
  };
  std::atomic<uint64_t> read = 0;
  const auto read_one = [&](const Client& client) {
    const uint64_t batch = read++;
    const std::vector<std::string> names = keys_of(batch);
    const std::vector<std::string_view> keys(names.begin(), names.end());
    for (uint32_t i = 0; i < reads_of(batch); ++i) {
      for (const auto& value : client.get_many(keys))
        EXPECT_TRUE(value.ok() && *value) << batch << " " << i << " " << error_text(value);
    }
  };
  while (written < kBatches) write(*client_);
  const auto relay = [&](const Client& client, size_t /*thread*/, uint64_t /*turn*/) {
    read_one(client);
    write(client);
  };
  const ClientOptions never_releasing{.release = false};
  beside(2, never_releasing, relay, [&] {
    for (const auto& node : nodes_) {
      (*node.*end)();
      node->restart();
      ASSERT_TRUE(eventually([&] { return whole(); }));
    }
  });
  for (const Client last = connect(never_releasing); read < written;) read_one(last);

  EXPECT_TRUE(eventually([&] { return total("kept_bytes") + total("leased_bytes") == 0; }))
      << total("kept_bytes") << " bytes are kept";
}

TEST_F(Reads, LeasesThatAreNeverReleasedLeaveNothingKeptThroughRestarts) {
  durable_ = true;
  expect_no_leak_through_restarts(&NodeProcess::stop);
}

TEST_F(Reads, LeasesThatAreNeverReleasedLeaveNothingKeptThroughRestartsWithoutSegments) {
  expect_no_leak_through_restarts(&NodeProcess::stop);
}

TEST_F(Reads, LeasesThatAreNeverReleasedLeaveNothingKeptThroughCrashes) {
  durable_ = true;
  expect_no_leak_through_restarts(&NodeProcess::kill);
}

}  // namespace
}  // namespace leasehold::support
