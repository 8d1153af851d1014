// P1 to P4, and the life of a lease. Unless a test sets it, the TTL is ten minutes, so whatever
// becomes free does so by release.
#include <future>
#include <random>
#include <set>
#include <thread>

#include "support/fixture.h"
#include "support/raw.h"

namespace leasehold::support {
namespace {

using Leases = NodeTest;
ON_BOTH_TRANSPORTS(Leases);

TEST_P(Leases, P1_AHolderReadsItsBytesThroughOverwriteRemovalAndEviction) {
  start();
  for (const size_t size : {0, 1, 300, 65'536, 65'537, 1'000'000}) {
    const std::string value = test_value(size, size);
    const Version version = put("key", value);
    const Lease held = lease("key");
    EXPECT_EQ(held.version(), version);
    flood();
    EXPECT_TRUE(contains("key"));
    EXPECT_GT(put("key", "newer"), version);
    EXPECT_EQ(get("key"), "newer");
    EXPECT_TRUE(must(client_->remove("key")));
    flood();
    EXPECT_TRUE(must(held.read()) == value) << size;
  }
}

// A value names the seed and size that it was made from.
std::string labelled(uint32_t seed) {
  return wire::encode(seed) + test_value(seed, seed % 200'000);
}

bool intact(const std::string& value) {
  uint32_t seed = 0;
  return wire::decode(value.substr(0, sizeof seed), seed) && value == labelled(seed);
}

TEST_P(Leases, P1_NoReadFailsOrMixesVersionsWhileAFullNodeChurns) {
  start();
  std::atomic<int> reads{0};
  const auto work = [&](uint32_t seed) {
    const Client client = connect();
    std::mt19937 random(seed);
    for (int i = 0; i < (kSanitized ? 200 : 600); ++i) {
      const std::string key = numbered("key", random() % 100);
      const std::optional<Lease> held = must(client.lease(key));
      must(client.put(key, as_bytes(labelled(random())), {.wait = kPatience}));
      if (random() % 8 == 0) must(client.remove(key));
      if (!held) continue;
      ASSERT_TRUE(intact(must(held->read())));
      ++reads;
    }
  };
  std::vector<std::future<void>> workers;
  for (uint32_t seed = 0; seed < 4; ++seed) workers.push_back(std::async(work, seed));
  for (std::future<void>& worker : workers) worker.get();
  EXPECT_GT(reads, 100);
  EXPECT_GT(stat("evictions"), 100U);
}

TEST_P(Leases, P2_TheLastOfAThousandReleasesMakesRoomThoughItsClientGoesIdle) {
  start();
  put("hot", test_value(1, kMost));
  const Client readers = connect();
  const std::vector<std::string_view> keys(1000, "hot");
  std::vector<Maybe<Lease>> holders = readers.lease_many(keys);
  holders.resize(1);
  ASSERT_TRUE(stat_becomes("releases", 999));
  EXPECT_FALSE(fits(kMost));
  EXPECT_EQ(stat("sealed_pool_overflows"), 0U);
  holders.clear();
  ASSERT_TRUE(stat_becomes("releases", 1000));
  EXPECT_TRUE(fits(kMost));
}

// The skew bound is long so that its last quarter, which is the test's margin, is too.
TEST_P(Leases, P3_ALeakedLeaseEndsOnItsOwnTimeHoweverBusyTheObjectStays) {
  constexpr Duration kTtl = 1s;
  constexpr Duration kSkew = 2s;
  start({"--lease-ttl", "1s", "--max-clock-skew", "2s"});
  put("busy", test_value(1, kMost));
  const Time asked = boot_time();
  lease("busy").abandon();
  const Time granted = boot_time();
  for (Lease reader = lease("busy"); boot_time() < asked + kTtl + kSkew / 2;) {
    reader = lease("busy");
  }
  ASSERT_TRUE(fits(kMost, kPatience));
  EXPECT_LE(boot_time() - granted, kTtl + kSkew);
  EXPECT_EQ(stat("expired_leases"), 1U);
}

TEST_P(Leases, P3_AClientThatNeverReleasesHoldsMemoryForItsTtlAndNoLess) {
  start({"--lease-ttl", "500ms", "--max-clock-skew", "100ms"});
  put("key", test_value(1, kMost));
  const Time asked = boot_time();
  EXPECT_TRUE(must(connect({.release = false}).get("key")) == test_value(1, kMost));
  ASSERT_TRUE(fits(kMost, kPatience));
  EXPECT_GE(boot_time() - asked, 550ms);
  EXPECT_EQ(stat("releases"), 0U);
}

TEST_P(Leases, P4_AFullNodeRefusesAndEvictsNothingForIt) {
  start();
  put("leased", test_value(1, kMost));
  put("plain", "small");
  const Lease held = lease("leased");
  EXPECT_FALSE(fits(kMost));
  EXPECT_EQ(error_code(client_->put("plain", as_bytes(test_value(2, kMost)))), Errc::kFull);
  EXPECT_EQ(get("plain"), "small");
  EXPECT_EQ(stat("evictions"), 0U);
}

TEST_P(Leases, P4_EveryMissIsACountedEviction) {
  start();
  for (uint64_t i = 0; i < 500; ++i) put(numbered("key", i), test_value(i, 50 * i));
  uint64_t misses = 0;
  for (uint64_t i = 0; i < 500; ++i) {
    const std::optional<std::string> value = get(numbered("key", i));
    misses += value ? 0 : 1;
    ASSERT_TRUE(!value || value == test_value(i, 50 * i));
  }
  EXPECT_GT(misses, 0U);
  EXPECT_EQ(misses, stat("evictions"));
  EXPECT_GE(stat("payload_bytes"), kMemory * 97 / 100);
}

TEST_P(Leases, AReleaseCountsOnceFromAnyClientAndADamagedOneNever) {
  start();
  put("key", test_value(1, kMost));
  const Lease first = lease("key");
  const Lease second = lease("key");
  const Client other = connect();
  for (const Client& sender : {other, other, *client_}) sender.release(first.token());
  for (size_t at = 0; at < second.token().size(); ++at) {
    std::string damaged = second.token();
    damaged[at] ^= 1;
    other.release(damaged);
  }
  other.release("");
  other.release(second.token() + "x");
  must(other.contains("key"));
  ASSERT_TRUE(stat_becomes("duplicate_releases", 2));
  EXPECT_EQ(stat("releases"), 1U);
  EXPECT_FALSE(fits(kMost));
  other.release(second.token());
  EXPECT_TRUE(fits(kMost, kPatience));
}

TEST_P(Leases, AnOldTokenDoesNotReleaseALaterHolder) {
  start();
  put("key", test_value(1, kMost));
  const std::string old = lease("key").token();
  ASSERT_TRUE(stat_becomes("releases", 1));
  {
    const Lease same_object = lease("key");
    client_->release(old);
    ASSERT_TRUE(stat_becomes("stale_releases", 1));
  }
  put("key", test_value(2, kMost), {.wait = kPatience});
  const Lease same_slot = lease("key");
  client_->release(old);
  ASSERT_TRUE(stat_becomes("stale_releases", 2));
  EXPECT_FALSE(fits(kMost));
}

TEST_P(Leases, AReaderWhoseLeaseWasReleasedByAnotherNeverGetsTheNewBytes) {
  start();
  put("key", test_value(1, kMost));
  const Lease held = lease("key");
  connect().release(held.token());
  ASSERT_TRUE(fits(kMost, kPatience));
  EXPECT_EQ(error_code(held.read()), Errc::kLeaseInvalid);
}

// The bytes are untouched and match their checksums, so only the stamp can tell.
TEST_P(Leases, AReadOfFreedMemoryFailsEvenBeforeItIsReused) {
  start();
  put("key", test_value(1, kMiB));
  const Lease held = lease("key");
  connect().release(held.token());
  must(client_->remove("key"));
  ASSERT_TRUE(stat_becomes("payload_bytes", 0));
  EXPECT_EQ(error_code(held.read()), Errc::kLeaseInvalid);
}

TEST_P(Leases, AClosedConnectionReleasesNothing) {
  start();
  put("key", test_value(1, kMost));
  const uint64_t connections = stat("connections");
  Raw(node_->address(), wire::Role::kControl).lookup("key");
  ASSERT_TRUE(eventually([&] { return stat("connections") <= connections; }));
  EXPECT_FALSE(fits(kMost));
}

TEST_P(Leases, AnExpiredOrReleasedLeaseNeitherReadsNorRenews) {
  start({"--lease-ttl", "200ms", "--max-clock-skew", "10ms"});
  put("key", "value");
  Lease released = lease("key");
  released.release();
  released.release();
  Lease expired = lease("key");
  ASSERT_TRUE(stat_becomes("expired_leases", 1));
  for (Lease* ended : {&released, &expired}) {
    EXPECT_EQ(ended->remaining(), 0s);
    EXPECT_EQ(error_code(ended->read()), Errc::kLeaseInvalid);
    EXPECT_EQ(error_code(ended->renew()), Errc::kLeaseInvalid);
  }
  EXPECT_EQ(stat("grants"), 2U);
}

TEST_P(Leases, RenewalKeepsAHiddenVersionAndReleasesTheOldToken) {
  start({"--lease-ttl", "1s", "--max-clock-skew", "100ms"});
  put("key", "old");
  Lease held = lease("key");
  put("key", "new");
  std::set<std::string> tokens{held.token()};
  for (int renewals = 1; renewals <= 6; ++renewals) {
    ASSERT_TRUE(eventually([&] { return held.remaining() < 800ms; }));
    must(held.renew());
    EXPECT_TRUE(tokens.insert(held.token()).second);
  }
  EXPECT_EQ(must(held.read()), "old");
  held.release();
  EXPECT_TRUE(stat_becomes("payload_bytes", 3));
  EXPECT_EQ(stat("expired_leases"), 0U);
}

TEST_P(Leases, AViewFailsItsCheckOnceItsNodeHasDied) {
  start();
  put("key", "value");
  const View view = must(lease("key").view());
  must(view.check());
  node_->kill();
  EXPECT_EQ(error_code(view.check()), Errc::kLeaseInvalid);
}

TEST_P(Leases, AViewIsRenewedThoughItsClientsThreadDidNotStartAtFirst) {
  if (kSanitized) GTEST_SKIP() << "a sanitizer sizes stacks itself";
  start({"--lease-ttl", "1500ms", "--max-clock-skew", "100ms"});
  put("key", "value");
  const auto set_stack_size = [](size_t size) {
    pthread_attr_t attributes;
    pthread_attr_init(&attributes);
    pthread_attr_setstacksize(&attributes, size);
    pthread_setattr_default_np(&attributes);
  };
  EXPECT_TRUE(in_child_process([&] {
    set_stack_size(size_t{1} << 60);
    const Lease held = lease("key");
    const bool refused = error_code(held.view()) == Errc::kUnavailable;
    set_stack_size(8 * kMiB);
    const View view = must(lease("key").view());
    return refused && eventually([&] { return stat("renewals") >= 5; }) && view.check().ok();
  }));
}

TEST_P(Leases, AViewHoldsItsBytesPastReleaseItsTtlAndItsClient) {
  start({"--lease-ttl", "600ms", "--max-clock-skew", "100ms"});
  const std::string value = test_value(1, kMost);
  put("key", value);
  std::optional<View> view = must(must(connect().lease("key"))->view());
  EXPECT_EQ(view->zero_copy(), transport() == Transport::kShm);
  must(client_->remove("key"));
  if (view->zero_copy()) {
    EXPECT_FALSE(fits(kMost, 1s));
  }
  EXPECT_TRUE(as_text(view->bytes()) == value);
  must(view->check());
  view.reset();
  EXPECT_TRUE(fits(kMost, kPatience));
  EXPECT_EQ(stat("expired_leases"), 0U);
}

}  // namespace
}  // namespace leasehold::support
