// One test for each kind of fault that similar stores have shipped. Those that need a proxy or a
// namespace are beside their fixtures: --gtest_filter='FieldFailure*' runs them all.
#include <fcntl.h>

#include <future>
#include <list>

#include "support/fixture.h"
#include "support/raw.h"

namespace leasehold::support {
namespace {

using FieldFailure = NodeTest;
ON_BOTH_TRANSPORTS(FieldFailure);

TEST_P(FieldFailure, WaitingOutTheTtl) {
  start();
  for (uint64_t i = 0; i < 8; ++i) put(numbered("unread", i), test_value(i, 100'000));
  for (uint64_t i = 0; i < 100; ++i) {  // Any longer, and the unread would count as abandoned.
    put(numbered("consumed", i), test_value(i, 100'000));
    ASSERT_TRUE(get(numbered("consumed", i)));
  }
  for (uint64_t i = 0; i < 8; ++i) EXPECT_TRUE(contains(numbered("unread", i)));
}

TEST_P(FieldFailure, DeleteUnderLease) {
  start();
  put("key", "value");
  Lease held = lease("key");
  EXPECT_TRUE(must(client_->remove("key")));
  EXPECT_EQ(get("key"), std::nullopt);
  EXPECT_EQ(stat("payload_bytes"), 5U);
  held.release();
  EXPECT_TRUE(stat_becomes("payload_bytes", 0));
}

TEST_P(FieldFailure, ProbesThatLease) {
  start({}, {.release = false});
  put("key", test_value(1, kMost));
  EXPECT_TRUE(contains("key"));
  EXPECT_TRUE(must(client_->contains_many(std::vector<std::string_view>{"key"}).at(0)));
  EXPECT_FALSE(must(client_->put("key", {}, {.if_absent = true})));
  must(client_->list(""));
  EXPECT_TRUE(fits(kMost));
}

// One byte is changed in the segment, and no way of reading may return the value.
TEST_P(FieldFailure, ASecondReadPath) {
  start_durable({}, {.timeout = 200ms});
  for (const size_t size : {100, 200'000}) {
    const Client patient = connect();
    must(patient.put("key", as_bytes(test_value(1, size)), {{.reads = 1}}));
    const Lease held = must(patient.lease("key")).value();
    const Fd file(open(scratch_.path("segment").c_str(), O_WRONLY));
    ASSERT_EQ(pwrite(file.get(), "!", 1, held.address()[0].offset + 50), 1);
    std::vector<std::byte> whole(size);
    const MutableBytes part = std::span(whole).first(10);
    const std::vector<std::string_view> keys{"key"};
    const auto lend = [&](std::span<BufferRequest> requests) { requests[0].data = whole.data(); };
    EXPECT_FALSE(held.read().ok());
    EXPECT_FALSE(held.read_into(part).ok());
    EXPECT_FALSE(held.view().ok());
    EXPECT_FALSE(patient.read_many(std::vector<ReadItem>{{&held, whole}}).at(0).ok());
    EXPECT_FALSE(client_->get("key").ok());
    EXPECT_FALSE(client_->get_into("key", part).ok());
    EXPECT_FALSE(client_->get_many(keys).at(0).ok());
    EXPECT_FALSE(client_->get_many_into(keys, std::vector<MutableBytes>{whole}).at(0).ok());
    EXPECT_FALSE(client_->get_many_with(keys, lend).at(0).ok());
    EXPECT_TRUE(must(patient.contains("key"))) << "a failed read was counted";
  }
}

TEST_P(FieldFailure, ScanningEvictor) {
  start();
  for (uint64_t i = 0; i < 2000; ++i) {
    put(numbered("leased", i), test_value(i, 1024));
    lease(numbered("leased", i)).abandon();
  }
  flood();
  EXPECT_GT(stat("evictions"), 50U);
  EXPECT_LE(stat("eviction_candidates"), 2 * stat("evictions"));
}

TEST_P(FieldFailure, StuckSizeClasses) {
  start();
  for (const uint64_t size : {kKiB, kMiB, 4 * kKiB + 16, kMemory, 100 * kKiB}) {
    for (uint64_t i = 0; i < kMemory / size; ++i) {
      put(numbered("key", i), test_value(i, size), {{.keep = true}});
    }
    EXPECT_EQ(must(client_->remove_prefix("key")), kMemory / size);
  }
}

TEST_P(FieldFailure, AbandonedPut) {
  start();
  put("key", "old");
  {
    const Raw writer(node_->address(), wire::Role::kControl);
    writer.send(Raw::frame(wire::Put{.key = "key", .size = kMost}) + "the start");
    ASSERT_TRUE(stat_becomes("writing_bytes", kMost));
    EXPECT_EQ(get("key"), "old");
    EXPECT_TRUE(must(client_->remove("key")));
    put("key", "new");
  }
  EXPECT_TRUE(stat_becomes("writing_bytes", 0));
  EXPECT_EQ(get("key"), "new");
}

TEST_P(FieldFailure, LateCommit) {
  start({"--stall-timeout", "500ms"});
  const std::string first =
      Raw::frame(wire::Put{.key = "key", .size = kMost}) + Raw::payload(test_value(1, kMost));
  const Raw stalled(node_->address(), wire::Role::kControl);
  stalled.send(first.substr(0, 1000));
  ASSERT_TRUE(eventually([&] { return stat("writing_bytes") > 0; }));
  put("key", test_value(2, kMost), {.wait = kPatience});
  stalled.send(first.substr(1000));
  const std::optional<Reply> reply = stalled.reply();
  EXPECT_TRUE(!reply || reply->header.status != wire::Status::kOk);
  EXPECT_TRUE(get("key") == test_value(2, kMost));
}

// How long others wait is a benchmark's business. Here they must never fail.
TEST_P(FieldFailure, MassExpiry) {
  start({"--lease-ttl", "1s", "--max-clock-skew", "100ms"});
  constexpr uint64_t kClients = 200;
  constexpr uint64_t kKeys = 100;
  std::string lookups;
  for (uint64_t i = 0; i < kKeys; ++i) {
    put(numbered("key", i), test_value(i, kMost / kKeys));
    lookups += Raw::frame(wire::Lookup{.key = numbered("key", i)});
  }
  put("bystander", "value");
  std::list<Raw> doomed;
  for (uint64_t i = 0; i < kClients; ++i)
    doomed.emplace_back(node_->address(), wire::Role::kControl);
  for (const Raw& client : doomed) client.send(lookups);
  ASSERT_TRUE(stat_becomes("grants", kClients * kKeys));
  doomed.clear();
  EXPECT_TRUE(eventually([&] {
    EXPECT_EQ(get("bystander"), "value");
    return stat("expired_leases") == kClients * kKeys;
  }));
  EXPECT_EQ(stat("sealed_windows"), 0U);
  EXPECT_TRUE(fits(kMost));
}

TEST_P(FieldFailure, ReissuedMemory) {
  start_durable();
  const std::string hidden = test_value(1, kMiB);
  put("hidden", hidden);
  put("kept", test_value(2, kMiB), {{.keep = true}});
  const View view = must(lease("hidden").view());
  must(client_->remove("hidden"));
  for (int restarts = 0; restarts < 2; ++restarts) {
    node_->restart();
    flood();
  }
  EXPECT_FALSE(contains("hidden"));
  EXPECT_TRUE(as_text(view.bytes()) == hidden);
  EXPECT_TRUE(get("kept") == test_value(2, kMiB));
}

TEST_P(FieldFailure, Fork) {
#ifdef __SANITIZE_THREAD__
  GTEST_SKIP() << "ThreadSanitizer allows no new thread after a fork";
#endif
  start();
  put("held", test_value(0, kMost));
  Lease held = lease("held");
  const auto relay = [&](uint64_t seed) {
    const std::string key = numbered("key", seed);
    for (uint64_t i = 0; i < 50; ++i) {
      put(key, test_value(seed + i, 2000 * i));
      if (get(key) != test_value(seed + i, 2000 * i)) return false;
    }
    return true;
  };
  // AddressSanitizer's own locks do not survive a fork beside a busy thread.
  std::atomic<bool> done{false};
  auto parent = std::async(kSanitized ? std::launch::deferred : std::launch::async, [&] {
    while (!done) EXPECT_TRUE(relay(0));
  });
  EXPECT_TRUE(relay(6));
  for (uint64_t child = 1; child <= 5; ++child) {
    EXPECT_TRUE(in_child_process([&] {
      const bool inherited = held.read().ok();
      held.release();
      return !inherited && relay(child);
    }));
  }
  done = true;
  parent.get();
  EXPECT_FALSE(fits(kMost));
  EXPECT_TRUE(must(held.read()) == test_value(0, kMost));
}

// Readers on the node's host cost it a grant each and none of the bytes. Remote ones are served by
// the fetch threads, with the same one copy of the object.
TEST_P(FieldFailure, OneHotHolder) {
  start();
  const std::string value = test_value(1, 256 * kKiB);
  put("hot", value);
  const auto holders = client_->lease_many(std::vector<std::string_view>(10'000, "hot"));
  for (size_t i = 0; i < holders.size(); i += 100)
    ASSERT_TRUE(must((*holders[i])->read()) == value);
  EXPECT_EQ(stat("grants"), 10'000U);
  EXPECT_EQ(stat("leased_bytes"), value.size());
  EXPECT_EQ(stat("fetched_bytes") / value.size(), transport() == Transport::kShm ? 0U : 100U);
}

}  // namespace
}  // namespace leasehold::support
