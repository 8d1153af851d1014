// What keep, ttl and reads promise, and how puts and gets wait.
#include <future>

#include "support/fixture.h"

namespace leasehold::support {
namespace {

using Retain = NodeTest;
ON_BOTH_TRANSPORTS(Retain);

TEST_P(Retain, AKeptObjectStaysUntilItIsRemoved) {
  start();
  put("kept", test_value(1, kMost), {{.keep = true}});
  flood();
  EXPECT_TRUE(get("kept") == test_value(1, kMost));
  EXPECT_FALSE(fits(kMost));
  EXPECT_TRUE(must(client_->remove("kept")));
  EXPECT_TRUE(fits(kMost, kPatience));
}

TEST_P(Retain, ATtlEndsAKeptObjectButNotItsLease) {
  start();
  const Time sent = boot_time();
  put("kept", test_value(1, kMost), {{.keep = true, .ttl = 700ms}});
  Lease held = lease("kept");
  ASSERT_TRUE(eventually([&] { return !contains("kept"); }));
  EXPECT_GE(boot_time() - sent, 700ms);
  EXPECT_FALSE(fits(kMost));
  EXPECT_TRUE(must(held.read()) == test_value(1, kMost));
  held.release();
  EXPECT_TRUE(stat_becomes("payload_bytes", 0));
}

TEST_P(Retain, ATtlFreesAnObjectThatNobodyTouches) {
  start();
  put("plain", "a", {{.ttl = 100ms}});
  put("counted", "b", {{.reads = 1, .ttl = 100ms}});
  put("renewed", "c", {{.keep = true, .ttl = 100ms}});
  put("renewed", "for good");
  EXPECT_TRUE(stat_becomes("payload_bytes", 8));
  EXPECT_EQ(get("renewed"), "for good");
}

TEST_P(Retain, AnObjectIsFreedAtItsLastCountedReadAndNotBefore) {
  start();
  for (const size_t size : {0, 100, 1'000'000}) {
    put("thrice", test_value(1, size), {{.reads = 3}});
    for (int read = 0; read < 3; ++read) {
      flood();
      ASSERT_TRUE(get("thrice") == test_value(1, size)) << size;
    }
    EXPECT_TRUE(eventually([&] { return !contains("thrice"); })) << size;
  }
  EXPECT_EQ(stat("consumed"), 3U);
  EXPECT_EQ(stat("kept_bytes") + stat("leased_bytes"), 0U);
}

TEST_P(Retain, OnlyAWholeVerifiedReadCountsAndOnlyOnce) {
  start();
  const std::string value = test_value(1, kMost);
  put("twice", value, {{.reads = 2}});
  lease("twice").release();
  std::vector<std::byte> part(kMost - 1);
  must(client_->get_into("twice", part));
  must(client_->get_into("twice", part, 1));
  Lease held = lease("twice");
  must(held.read());
  must(held.renew());
  must(held.read());
  const std::string token = held.token();
  held.release();
  client_->release(token);
  ASSERT_TRUE(stat_becomes("leased_bytes", 0));
  EXPECT_FALSE(fits(kMost));
  EXPECT_TRUE(get("twice") == value);
  EXPECT_TRUE(stat_becomes("payload_bytes", 0));
}

TEST_P(Retain, AReadCountsThoughItsClientEndsAtOnce) {
  start();
  for (uint64_t i = 0; i < 50; ++i) {
    put(numbered("once", i), test_value(i, 5000 * i), {{.reads = 1}});
    ASSERT_TRUE(must(connect().get(numbered("once", i))));
  }
  EXPECT_TRUE(stat_becomes("consumed", 50));
}

TEST_P(Retain, AReadOfAnOverwrittenVersionDoesNotCountAgainstTheNewOne) {
  start();
  put("key", "old", {{.reads = 1}});
  Lease held = lease("key");
  put("key", "new!", {{.reads = 1}});
  must(held.read());
  held.release();
  ASSERT_TRUE(stat_becomes("payload_bytes", 4));
  EXPECT_EQ(get("key"), "new!");
}

TEST_P(Retain, ReadersThatNeverReleaseMakeItEvictableButDoNotRemoveIt) {
  start({"--lease-ttl", "200ms", "--max-clock-skew", "10ms"});
  put("twice", test_value(1, kMost), {{.reads = 2}});
  lease("twice").abandon();
  ASSERT_TRUE(stat_becomes("expired_leases", 1));
  EXPECT_FALSE(fits(kMost));
  lease("twice").abandon();
  ASSERT_TRUE(stat_becomes("expired_leases", 2));
  EXPECT_TRUE(contains("twice"));
  EXPECT_TRUE(fits(kMost));
}

TEST_P(Retain, ACountedRelayLosesNothingThoughItsReaderPausesUntilTheNodeIsFull) {
  start();
  constexpr uint64_t kRollouts = 600;
  const auto rollout = [](uint64_t i) { return test_value(i, i * 7919 % 60'000); };
  auto writer = std::async([&] {
    for (uint64_t i = 0; i < kRollouts; ++i) {
      put(numbered("rollout", i), rollout(i), {.retention = {.reads = 1}, .wait = kPatience});
    }
  });
  ASSERT_TRUE(stat_becomes("room_waiters", 1));
  const Client reader = connect();
  for (uint64_t i = 0; i < kRollouts; ++i) {
    ASSERT_TRUE(must(reader.get(numbered("rollout", i), kPatience)) == rollout(i)) << i;
  }
  writer.get();
  EXPECT_EQ(stat("evictions"), 0U);
}

using Waiting = NodeTest;
ON_BOTH_TRANSPORTS(Waiting);

TEST_P(Waiting, FullSaysWhatHoldsTheMemory) {
  start();
  put("kept", test_value(1, kMiB), {{.keep = true}});
  put("leased", test_value(2, 2 * kMiB));
  const Lease held = lease("leased");
  for (const Duration wait : {0ms, 100ms}) {
    const Time sent = boot_time();
    const std::string why =
        error_text(client_->put("more", as_bytes(test_value(3, kMost)), {.wait = wait}));
    EXPECT_GE(boot_time() - sent, wait);
    for (const char* part : {"2 MiB", "leased", "1 MiB", "kept", "written"}) {
      EXPECT_CONTAINS(why, part);
    }
  }
  EXPECT_EQ(stat("room_waiters"), 0U);
}

TEST_P(Waiting, PutsGetRoomInTheOrderThatTheyAsked) {
  start();
  put("turn0", test_value(0, kMost), {{.keep = true}});
  std::vector<std::future<void>> waiters;
  for (uint64_t i = 1; i <= 5; ++i) {
    waiters.push_back(std::async([this, i] {
      must(connect().put(numbered("turn", i), as_bytes(test_value(i, kMost)),
                         {.retention = {.keep = true}, .wait = kPatience}));
    }));
    ASSERT_TRUE(stat_becomes("room_waiters", i));
  }
  for (uint64_t i = 1; i <= 5; ++i) {
    EXPECT_TRUE(must(client_->remove(numbered("turn", i - 1))));
    waiters[i - 1].get();
    EXPECT_EQ(stat("room_waiters"), 5 - i);
  }
}

TEST_P(Waiting, SmallPutsDoNotStarveALargeOne) {
  start();
  constexpr uint64_t kSmall = kMemory / 64;
  const PutOptions keep{{.keep = true}};
  for (uint64_t i = 0; i < 64; ++i) put(numbered("old", i), test_value(i, kSmall), keep);
  auto large = std::async([&] { return fits(kMost, kPatience); });
  ASSERT_TRUE(stat_becomes("room_waiters", 1));
  for (uint64_t i = 0; i < kMost / kSmall; ++i) {
    EXPECT_EQ(error_code(client_->put(numbered("new", i), as_bytes(test_value(i, kSmall)), keep)),
              Errc::kFull);
    must(client_->remove(numbered("old", i)));
  }
  EXPECT_TRUE(large.get());
}

TEST_P(Waiting, AWaiterThatGivesUpLetsTheNextOneThrough) {
  start();
  put("kept", test_value(1, kMost), {{.keep = true}});
  put("freed", test_value(1, kMiB), {{.keep = true}});
  std::atomic<bool> stop{false};
  auto first = std::async([&] {
    return error_code(connect({.interrupted = [&] {
                        return stop.load();
                      }}).put("first", as_bytes(test_value(2, kMost)), {.wait = 1h}));
  });
  EXPECT_TRUE(stat_becomes("room_waiters", 1));
  auto second = std::async([&] { return fits(kMiB, kPatience); });
  EXPECT_TRUE(stat_becomes("room_waiters", 2));
  must(client_->remove("freed"));
  EXPECT_EQ(stat("room_waiters"), 2U);
  stop = true;
  EXPECT_EQ(first.get(), Errc::kInterrupted);
  EXPECT_TRUE(second.get());
}

TEST_P(Waiting, AGetWakesWhenItsKeyAppearsAndMissesIfItNeverDoes) {
  start();
  const Time sent = boot_time();
  EXPECT_EQ(must(client_->get("never", 100ms)), std::nullopt);
  EXPECT_GE(boot_time() - sent, 100ms);
  ASSERT_TRUE(stat_becomes("key_waiters", 0));
  auto reader = std::async([&] { return must(client_->get("soon", kPatience)); });
  ASSERT_TRUE(stat_becomes("key_waiters", 1));
  put("soon", "here");
  ASSERT_EQ(reader.wait_for(kPatience / 2), std::future_status::ready);
  EXPECT_EQ(reader.get(), "here");
}

TEST_P(Waiting, ABatchReadsEachKeyAsItAppears) {
  start();
  const std::array<std::string_view, 3> keys{"first", "second", "last"};
  auto reader = std::async([&] { return client_->get_many(keys, kPatience); });
  ASSERT_TRUE(stat_becomes("key_waiters", 3));
  for (const std::string_view key : keys) {
    const uint64_t before = stat("grants");
    put(key, "value", {{.ttl = 900ms}});
    ASSERT_TRUE(eventually([&] { return stat("grants") > before || !contains(key); }));
  }
  for (const auto& value : reader.get()) EXPECT_EQ(must(value), "value");
}

TEST_P(Waiting, ALongBatchReadsItsLastKeyWhileItWaitsForItsFirst) {
  start();
  std::vector<std::string> names;
  for (uint64_t i = 0; i < 1100; ++i) put(names.emplace_back(numbered("key", i)), "value");
  must(client_->remove(names[0]));
  const std::vector<std::string_view> keys(names.begin(), names.end());
  auto reader = std::async([&] { return client_->get_many(keys, kPatience); });
  ASSERT_TRUE(stat_becomes("key_waiters", 1));
  must(client_->remove(names.back()));
  put(names[0], "value");
  for (const auto& value : reader.get()) EXPECT_EQ(must(value), "value");
}

TEST_P(Waiting, ABatchWaitsForADeadNodeOnlyOnceThoughItRepeatsAKey) {
  start({}, {.timeout = 500ms});
  ASSERT_TRUE(eventually([&] { return client_->put("step", as_bytes("value")).ok(); }));
  node_->kill();
  const Time sent = boot_time();
  for (const auto& result : client_->put_many(std::vector(200, PutItem{"step"})))
    EXPECT_EQ(error_code(result), Errc::kUnavailable);
  for (const auto& result : client_->contains_many(std::vector<std::string_view>(200'000, "step")))
    ASSERT_EQ(error_code(result), Errc::kUnavailable);
  EXPECT_LT(boot_time() - sent, 15s);  // A tenth of a second for each window would be 40 s.
}

TEST_P(Waiting, WaitsOutliveARestart) {
  start_durable();
  put("kept", test_value(1, kMost), {{.keep = true}});
  auto reader = std::async([&] { return must(client_->get("probe", kPatience)); });
  auto writer = std::async([&] { return fits(kMost, kPatience); });
  ASSERT_TRUE(stat_becomes("room_waiters", 1) && stat_becomes("key_waiters", 1));
  node_->restart();
  must(client_->remove("kept"));
  EXPECT_TRUE(writer.get());
  EXPECT_TRUE(reader.get() == test_value(kMost, kMost));
}

}  // namespace
}  // namespace leasehold::support
