// The promises of a work queue, on one node.
#include <absl/cleanup/cleanup.h>
#include <pthread.h>

#include <csignal>
#include <deque>
#include <future>
#include <thread>

#include "base/mutex.h"
#include "support/proxy.h"
#include "support/queues.h"
#include "support/raw.h"
#include "wire/queue_messages.h"

namespace leasehold::support {
namespace {

class WorkQueue : public NodeTest {
 protected:
  Queue queue(const QueueOptions& options = {}) const {
    return must(client_->queue("job/rollouts", options));
  }
  Texts peek(const TakeOptions& options = {}) const {
    return values_of(must(queue().take(5000, options)));
  }
  QueueStats stats() const { return must(queue().stats()); }
};
ON_BOTH_TRANSPORTS(WorkQueue);

TEST_P(WorkQueue, GivesItemsInOrderUntilTheyAreDone) {
  start();
  Texts values = numbered_texts("item", 2500);
  values[1] = "";
  values[2] = std::string(300'000, 'x');
  for (size_t i = 0; i < 10; ++i) must(queue().put({as_bytes(values[i])}));
  put_all(queue(), {values.begin() + 10, values.end()});

  Batch first = must(queue().take(3));
  Batch rest = must(queue().take(5000));
  EXPECT_EQ(values_of(first), Texts(values.begin(), values.begin() + 3));
  EXPECT_EQ(values_of(rest), Texts(values.begin() + 3, values.end()));
  EXPECT_FALSE(first.items()[0].redelivered);
  EXPECT_EQ(peek(), Texts());
  EXPECT_EQ(finish(first).size() + finish(rest).size(), values.size());
  EXPECT_EQ(finish(first), Texts());
  EXPECT_EQ(stat("objects"), 0);
  EXPECT_EQ(stats().done, values.size());
}

TEST_P(WorkQueue, AnItemThatAnEarlierReleaseBeganIsFinishedAtTheLimitAndStaysDone) {
  start();
  const Queue limited = queue({.limit = 250});
  const std::string value(100, 'x');
  const auto key_of = [](std::string_view part) {
    return wire::PartKey{
        .queue = "job/rollouts", .item = "p", .name = part, .parts = 2, .weak_hash = true}
        .text();
  };
  const auto put = [&](std::string_view part) {
    const QueueItem item{as_bytes(value)};
    return must(limited.put_parts({"p", 2, {&part, 1}, {&item, 1}})[0]);
  };
  put_under_a_queues_key(*client_, key_of("a"), value);
  EXPECT_TRUE(put("b"));
  EXPECT_TRUE(must(client_->contains(key_of("b"))));

  Batch batch = take_exactly(limited, 1);
  ASSERT_EQ(batch.items()[0].parts.size(), 2);
  for (const TakenItem& part : batch.items()[0].parts) EXPECT_EQ(as_text(part.value()), value);
  EXPECT_TRUE(must(batch.done()[0]));
  EXPECT_FALSE(put("a"));
  EXPECT_FALSE(put("b"));
  EXPECT_EQ(peek(), Texts());
  EXPECT_EQ(stats().repeated, 2);
}

TEST_P(WorkQueue, ANodeThatPausesIsSentAnItemOnceAndKeepsNothingOfIt) {
  start();
  put_all(queue(), {"before"});
  node_->pause();
  auto writer = std::async(std::launch::async, [&] { put_all(queue(), {"during"}); });
  EXPECT_EQ(writer.wait_for(1s), std::future_status::timeout);
  kill(node_->pid(), SIGCONT);
  writer.get();
  Batch batch = take_exactly(queue(), 2);
  EXPECT_EQ(finish(batch), (Texts{"before", "during"}));
  EXPECT_EQ(stat("objects"), 0);
}

TEST_P(WorkQueue, HandsBackWhatIsNotDoneAndSaysSo) {
  start();
  put_all(queue(), {"a", "b", "c"});
  must(queue().take(3)).hand_back_unread();
  {
    Batch batch = must(queue().take(3));
    EXPECT_FALSE(batch.items()[0].redelivered);
    EXPECT_TRUE(must(batch.done(std::vector<size_t>{1})[0]));
  }
  Batch again = must(queue().take(3));
  EXPECT_EQ(values_of(again), (Texts{"a", "c"}));
  EXPECT_TRUE(again.items()[0].redelivered);
  again.hand_back();
  EXPECT_EQ(error_code(again.done()[0]), Errc::kLeaseInvalid);
}

TEST_P(WorkQueue, TakersAtOnceShareTheItems) {
  start();
  const Texts values = numbered_texts("item", 2000);
  put_all(queue(), values);
  const auto drain = [&] {
    Texts got;
    const Queue own = must(connect().queue("job/rollouts"));
    for (Batch batch = must(own.take(7)); !batch.items().empty(); batch = must(own.take(7))) {
      EXPECT_EQ(finish(batch), values_of(batch));
      for (std::string& value : values_of(batch)) got.push_back(std::move(value));
    }
    return got;
  };
  auto other = std::async(std::launch::async, drain);
  Texts got = drain();
  for (std::string& value : other.get()) got.push_back(std::move(value));
  EXPECT_EQ(sorted(got), sorted(values));
}

TEST_P(WorkQueue, ALiveTakerKeepsItsItemsAndACrashedOneDoesNot) {
  start({"--lease-ttl", "1s"});
  put_all(queue(), {"kept", "lost"});
  Batch live = must(queue().take(1));
  must(queue().take(1)).abandon();
  Batch returned = take_exactly(queue(), 1);
  EXPECT_EQ(values_of(returned), Texts{"lost"});
  EXPECT_TRUE(returned.items()[0].redelivered);
  EXPECT_EQ(peek({.wait = 2s}), Texts());
  EXPECT_EQ(finish(live), Texts{"kept"});
}

TEST_P(WorkQueue, RenewsWhatATakeGetsAfterAnItemThatItCouldNotRead) {
  start({"--lease-ttl", "1s"});
  put_all(queue(), {"cleared"});
  int rounds = 0;
  std::array<std::byte, 16> buffer{};
  const auto buffers = [&](std::span<TakenItem> items) {
    items[0].data = buffer.data();
    if (++rounds == 1) must(queue().clear());
  };
  auto taken = std::async(std::launch::async, [&] {
    return must(queue().take(1, {.wait = kPatience, .buffers = buffers}));
  });
  ASSERT_TRUE(eventually([&] { return stats().takers == 1; }));
  std::this_thread::sleep_for(500ms);  // Past the time of the first renewal.
  put_all(queue(), {"kept"});
  Batch batch = taken.get();
  EXPECT_EQ(peek({.wait = 3s}), Texts());
  EXPECT_EQ(finish(batch), Texts{"kept"});
}

TEST_P(WorkQueue, ATakeThatWaitsThroughARestartHasEachItemOnce) {
  start_durable();
  put_all(queue(), {"a", "b"});
  auto taken = std::async(std::launch::async, [&] { return take_exactly(queue(), 3); });
  ASSERT_TRUE(eventually([&] { return stats().takers == 1; }));
  node_->kill();
  node_->restart();
  ASSERT_TRUE(eventually([&] { return stats().taken > 0; }));
  put_all(queue(), {"c"});
  EXPECT_EQ(values_of(taken.get()), (Texts{"a", "b", "c"}));
}

TEST_P(WorkQueue, CountsDeliveriesThroughRestarts) {
  start_durable();
  const Queue strict = queue({.max_deliveries = 2});
  put_all(strict, {"a"});
  for (int delivery = 0; delivery < 2; ++delivery) {
    take_exactly(strict, 1).hand_back();
    node_->kill();
    node_->restart();
  }
  EXPECT_EQ(values_of(must(strict.take(1, {.wait = 200ms}))), Texts());
  EXPECT_EQ(stats().set_aside, 1);
}

TEST_P(WorkQueue, AShortBatchCountsOnlyIfItWasTried) {
  start();
  const Queue strict = queue({.max_deliveries = 1});
  const auto poll = [&] { return must(strict.take(2, {.at_least = 2})); };
  put_all(strict, {"a"});
  EXPECT_FALSE(poll().items()[0].redelivered);
  ASSERT_EQ(stats().set_aside, 0);
  EXPECT_TRUE(poll().items()[0].redelivered);
  const auto train = [&] {
    const Batch batch = poll();
    throw std::bad_alloc();
  };
  EXPECT_THROW(train(), std::bad_alloc);
  EXPECT_EQ(stats().set_aside, 1);
}

TEST_P(WorkQueue, CountsAsExpiredWhatATtlOrARemoveTakes) {
  start();
  must(queue().put({}, {.ttl = 50ms}));
  EXPECT_TRUE(eventually([&] { return stats().expired == 1; }));
  put_all(queue(), {"a"});
  must(queue().clear());
  EXPECT_EQ(stats().expired, 2);
}

TEST_P(WorkQueue, AnItemThatItsTakerHasNoMemoryForIsSetAside) {
  start();
  const Queue strict = queue({.max_deliveries = 1});
  put_all(strict, {"too large", "small"});
  const auto buffers = [](std::span<TakenItem> items) { items[0].too_large = true; };
  EXPECT_EQ(error_code(strict.take(1, {.buffers = buffers})), Errc::kInvalidArgument);
  EXPECT_EQ(values_of(take_exactly(strict, 1)), Texts{"small"});
}

TEST_P(WorkQueue, ATakeWhoseCallerHasNoBufferUsesNoDelivery) {
  start();
  put_all(queue(), {"a"});
  const auto no_memory = [](std::span<TakenItem> /*items*/) { throw std::bad_alloc(); };
  EXPECT_THROW((void)queue().take(1, {.buffers = no_memory}), std::bad_alloc);
  EXPECT_FALSE(take_exactly(queue(), 1).items()[0].redelivered);
}

TEST_P(WorkQueue, ATakeThatCannotStartItsRenewerLeasesNothing) {
  start({"--lease-ttl", "1s"});
  put_all(queue(), {"a"});
  pthread_attr_t usual;
  pthread_attr_t vast;
  pthread_getattr_default_np(&usual);
  pthread_attr_init(&vast);
  pthread_attr_setstacksize(&vast, size_t{1} << 60);
  pthread_setattr_default_np(&vast);
  const absl::Cleanup restore = [&] { pthread_setattr_default_np(&usual); };
  EXPECT_EQ(error_code(queue().take(1)), Errc::kUnavailable);
  pthread_setattr_default_np(&usual);
  const Batch batch = take_exactly(queue(), 1);
  EXPECT_FALSE(batch.items()[0].redelivered);
  EXPECT_EQ(peek({.wait = 2s}), Texts());
}

TEST_P(WorkQueue, AnItemThatComesAloneDoesNotGiveWayToOthers) {
  start();
  const Queue strict = queue({.max_deliveries = 2});
  put_all(strict, {"suspect", "sound"});
  Batch failing = take_exactly(strict, 1);
  auto taken = std::async(std::launch::async,
                          [&] { return must(strict.take(2, {.wait = kPatience, .at_least = 2})); });
  ASSERT_TRUE(eventually([&] { return stats().takers == 1; }));
  failing.hand_back();
  EXPECT_EQ(values_of(taken.get()), Texts{"suspect"});
  EXPECT_FALSE(take_exactly(strict, 1).items()[0].redelivered);
}

using WorkQueueByTcp = TcpNodeTest;

// Writes that a test holds back, and sends when it likes.
class LateWrites : public TcpNodeTest {
 protected:
  void SetUp() override {
    start();
    queue_ = must(client_->queue("q"));
    raw_.emplace(node_->address(), wire::Role::kControl);
  }
  Version floor_now() const { return Raw(node_->address(), wire::Role::kControl).welcome().ticks; }
  wire::Status put_item(Version floor) const {
    const wire::Put put{
        .id = 1, .floor = floor, .key = key_, .size = 1, .retention = {.keep = true}};
    return raw_->call(put, Raw::payload("x")).header.status;
  }
  wire::Status ask_about(std::string_view standby) const {
    const Raw peer(node_->address(), wire::Role::kPeer);
    return peer.call(wire::Supersede{.key = key_, .standby = hash_key(standby)}).header.status;
  }

  const std::string key_ = wire::ItemKey{.queue = "q"}.in(0, Hashing::kByGroup);
  std::optional<Queue> queue_;
  std::optional<Raw> raw_;
};

TEST_F(LateWrites, AnAttemptToPutAnItemCannotLandAfterAClear) {
  const Version before = floor_now();
  must(queue_->clear());
  EXPECT_EQ(put_item(before), wire::Status::kStale);
  put_all(*queue_, {"later"});
  EXPECT_EQ(must(queue_->stats()).ready, 1);
}

TEST_F(LateWrites, AnAttemptToPutAnItemCannotLandAfterItsJobIsRemoved) {
  const Version before = floor_now();
  must(client_->remove_prefix("q"));
  EXPECT_EQ(put_item(before), wire::Status::kStale);
}

TEST_F(LateWrites, NoRemoveTakesTheReceiptThatNamesAStandby) {
  const Version before = floor_now();
  ASSERT_EQ(ask_about("first"), wire::Status::kOk);
  EXPECT_EQ(must(client_->remove_prefix("q/")), 0);
  EXPECT_FALSE(must(client_->remove(key_)));
  EXPECT_TRUE(must(client_->list("q/")).objects.empty());
  EXPECT_EQ(put_item(before), wire::Status::kStale);
  EXPECT_EQ(ask_about("second"), wire::Status::kExists);
}

// Putting the item again stands for a merge that overrules the first removal.
TEST_F(LateWrites, ARetryOfADoneDoesNotSucceedBesideAnothersReceipt) {
  const Version first = floor_now();
  ASSERT_EQ(put_item(first), wire::Status::kOk);
  ASSERT_TRUE(eventually([&] {
    return raw_->call(wire::Finish{.id = 7, .floor = first, .key = key_}).header.status ==
           wire::Status::kOk;
  }));
  put_under_a_queues_key(*client_, key_, "x");
  Batch batch = take_exactly(*queue_, 1);
  ASSERT_EQ(finish(batch).size(), 1);
  const wire::Finish retry{.id = 7, .floor = floor_now(), .first_floor = first, .key = key_};
  EXPECT_EQ(raw_->call(retry).header.status, wire::Status::kExists);
}

TEST_F(WorkQueueByTcp, ATakerThatCannotFetchFailsAndUsesNoDelivery) {
  start({"--max-connections", "16"}, {.timeout = 1s});
  const Queue queue = must(client_->queue("q", {.max_deliveries = 2}));
  put_all(queue, {"a"});
  std::deque<Raw> crowd;
  while (crowd.size() < 32) {
    try {
      crowd.emplace_back(node_->address(), wire::Role::kControl);
    } catch (const std::exception&) {
      break;
    }
  }
  EXPECT_EQ(error_code(queue.take(1)), Errc::kUnavailable);
  crowd.clear();
  EXPECT_FALSE(take_exactly(queue, 1).items()[0].redelivered);
}

// A writer that gave up would choose a new key, and in a cluster a node that has no share of the
// limit.
TEST_F(WorkQueueByTcp, APutKeepsItsPlaceWhileARemovalShutsItOutAgainAndAgain) {
  const std::string listen = must(wire::bind_tcp(own_host() + ":0")).address.text();
  const std::string some_key = wire::ItemKey{.queue = "q"}.in(0, Hashing::kByGroup);
  Mutex mutex;
  Texts attempts;
  Proxy proxy;
  proxy.meddle = [&](std::span<char> piece, bool is_request) {
    const std::string_view text(piece.data(), piece.size());
    const size_t key_at = text.find(wire::queue_prefix("q"));
    if (!is_request || key_at == std::string_view::npos) return;
    const Lock lock(mutex);
    attempts.emplace_back(text.substr(key_at, some_key.size()));
    if (attempts.size() < 5) Raw(listen, wire::Role::kControl).call(wire::List{.prefix = "q/"});
  };
  proxy.forward_to(listen);
  start({"--listen", listen, "--advertise", proxy.address()});
  const Client writer = must(Client::open(proxy.address(), {.transport = Transport::kTcp}));
  put_all(must(writer.queue("q")), {"item"});
  const Lock lock(mutex);
  EXPECT_EQ(attempts, Texts(5, attempts.at(0)));
}

TEST_F(WorkQueueByTcp, ALargePutKeepsItsPlaceHoweverLongItsRoomTakes) {
  start();
  const Queue queue = must(client_->queue("q", {.limit = 4 * kKiB}));
  const std::string large(4 * kKiB, 'x');
  put_all(queue, {"first"});
  auto writer = std::async(std::launch::async,
                           [&] { return queue.put({as_bytes(large)}, {.wait = kPatience}); });
  std::this_thread::sleep_for(300ms);
  const Duration longer_than_a_park = wire::kLongestPark + 1s;
  EXPECT_EQ(error_code(queue.put({as_bytes("small")}, {.wait = longer_than_a_park})), Errc::kFull);
  must(queue.clear());
  must(writer.get());
}

TEST_P(WorkQueue, IsNeverEvictedAndMakesWritersWaitForDone) {
  start();
  const std::string large(kMost, 'x');
  put_all(queue(), {"small"});
  flood();
  must(queue().put({as_bytes(large)}));
  EXPECT_EQ(error_code(queue().put({as_bytes(large)})), Errc::kFull);
  auto writer = std::async(std::launch::async,
                           [&] { return queue().put({as_bytes(large)}, {.wait = kPatience}); });
  ASSERT_TRUE(stat_becomes("room_waiters", 1));
  Batch batch = must(queue().take(5));
  EXPECT_EQ(finish(batch), (Texts{"small", large}));
  EXPECT_EQ(error_text(writer.get()), "no error");
}

TEST_P(WorkQueue, StaysWithinItsLimitAndLeavesRoomForOthers) {
  start();
  const Queue limited = queue({.limit = 10 * kKiB});
  const std::string value(kKiB, 'x');
  put_all(limited, Texts(10, value));
  EXPECT_CONTAINS(error_text(limited.put({as_bytes(value)})), "at its limit");
  EXPECT_EQ(error_code(limited.put({as_bytes(std::string(kMiB, 'x'))})), Errc::kInvalidArgument);
  auto writer = std::async(std::launch::async,
                           [&] { return limited.put({as_bytes(value)}, {.wait = kPatience}); });
  EXPECT_EQ(writer.wait_for(100ms), std::future_status::timeout);
  EXPECT_TRUE(fits(kMost));
  Batch batch = must(limited.take(1));
  finish(batch);
  EXPECT_EQ(error_text(writer.get()), "no error");
  EXPECT_EQ(stats().bytes, 10 * kKiB);
}

TEST_P(WorkQueue, DropsWhatIsStaleOrExpiredAndCountsIt) {
  start();
  must(queue().put({as_bytes("brief")}, {.ttl = 1ms}));
  put_all(queue(), numbered_texts("old", 1500), 39);
  put_all(queue(), {"fresh"}, 40);
  put_all(queue(), {"no step"});
  ASSERT_TRUE(eventually([&] { return stats().expired == 1; }));
  Batch batch = must(queue().take(5, {.min_step = 40}));
  EXPECT_EQ(values_of(batch), (Texts{"fresh", "no step"}));
  EXPECT_EQ(batch.items()[0].step, 40);
  EXPECT_EQ(stats().dropped, 1500);
  EXPECT_EQ(stat("objects"), 2);
}

TEST_P(WorkQueue, SetsAsideAnItemThatKeepsFailingButNotItsNeighbours) {
  start();
  const Queue strict = queue({.max_deliveries = 4});
  put_all(strict, {"a", "poison", "b"});
  Texts finished;
  int failures = 0;
  for (;;) {
    Batch batch = must(strict.take(10));
    if (batch.items().empty()) break;
    if (std::ranges::count(values_of(batch), "poison") > 0) {
      ++failures;
    } else {
      finished.push_back(finish(batch).at(0));
    }
  }
  EXPECT_EQ(failures, 4);
  EXPECT_EQ(finished, (Texts{"a", "b"}));
  EXPECT_EQ(peek({.set_aside = true}), Texts{"poison"});
  EXPECT_EQ(stats().set_aside, 1);
}

TEST_P(WorkQueue, WaitingTakersAreServedInTurn) {
  start();
  std::vector<std::future<Texts>> takers;
  for (uint64_t waiting = 1; waiting <= 3; ++waiting) {
    takers.push_back(std::async(std::launch::async, [&] {
      Batch batch = take_exactly(queue(), 1);
      return finish(batch);
    }));
    ASSERT_TRUE(eventually([&] { return stats().takers == waiting; }));
  }
  for (size_t i = 0; i < takers.size(); ++i) {
    put_all(queue(), {numbered("item", i)});
    EXPECT_EQ(takers[i].get(), Texts{numbered("item", i)});
  }
}

TEST_P(WorkQueue, AnInterruptedTakeHandsBackWhatItHad) {
  start();
  put_all(queue(), {"a"});
  const Client client = connect({.interrupted = [&] { return stats().takers == 1; }});
  const Queue own = must(client.queue("job/rollouts"));
  EXPECT_EQ(error_code(own.take(2, {.wait = kPatience, .at_least = 2})), Errc::kInterrupted);
  EXPECT_FALSE(take_exactly(queue(), 1).items()[0].redelivered);
  EXPECT_TRUE(eventually([&] { return stats().takers == 0; }));
}

TEST_P(WorkQueue, OutlivesItsNodeAndOnlyOneDoneSucceeds) {
  start_durable();
  const Texts values = numbered_texts("item", 20);
  put_all(queue(), {values.begin(), values.begin() + 10});
  std::this_thread::sleep_for(100ms);  // A restart keeps the order only to a tick of the node's.
  put_all(queue(), {values.begin() + 10, values.end()});
  Batch before = take_exactly(queue(), 5);
  // This taker will lose its lease, and finish its item all the same.
  constexpr uint64_t kClaim = 7;
  const wire::Take take{"job/rollouts", wire::Take::Via::kSweep, 0, 1, kClaim, 1, 0, 10};
  wire::Delivery lost;
  ASSERT_TRUE(wire::decode(Raw(node_->address(), wire::Role::kControl).call(take).body, lost));
  node_->kill();
  node_->restart();
  Batch rest = take_exactly(queue(), 14);
  EXPECT_EQ(values_of(rest), Texts(values.begin() + 6, values.end()));
  EXPECT_TRUE(std::ranges::none_of(rest.items(), &TakenItem::redelivered));
  EXPECT_EQ(peek({.wait = 200ms}), Texts());

  const Raw raw(node_->address(), wire::Role::kControl);
  const wire::ItemId item{lost.items.at(0).partition, lost.items.at(0).grant.version};
  raw.call(wire::Hold{take.queue, {{item, kClaim}}});
  Batch after = take_exactly(queue(), 1);
  EXPECT_EQ(values_of(after), Texts{values[5]});
  EXPECT_TRUE(after.items()[0].redelivered);
  const wire::Finish done{0, 1, raw.welcome().ticks, 0, lost.items.at(0).key};
  EXPECT_EQ(raw.call(done).header.status, wire::Status::kOk);
  EXPECT_EQ(finish(after), Texts());
  EXPECT_EQ(finish(before), Texts(values.begin(), values.begin() + 5));
  EXPECT_EQ(finish(rest), values_of(rest));
  EXPECT_EQ(stat("payload_bytes"), 0);
}

TEST_P(WorkQueue, AClaimThatIsAbandonedAfterARestartWasNoDelivery) {
  start_durable();
  put_all(queue(), {"item"});
  constexpr uint64_t kClaim = 7;
  const wire::Take take{"job/rollouts", wire::Take::Via::kSweep, 0, 1, kClaim, 1, 0, 10};
  Raw(node_->address(), wire::Role::kControl).call(take);
  node_->kill();
  node_->restart();
  EXPECT_EQ(peek({.wait = 200ms}), Texts());
  Raw(node_->address(), wire::Role::kControl).call(wire::Hold{take.queue, {}, {kClaim}});
  EXPECT_FALSE(take_exactly(queue(), 1).items()[0].redelivered);
}

TEST_P(WorkQueue, AnswersATakeThatWouldWaitForOlderItemsThanItHas) {
  start();
  put_all(queue(), {"young"});
  const wire::Take take{.queue = "job/rollouts",
                        .taker = 1,
                        .claim = 1,
                        .count = 1,
                        .max_deliveries = 1,
                        .wait = wire::kLongestPark,
                        .least_age = 1h};
  const Time began = boot_time();
  EXPECT_EQ(Raw(node_->address(), wire::Role::kControl).call(take).header.status,
            wire::Status::kOk);
  EXPECT_LT(boot_time() - began, wire::kLongestPark);
}

TEST_P(WorkQueue, GoesWithItsPrefixAndNoOtherQueueDoes) {
  start();
  const Queue nested = must(client_->queue("job/rollouts/hard"));
  put_all(queue(), {"a"});
  put_all(nested, {"b"});
  must(queue().clear());
  EXPECT_EQ(peek(), Texts());
  EXPECT_EQ(values_of(must(nested.take(1))), Texts{"b"});
  EXPECT_EQ(must(client_->remove_prefix("job/")), 1);
  EXPECT_EQ(must(nested.stats()).ready, 0);
}

TEST_P(WorkQueue, AForkedChildHoldsNothingOfItsParents) {
#ifdef __SANITIZE_THREAD__
  GTEST_SKIP() << "TSan cannot start a thread in the child of a process that has several";
#endif
  start();
  put_all(queue(), {"parent's", "child's"});
  std::optional<Batch> batch = must(queue().take(1));
  EXPECT_TRUE(in_child_process([&] {
    const bool refused = error_code(batch->done()[0]) == Errc::kLeaseInvalid;
    batch.reset();
    return refused && peek() == Texts{"child's"};
  }));
  EXPECT_EQ(finish(*batch), Texts{"parent's"});
}

TEST_P(WorkQueue, RefusesBadArguments) {
  start();
  EXPECT_EQ(error_code(client_->queue("")), Errc::kInvalidArgument);
  EXPECT_EQ(error_code(client_->queue("q", {.max_deliveries = 0})), Errc::kInvalidArgument);
  EXPECT_EQ(error_code(queue().take(0)), Errc::kInvalidArgument);
  EXPECT_EQ(error_code(queue().take(1, {.at_least = 2})), Errc::kInvalidArgument);
  EXPECT_EQ(error_code(queue().take(1, {.wait = -1s})), Errc::kInvalidArgument);
  EXPECT_EQ(error_code(queue().put({}, {.ttl = -1s})), Errc::kInvalidArgument);
  EXPECT_CONTAINS(error_text(queue().put({as_bytes(std::string(2 * kMemory, 'x'))})), "larger");
}

}  // namespace
}  // namespace leasehold::support
