// Which leases use up an object's `reads`: those that a caller had, and no others.
#include "client/internals.h"
#include "support/fixture.h"
#include "support/raw.h"
#include "support/released_segment.h"

namespace leasehold::support {
namespace {

class Claims : public NodeTest {
 protected:
  void start_with_short_leases() { start({"--lease-ttl", "1500ms", "--max-clock-skew", "100ms"}); }

  // Whether the key is still there once its leases have ended, and all that can be is evicted.
  bool survives(std::string_view key) const {
    EXPECT_TRUE(stat_becomes("leased_bytes", 0));
    flood();
    return contains(key);
  }

  // Waits until more than a TTL's worth of renewals has been made.
  bool outlasts_its_ttl() const {
    const uint64_t before = stat("renewals");
    return eventually([&] { return stat("renewals") >= before + 5; });
  }

  BufferSource buffers() {
    return [this](std::span<BufferRequest> requests) {
      for (BufferRequest& request : requests) request.data = bytes_.data();
    };
  }

  std::array<std::byte, 64> bytes_{};
  const std::array<std::string_view, 1> rollout_{"rollout"};
};
ON_BOTH_TRANSPORTS(Claims);

TEST_P(Claims, AGrantOrARenewalThatNoCallerGotUsesNoRead) {
  start_with_short_leases();
  put("rollout", "value", {{.reads = 1}});
  const Raw lost(node_->address(), wire::Role::kControl);
  lost.call(wire::Renew{lost.lookup("rollout").token});
  EXPECT_TRUE(survives("rollout"));
}

TEST_P(Claims, GetsWhoseValuesNeverLeftLeaveNoLease) {
  start({"--lease-ttl", "10m"});
  put("rollout", test_value(1, 400'000));
  {
    const Raw stalled(node_->address(), wire::Role::kControl);
    for (int i = 1; i <= 100; ++i) {  // In turn, since a run of them would carry no values.
      stalled.send(Raw::frame(wire::Lookup{"rollout", wire::kMaxInline, true}));
      ASSERT_TRUE(stat_becomes("grants", i));
    }
    EXPECT_GT(stat("leased_bytes"), 0U);
  }
  EXPECT_TRUE(stat_becomes("leased_bytes", 0));
}

TEST_P(Claims, AReaderThatNeverReleasesUsesOneReadHoweverOftenItRenews) {
  start_with_short_leases();
  put("rollout", "value", {{.reads = 2}});
  const Client careless = connect({.release = false});
  {
    const View view = must(must(careless.lease("rollout"))->view());
    ASSERT_TRUE(outlasts_its_ttl());
  }
  EXPECT_TRUE(survives("rollout"));
  must(careless.lease("rollout"))->release_unread();
  EXPECT_TRUE(survives("rollout"));
  ASSERT_TRUE(must(careless.get("rollout")));
  EXPECT_FALSE(survives("rollout"));
}

TEST_P(Claims, AReaderThatNeverReleasesCanGiveItsReadBack) {
  start_with_short_leases();
  const Client careless = connect({.release = false});
  for (const uint32_t reads : {1, 3}) {
    put("rollout", "value", {{.reads = reads}});
    for (uint32_t i = 1; i < reads; ++i) ASSERT_TRUE(must(careless.get("rollout")));
    for (int i = 0; i < 2; ++i) {
      Lease lease = *must(careless.lease("rollout"));
      must(lease.read());
      lease.release_unread();
    }
    EXPECT_TRUE(survives("rollout")) << reads;
    ASSERT_TRUE(must(careless.get("rollout")));
    EXPECT_FALSE(survives("rollout")) << reads;
  }
}

TEST_P(Claims, AReaderThatDiesUsesAReadOnlyIfItHadItsLease) {
#ifdef __SANITIZE_THREAD__
  GTEST_SKIP() << "ThreadSanitizer allows no new thread after a fork";
#endif
  start_with_short_leases();
  put("rollout", "value", {{.reads = 1}});
  EXPECT_TRUE(in_child_process([&] {
    return client_->get_many_with(rollout_, [](std::span<BufferRequest>) { _exit(0); }).empty();
  }));
  EXPECT_TRUE(survives("rollout"));
  EXPECT_TRUE(in_child_process([&]() -> bool {
    const Lease held = lease("rollout");
    _exit(0);
  }));
  EXPECT_FALSE(survives("rollout"));
}

TEST_P(Claims, AClaimThatWaitsForItsCountOutlastsItsReader) {
#ifdef __SANITIZE_THREAD__
  GTEST_SKIP() << "ThreadSanitizer allows no new thread after a fork";
#endif
  start({"--lease-ttl", "3s", "--max-clock-skew", "100ms"});
  put("rollout", "value", {{.reads = 1}});
  EXPECT_TRUE(in_child_process([&]() -> bool {
    const auto held = client_->get_leased(rollout_, buffers());
    _exit(0);
  }));
  EXPECT_FALSE(survives("rollout"));
}

TEST_P(Claims, AWholeReadByAClientThatNeverReleasesOutlastsItsReaderAndItsNode) {
#ifdef __SANITIZE_THREAD__
  GTEST_SKIP() << "ThreadSanitizer allows no new thread after a fork";
#endif
  start_durable({"--lease-ttl", "1500ms", "--max-clock-skew", "100ms"});
  put("once", "value", {{.reads = 1}});
  put("twice", "value", {{.reads = 2}});
  EXPECT_TRUE(in_child_process([&]() -> bool {
    std::vector<Maybe<Lease>> held = connect({.release = false}).lease_many({{"once", "twice"}});
    for (Maybe<Lease>& lease : held) {
      must((*lease)->read());
      must((*lease)->renew());
      must((*lease)->read());
    }
    _exit(0);
  }));
  node_->restart();
  EXPECT_FALSE(survives("once"));
  EXPECT_TRUE(contains("twice"));
}

TEST_P(Claims, AGetKeepsItsLeaseWhileItsCallerFindsABuffer) {
  start_with_short_leases();
  put("rollout", "value", {{.reads = 1}});
  const auto slowly = [&](std::span<BufferRequest> requests) {
    std::this_thread::sleep_for(2s);
    buffers()(requests);
  };
  EXPECT_EQ(must(connect({.timeout = 1800ms}).get_many_with(rollout_, slowly)[0]), 5U);
  EXPECT_TRUE(stat_becomes("consumed", 1));
}

TEST_P(Claims, AReadCountsThoughItIsReleasedAfterItsLeaseHasEnded) {
  start_with_short_leases();
  put("rollout", "value", {{.reads = 1}});
  Lease held = lease("rollout");
  must(held.read());
  ASSERT_TRUE(stat_becomes("leased_bytes", 0));
  held.release();
  EXPECT_TRUE(stat_becomes("consumed", 1));
}

TEST_P(Claims, ALeaseThatIsStillToBeHandedOverRenewsItself) {
  start_with_short_leases();
  put("rollout", "value", {{.reads = 2}});
  Lease read = *must(std::move(
      client_->get_leased(rollout_, buffers(), 0s, Leases::kCounted, HandOver::kLater)[0]));
  ASSERT_TRUE(outlasts_its_ttl());
  read.release();
  Lease held = *must(std::move(client_->lease_many(rollout_, 0s, HandOver::kLater)[0]));
  ASSERT_TRUE(outlasts_its_ttl());
  EXPECT_EQ(must(client_->list("rollout")).objects.at(0).reads_left, 1U);
  held.hand_over();
  EXPECT_FALSE(survives("rollout"));
}

TEST_P(Claims, AWaitingGetWhoseBufferSourceThrowsUsesNoRead) {
  start();
  put("first", "value", {{.reads = 1}});
  const std::array<std::string_view, 2> keys{"first", "second"};
  const auto until_second = [&](std::span<BufferRequest> requests) {
    if (requests[0].index == 1) throw std::bad_alloc();
    must(connect().put("second", as_bytes("value"), {{.reads = 1}}));
    buffers()(requests);
  };
  EXPECT_THROW(client_->get_leased(keys, until_second, kPatience), std::bad_alloc);
  EXPECT_TRUE(survives("first"));
  EXPECT_TRUE(contains("second"));
}

TEST_P(Claims, AReadCountsOnceThoughItsTokenIsReleasedDuringARenewal) {
  start();
  put("rollout", "value", {{.reads = 2}});
  Lease held = lease("rollout");
  must(held.read());
  client::Holding& holding = client::Internals::holding(held);
  const wire::TokenBytes old = holding.token();
  wire::TokenBytes fresh;
  ASSERT_TRUE(
      wire::decode(Raw(node_->address(), wire::Role::kControl).call(wire::Renew{old}).body, fresh));
  client_->release(held.token());
  rpc::Releases::List due;
  holding.replace(old, fresh, boot_time(), due);
  holding.core.release(holding.endpoint, due);
  held.release();
  EXPECT_TRUE(survives("rollout"));
}

TEST_P(Claims, RangesAddUpToAWholeReadInAnyOrder) {
  start();
  put("rollout", "abcdef", {{.reads = 1}});
  Lease held = lease("rollout");
  for (const uint64_t offset : {4, 0, 3, 2}) {
    EXPECT_FALSE(held.will_count());
    must(held.read_into(std::span(bytes_).first(2), offset));
  }
  held.release();
  EXPECT_FALSE(contains("rollout"));
}

TEST_P(Claims, SlicesCountOnlyIfTheyCoverTheObject) {
  start();
  const auto read = [&](const std::vector<Runs>& all) {
    const Lease held = lease("matrix");
    std::vector<std::byte> buffer(held.size());
    for (const Runs& runs : all) {
      const SliceItem item{&held, {{runs, {buffer.data(), runs.length * runs.count}}}};
      must(client_->read_slices({&item, 1}));
    }
  };
  for (const uint64_t rows : {27, 2048}) {
    put("matrix", test_value(1, rows * kKiB), {{.reads = 1}});
    read({{100, 16}});
    read({{0, 8, kKiB, rows}});
    read({{0, kKiB - 1, kKiB, rows}});
    ASSERT_TRUE(contains("matrix"));
    read({{0, kKiB}, {kKiB, kKiB, kKiB, rows - 1}});
    EXPECT_FALSE(contains("matrix"));
  }
}

// Never write that segment anew. The release was killed with these objects, each of `reads` 2:
// "unread"; "lapsed", whose one lease expired; "leased", read once and then leased; and "spent",
// read once and evictable since a lease expired. "half" has had one read of 3.
TEST_P(Claims, ObjectsOfAReleaseThatCountedGrantsKeepTheirUnverifiedReads) {
  start({"--segment", unpack_released_segment(scratch_, "segment-295c2d8-partly-read"), "--memory",
         "1MiB", "--max-objects", "1", "--lease-ttl", "1500ms", "--max-clock-skew", "100ms"});
  const auto kept_objects = [&] {
    EXPECT_TRUE(stat_becomes("leased_bytes", 0));
    return stat("kept_bytes") / 16;
  };
  EXPECT_EQ(kept_objects(), 4U);
  lease("lapsed").abandon();
  EXPECT_EQ(kept_objects(), 4U);
  node_->restart();
  EXPECT_EQ(get("lapsed"), "lapsed value");
  EXPECT_EQ(kept_objects(), 3U);
  const std::map<std::string, int> left{{"unread", 2}, {"half", 2}, {"leased", 1}, {"spent", 1}};
  for (const auto& [key, reads] : left) {
    for (int read = 0; read < reads; ++read) EXPECT_EQ(get(key), key + " value");
    EXPECT_FALSE(contains(key));
  }
}

}  // namespace
}  // namespace leasehold::support
