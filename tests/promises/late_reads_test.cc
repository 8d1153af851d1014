// Any number of readers may have a `reads` object's bytes, and the first k counts have its reads.
#include <future>

#include "support/fixture.h"

namespace leasehold::support {
namespace {

class LateReads : public NodeTest {
 protected:
  Lease read_whole(std::string_view key) const {
    Lease lease = *must(client_->lease(key));
    must(lease.read());
    return lease;
  }

  // A get of those keys, which has its first grants before `meanwhile` runs.
  std::vector<Maybe<uint64_t>> get_around(Keys keys, const std::function<void()>& meanwhile,
                                          Duration wait = {}) {
    bool has_run = false;
    const auto buffers = [&](std::span<BufferRequest> requests) {
      for (BufferRequest& request : requests) request.data = bytes_.data();
      if (!std::exchange(has_run, true)) meanwhile();
    };
    return client_->get_many_with(keys, buffers, wait);
  }

  std::array<std::byte, 64> bytes_{};
  const std::array<std::string_view, 1> rollout_{"rollout"};
};
ON_BOTH_TRANSPORTS(LateReads);

TEST_P(LateReads, OnlyTheFirstReleasesGiveTrue) {
  start();
  put("rollout", "value", {{.reads = 2}});
  std::vector<Lease> leases;
  while (leases.size() < 4) leases.push_back(read_whole("rollout"));
  for (int repeat = 0; repeat < 2; ++repeat) {
    for (size_t i = leases.size(); i-- > 0;) {
      EXPECT_EQ(leases[i].release(), i >= 2);
      EXPECT_EQ(leases[i].outcome(), i >= 2 ? ReadOutcome::kCounted : ReadOutcome::kTooLate);
    }
  }
  EXPECT_TRUE(stat_becomes("payload_bytes", 0));
}

TEST_P(LateReads, ALeaseHoldsUpNoOtherReader) {
  start({"--lease-ttl", "10m"});
  put("rollout", "value", {{.reads = 1}});
  Lease slow = read_whole("rollout");
  EXPECT_EQ(must(connect().get("rollout")), "value");
  EXPECT_FALSE(client_->release(slow.token()));
  EXPECT_FALSE(slow.release());
}

TEST_P(LateReads, EveryTokenOfALeaseTellsThatItCameTooLate) {
  start();
  put("rollout", "value", {{.reads = 1}});
  std::optional<Lease> slow = read_whole("rollout");
  std::vector<std::string> tokens{slow->token()};
  for (int renewal = 0; renewal < 2; ++renewal) {
    must(slow->renew());
    tokens.push_back(slow->token());
  }
  EXPECT_EQ(must(connect().get("rollout")), "value");
  for (const std::string& token : tokens) EXPECT_FALSE(client_->release(token));
  slow.reset();
  for (const std::string& token : tokens) EXPECT_FALSE(client_->release(token));
}

TEST_P(LateReads, ATokenTellsOfALeaseThatLeftScopeTooLate) {
  start();
  put("rollout", "value", {{.reads = 1}});
  std::optional<Lease> slow = read_whole("rollout");
  const std::string token = slow->token();
  EXPECT_EQ(must(connect().get("rollout")), "value");
  slow.reset();
  EXPECT_FALSE(client_->release(token));
}

TEST_P(LateReads, ATokenFromBeforeARenewalCountsTheReadOnceAndLeavesTheLease) {
  start();
  put("rollout", "value", {{.reads = 2}});
  Lease held = read_whole("rollout");
  const std::string old = held.token();
  must(held.renew());
  EXPECT_NE(held.token(), old);
  EXPECT_TRUE(client_->release(old));
  EXPECT_EQ(held.outcome(), ReadOutcome::kCounted);
  must(held.renew());
  EXPECT_TRUE(held.release());
  EXPECT_EQ(must(connect().get("rollout")), "value");
  EXPECT_TRUE(stat_becomes("payload_bytes", 0));
}

TEST_P(LateReads, ALateGetMissesAndTheRestOfItsBatchDoesNot) {
  start();
  const std::array<std::string_view, 3> keys{"taken", "free", "free"};
  for (const std::string_view key : keys) put(key, "value", {{.reads = 1}});
  const auto sizes = get_around(keys, [&] { EXPECT_TRUE(must(connect().get("taken"))); });
  EXPECT_EQ(must(sizes[0]), std::nullopt);
  EXPECT_EQ(must(sizes[1]), 5U);
  EXPECT_EQ(must(sizes[2]), 5U);  // It is one reader.
  EXPECT_FALSE(contains("free"));
}

TEST_P(LateReads, ABatchThatNamesAKeyTwiceUsesOneRead) {
  start();
  put("rollout", "value", {{.reads = 2}});
  const std::array<std::string_view, 2> keys{"rollout", "rollout"};
  for (const Maybe<std::string>& value : client_->get_many(keys)) EXPECT_EQ(must(value), "value");
  EXPECT_EQ(must(connect().get("rollout")), "value");
  EXPECT_FALSE(contains("rollout"));
}

TEST_P(LateReads, AnotherClientsReleaseDoesNotSayThatAReadHasCounted) {
  start();
  put("rollout", "value", {{.reads = 1}});
  Lease held = read_whole("rollout");
  EXPECT_FALSE(connect().release(held.token()));
  EXPECT_TRUE(stat_becomes("leased_bytes", 0));
  EXPECT_TRUE(held.release());
}

TEST_P(LateReads, ALateGetGoesOnToANewerVersion) {
  start();
  put("rollout", "old", {{.reads = 1}});
  const auto sizes = get_around(rollout_, [&] {
    EXPECT_EQ(must(connect().get("rollout")), "old");
    must(connect().put("rollout", as_bytes("newer"), {{.reads = 1}}));
  });
  EXPECT_EQ(must(sizes[0]), 5U);
}

TEST_P(LateReads, ALateGetGoesOnWaiting) {
  start();
  put("rollout", "old", {{.reads = 1}});
  std::future<void> writer;
  const auto take_it_and_put_later = [&] {
    EXPECT_EQ(must(connect().get("rollout")), "old");
    writer = std::async([this, misses = stat("misses")] {
      EXPECT_TRUE(eventually([&] { return stat("misses") > misses; }));
      must(connect().put("rollout", as_bytes("newer"), {{.reads = 1}}));
    });
  };
  EXPECT_EQ(must(get_around(rollout_, take_it_and_put_later, kPatience)[0]), 5U);
}

TEST_P(LateReads, AReleaseCountsThoughAViewIsOpenAndTheViewStaysGood) {
  start();
  put("rollout", "value", {{.reads = 1}});
  std::array leases{*must(client_->lease("rollout")), *must(client_->lease("rollout"))};
  {
    const std::array views{must(leases[0].view()), must(leases[1].view())};
    EXPECT_TRUE(leases[0].release());
    EXPECT_FALSE(contains("rollout"));
    EXPECT_FALSE(leases[1].release());
    flood();
    for (const View& view : views) {
      EXPECT_TRUE(view.check().ok());
      EXPECT_EQ(as_text(view.bytes()), "value");
    }
  }
  EXPECT_TRUE(stat_becomes("leased_bytes", 0));
}

TEST_P(LateReads, ARemovedObjectGivesItsHoldersTheReadsThatItHadLeft) {
  start();
  put("rollout", "value", {{.reads = 1}});
  std::array leases{read_whole("rollout"), read_whole("rollout")};
  must(client_->remove("rollout"));
  EXPECT_TRUE(leases[0].release());
  EXPECT_FALSE(leases[1].release());
}

}  // namespace
}  // namespace leasehold::support
