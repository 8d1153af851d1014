// Batches of puts that are large enough to reserve their room first.
#include <absl/cleanup/cleanup.h>

#include <future>

#include "cluster.h"
#include "support/raw.h"
#include "wire/map_changes.h"

namespace leasehold::support {
namespace {

constexpr uint64_t kShard = 4 * kMiB;

class LargePuts : public ClusterTest {
 protected:
  void add(std::string key, uint64_t size, const PutOptions& options = {}) {
    const std::string& value = values_.emplace_back(test_value(values_.size(), size));
    items_.push_back({keys_.emplace_back(std::move(key)), as_bytes(value), options});
  }

  void expect_stored(const std::vector<Maybe<Version>>& results) const {
    for (size_t i = 0; i < items_.size(); ++i) {
      EXPECT_EQ(error_text(results[i]), "no error") << i;
      EXPECT_TRUE(get(items_[i].key) == as_text(items_[i].data)) << i;
    }
  }

  // `interrupted` sees each long wait of a call, before the call does anything about it.
  void connect_and_poll(std::function<bool()> interrupted) {
    client_ = connect({.timeout = 2 * kPatience, .interrupted = std::move(interrupted)});
    put(key_on({1}), "so that the client is connected");
  }

  // Keeps objects on two nodes until only that much of each is free.
  void leave_free(uint64_t bytes) const {
    for (uint64_t i = 0; stat(0, "free_bytes") > bytes; ++i) {
      const uint64_t size = std::min(stat(0, "free_bytes") - bytes, kShard);
      put(numbered("ballast", i), test_value(i, size), {{.keep = true}});
    }
  }

  const Arguments flags_{"--memory", "128MiB"};
  std::deque<std::string> keys_;
  std::deque<std::string> values_;
  std::vector<PutItem> items_;
};

TEST_F(LargePuts, ReserveTogetherUpToAShareOfTheNode) {
  start(2, {"--memory", "128MiB", "--copies", "1"});
  std::atomic<bool> seen = false;
  connect_and_poll([&] {
    if (stat(0, "kept_bytes") == 4 * kShard && stat(0, "writing_bytes") == 3 * kShard) seen = true;
    return false;
  });
  for (int i = 0; i < 7; ++i) add(key_on({0}), kShard, {{.keep = true}});
  add(key_on({1}), 1);
  add(key_on({0}), kShard, {{.keep = true}});
  std::optional<Swamped> swamped(*nodes_[1]);
  auto batch = std::async([&] { return client_->put_many(items_); });
  EXPECT_TRUE(eventually([&] { return seen.load(); }));
  swamped.reset();
  expect_stored(batch.get());
}

TEST_F(LargePuts, OverwriteInTurnIfThereIsRoomForOnlyOne) {
  start(2, flags_);
  for (uint64_t i = 0; i < 6; ++i)
    add(numbered("shard", i), i % 3 == 1 ? 64 * kKiB : kShard, {{.keep = true}});
  for (const PutItem& item : items_) put(item.key, test_value(99, item.data.size()), item.options);
  leave_free(kShard);
  expect_stored(client_->put_many(items_));
}

TEST_F(LargePuts, LeaveASmallOneBetweenThemItsTurnAtTheRoom) {
  start(2, flags_);
  add("overwritten", kShard, {{.keep = true}});
  add("also overwritten", 64 * kKiB, {{.keep = true}});
  for (const PutItem& item : items_) put(item.key, test_value(99, item.data.size()), item.options);
  add("new", kShard, {{.keep = true}});
  leave_free(kShard);
  expect_stored(client_->put_many(items_));
}

TEST_F(LargePuts, DoNotSitOnTheirRoomWhileAnotherItemsNodeIsSilent) {
  start(2, {"--memory", "128MiB", "--copies", "1"});
  uint64_t kept = 0;
  for (const uint64_t size : {uint64_t{1}, kShard}) {
    connect_and_poll({});
    add(key_on({0}), kShard, {{.keep = true}});
    add(key_on({1}), size, {.if_absent = true});
    add(key_on({0}), kShard);
    std::optional<Swamped> swamped(*nodes_[1]);
    auto batch = std::async([&] { return client_->put_many(items_); });
    kept += kShard;
    EXPECT_TRUE(eventually([&] { return stat(0, "kept_bytes") == kept; })) << size;
    swamped.reset();
    expect_stored(batch.get());
    items_.clear();
  }
}

TEST_F(LargePuts, AreStoredBeforeASmallOneThatEndsTheirBatch) {
  proxies_.resize(2);
  start(2, flags_);
  for (uint64_t i = 0; i < 3; ++i) add(numbered("shard", i), kShard, {{.keep = true}});
  add("manifest", 1);
  const Client reader = connect();
  proxies_[0].pause = proxies_[1].pause = 1ms;
  auto batch = std::async([&] { return client_->put_many(items_); });
  ASSERT_TRUE(must(reader.get("manifest", kPatience)));
  EXPECT_EQ(stat(0, "kept_bytes"), 3 * kShard);
  expect_stored(batch.get());
}

TEST_F(LargePuts, ThatAreInterruptedLeaveNoRoomReserved) {
  start(2, {"--memory", "128MiB", "--copies", "1", "--stall-timeout", "1h"});
  connect_and_poll([&] { return stat(0, "writing_bytes") == 3 * kShard; });
  for (int i = 0; i < 3; ++i) add(key_on({0}), kShard);
  add(key_on({1}), 1);
  add(key_on({0}), kShard);
  const Swamped swamped(*nodes_[1]);
  EXPECT_EQ(error_code(client_->put_many(items_)[3]), Errc::kInterrupted);
  EXPECT_TRUE(eventually([&] { return stat(0, "writing_bytes") == 0; }));
}

// As from the destructor of a static or thread-local object that is older than the first call.
TEST_F(LargePuts, GoThroughWhileTheirThreadEnds) {
  start(2, flags_);
  client_ = connect({.transport = Transport::kTcp});
  add(std::string(100, 'k'), kShard);
  std::jthread([&] {
    thread_local const absl::Cleanup last = [&] { expect_stored(client_->put_many(items_)); };
    put(keys_[0], test_value(99, kShard));
  }).join();
}

TEST_F(LargePuts, ThatEitherCopyRefusesLeaveNoRoomReserved) {
  start(2, {"--memory", "128MiB", "--stall-timeout", "1h"});
  leave_free(3 * kShard);
  for (uint64_t i = 0; i < 4; ++i) add(numbered("shard", i), kShard, {{.keep = true}});
  for (const auto& fuller : nodes_) {
    const Raw rival(fuller->address(), wire::Role::kControl);
    ASSERT_EQ(rival.call(wire::Reserve{1, kShard}).header.status, wire::Status::kOk);
    const std::vector<Maybe<Version>> results = client_->put_many(items_);
    for (size_t i = 0; i < results.size(); ++i)
      EXPECT_EQ(error_code(results[i]), i < 2 ? std::nullopt : std::optional(Errc::kFull)) << i;
    rival.call(wire::Cancel{1});
    EXPECT_EQ(total("writing_bytes"), 0U);
    for (const std::string& key : keys_) must(client_->remove(key));
  }
}

TEST_F(LargePuts, KeepTheirPlaceOnAFullCopyAndHoldNothingOnTheOtherWhileTheyWait) {
  start(2, {"--memory", "32MiB", "--stall-timeout", "2s"});
  leave_free(kShard);
  for (const size_t fuller : {0, 1}) {
    const Raw rival(nodes_[fuller]->address(), wire::Role::kControl);
    const auto hold_room = [&] { return rival.call(wire::Reserve{1, kShard}).header.status; };
    ASSERT_EQ(hold_room(), wire::Status::kOk);
    auto waiting = std::async([&] { put("key", test_value(0, kShard), {.wait = kPatience}); });
    ASSERT_TRUE(eventually([&] { return stat(fuller, "room_waiters") == 1; }));
    for (const Time end = boot_time() + 4s; boot_time() < end;) {
      ASSERT_EQ(hold_room(), wire::Status::kOk);
      ASSERT_EQ(stat(1 - fuller, "writing_bytes"), 0U);
      ASSERT_EQ(stat(fuller, "room_waiters"), 1);
    }
    rival.call(wire::Cancel{1});
    waiting.get();
    must(client_->remove("key"));
  }
}

TEST_F(LargePuts, KeepTheRoomThatTheyHaveWaitedForWhileTheyWaitAtTheOtherCopy) {
  start(2, {"--memory", "32MiB", "--stall-timeout", "2s"});
  const std::array<Raw, 2> rivals{Raw(nodes_[0]->address(), wire::Role::kControl),
                                  Raw(nodes_[1]->address(), wire::Role::kControl)};
  const auto hold_room = [&](size_t node) {
    return rivals[node].call(wire::Reserve{1, 30 * kMiB}).header.status == wire::Status::kOk;
  };
  ASSERT_TRUE(hold_room(0) && hold_room(1));
  auto waiting = std::async([&] { put("key", test_value(0, kShard), {.wait = kPatience}); });
  ASSERT_TRUE(
      eventually([&] { return hold_room(0) && hold_room(1) && total("room_waiters") == 1; }));
  const size_t second = stat(0, "room_waiters");
  const size_t first = 1 - second;
  rivals[first].call(wire::Cancel{1});
  ASSERT_TRUE(eventually([&] { return hold_room(second) && stat(second, "room_waiters") == 1; }));
  for (const Time end = boot_time() + 1500ms; boot_time() < end;) {
    ASSERT_TRUE(hold_room(second));
    ASSERT_FALSE(hold_room(first));
    ASSERT_EQ(stat(first, "room_waiters"), 0U);
  }
  rivals[second].call(wire::Cancel{1});
  waiting.get();
}

TEST_F(LargePuts, ThatEitherCopyRefusesEvictNothingOnTheOther) {
  start(2, {"--memory", "32MiB", "--stall-timeout", "1h"});
  for (const auto& fuller : nodes_) {
    for (uint64_t i = 0; i < 30; ++i) put(numbered("plain", i), test_value(i, kMiB));
    const Raw rival(fuller->address(), wire::Role::kControl);
    ASSERT_EQ(rival.call(wire::Reserve{1, 30 * kMiB}).header.status, wire::Status::kOk);
    const uint64_t evictions = total("evictions");
    EXPECT_EQ(error_code(client_->put("large", as_bytes(test_value(0, 16 * kMiB)))), Errc::kFull);
    EXPECT_EQ(total("evictions"), evictions);
    rival.call(wire::Cancel{1});
  }
}

TEST_F(LargePuts, ThatWaitAtOneCopyWhileTheOtherFillsEvictNothing) {
  start(2, {"--memory", "32MiB", "--stall-timeout", "1h"});
  for (const size_t first : {0, 1}) {
    for (uint64_t i = 0; i < 12; ++i) put(numbered("plain", i), test_value(i, kMiB));
    const Raw early(nodes_[first]->address(), wire::Role::kControl);
    const Raw late(nodes_[1 - first]->address(), wire::Role::kControl);
    ASSERT_EQ(early.call(wire::Reserve{1, 16 * kMiB}).header.status, wire::Status::kOk);
    const uint64_t evictions = total("evictions");
    auto waiting = std::async([&] { put("large", test_value(0, 24 * kMiB), {.wait = kPatience}); });
    ASSERT_TRUE(eventually([&] { return stat(first, "room_waiters") == 1; }));
    ASSERT_TRUE(eventually([&] {
      return late.call(wire::Reserve{2, 16 * kMiB}).header.status == wire::Status::kOk;
    }));
    early.call(wire::Cancel{1});
    ASSERT_TRUE(eventually([&] { return stat(1 - first, "room_waiters") == 1; }));
    EXPECT_EQ(total("evictions"), evictions);
    late.call(wire::Cancel{2});
    waiting.get();
    must(client_->remove("large"));
  }
}

// The head has begun every put before any has ended, so none has been refused yet.
TEST_F(LargePuts, ThatBeginTogetherWithoutReservingEvictNothing) {
  start(2, {"--memory", "32MiB", "--stall-timeout", "1h"});
  for (uint64_t i = 0; i < 28; ++i) put(numbered("plain", i), test_value(i, kMiB));
  const std::string key = key_on({0, 1});
  wire::MapReply reply;
  ASSERT_TRUE(
      reply.decode(Raw(nodes_[0]->address(), wire::Role::kControl).call(wire::MapRequest{}).body));
  const Term term = reply.map.partitions[partition_of(hash_key(key))].term;
  std::deque<Raw> writers;
  while (writers.size() < 64) {
    const Raw& writer = writers.emplace_back(nodes_[0]->address(), wire::Role::kControl);
    writer.call(wire::Ping{}, Raw::frame(wire::Put{.term = term, .key = key, .size = 256 * kKiB}));
  }
  EXPECT_EQ(stat(0, "writing_bytes"), 4 * kMiB);
  EXPECT_EQ(total("evictions"), 0U);
  put(key, test_value(0, kMiB));
  EXPECT_TRUE(get(key) == test_value(0, kMiB));
}

TEST_F(LargePuts, ThatAFullTailRefusesInABatchCostTheHeadOnlyItsSlack) {
  start(2, {"--memory", "32MiB", "--stall-timeout", "1h"});
  for (uint64_t i = 0; i < 128; ++i) put(numbered("plain", i), test_value(i, 256 * kKiB));
  const Raw rival(nodes_[1]->address(), wire::Role::kControl);
  ASSERT_EQ(rival.call(wire::Reserve{1, 32 * kMiB}).header.status, wire::Status::kOk);
  for (uint64_t i = 0; i < 100; ++i) add(numbered("new", i), 256 * kKiB);
  for (const auto& result : client_->put_many(items_)) EXPECT_EQ(error_code(result), Errc::kFull);
  EXPECT_LE(stat(0, "evictions"), 2U);
  rival.call(wire::Cancel{1});
  expect_stored(client_->put_many(items_));
}

TEST_F(LargePuts, ThatWaitAtACopyWhichLeavesTheChainGoToItsSuccessor) {
  start(3, {"--memory", "32MiB", "--stall-timeout", "1s"});
  const std::string key = key_on({0, 1});
  const Raw rival(nodes_[0]->address(), wire::Role::kControl);
  const auto hold_room = [&] { return rival.call(wire::Reserve{1, 30 * kMiB}).header.status; };
  ASSERT_EQ(hold_room(), wire::Status::kOk);
  auto waiting = std::async([&] { put(key, test_value(0, kShard), {.wait = 4 * kPatience}); });
  ASSERT_TRUE(
      eventually([&] { return hold_room() == wire::Status::kOk && stat(0, "room_waiters") == 1; }));
  must(connect().admin(R"({"op": "drain", "node": ")" + nodes_[0]->address() + R"("})"));
  EXPECT_TRUE(eventually([&] {
    return hold_room() == wire::Status::kOk && waiting.wait_for(0s) == std::future_status::ready;
  }));
  rival.call(wire::Cancel{1});
  waiting.get();
}

// Only what a batch has stored can be evicted for the rest, so none may wait while it holds room.
TEST_F(LargePuts, OfBatchesThatWaitForTheSameRoomAllGoThrough) {
  start(2, flags_);
  leave_free(2 * kShard);
  for (uint64_t i = 0; i < 24; ++i) add(numbered("shard", i), kShard, {.wait = kPatience});
  std::vector<std::future<std::vector<Maybe<Version>>>> batches;
  for (size_t first = 0; first < items_.size(); first += 8) {
    batches.push_back(
        std::async([&, first] { return connect().put_many(std::span(items_).subspan(first, 8)); }));
  }
  for (auto& batch : batches) {
    for (const Maybe<Version>& result : batch.get()) EXPECT_EQ(error_text(result), "no error");
  }
}

}  // namespace
}  // namespace leasehold::support
