// The promises of a work queue, across nodes and through their faults.
#include <future>
#include <set>

#include "cluster.h"
#include "support/queues.h"
#include "support/raw.h"
#include "wire/map_changes.h"
#include "wire/queue_messages.h"

namespace leasehold::support {
namespace {

class QueueAcrossNodes : public ClusterTest {
 protected:
  // Each client has a home of its own choosing, so a dozen of them use every node.
  Queue new_client(const QueueOptions& options = {}) const {
    const Client client = must(Client::open(nodes_[0]->address() + "," + nodes_[1]->address(),
                                            {.transport = Transport::kTcp}));
    return must(client.queue("rollouts", options));
  }
  QueueStats stats() const { return must(new_client().stats()); }

  // The nodes that have the only item, its head first.
  std::vector<size_t> holders() {
    std::vector<size_t> nodes;
    for (size_t node = 0; node < nodes_.size(); ++node) {
      const bool heads = stat(node, "queue_items") > 0;
      if (stat(node, "objects") > 0) nodes.insert(heads ? nodes.begin() : nodes.end(), node);
    }
    return nodes;
  }

  QueueStats inspect(size_t node) const {
    wire::Inspection seen;
    const Raw raw(nodes_[node]->address(), wire::Role::kControl);
    EXPECT_TRUE(wire::decode(raw.insist(wire::Inspect{"rollouts"}).body, seen));
    return seen.stats;
  }

  PartitionMap map_of(size_t node) const {
    wire::MapReply reply;
    const Raw raw(nodes_[node]->address(), wire::Role::kControl);
    EXPECT_TRUE(reply.decode(raw.call(wire::MapRequest{}).body));
    return reply.map;
  }

  bool is_whole(size_t node) const {
    return std::ranges::all_of(map_of(node).partitions, [](const Partition& each) {
      return each.chain.size() == 2 && each.chain[1].state == CopyState::kInSync;
    });
  }

  // Stores items as a writer on that node's host would.
  void put_on(size_t node, size_t count) {
    PartitionMap map;
    auto partition = map.partitions.end();
    ASSERT_TRUE(eventually([&] {
      map = map_of(node);
      partition = std::ranges::find_if(map.partitions, [&](const Partition& each) {
        return map.members[each.chain[0].member].address == nodes_[node]->address();
      });
      return partition != map.partitions.end();
    }));
    while (count-- > 0) {
      const wire::ItemKey key{.queue = "rollouts", .id = ++items_};
      put_under_a_queues_key(*client_, key.in(partition - map.partitions.begin(), map.hashing),
                             "item");
    }
  }

  // Whether this done is the one that succeeds.
  bool finish_by_key(const wire::Delivered& item) const {
    wire::Status status{};
    EXPECT_TRUE(eventually([&] {
      const size_t up = nodes_[0]->ready() ? 0 : 1;
      const PartitionMap map = map_of(up);
      const Partition& partition = map.partitions[item.partition];
      const Raw raw(map.members[partition.chain[0].member].address, wire::Role::kControl);
      const Version floor = first_version(partition.term) + raw.welcome().ticks;
      status = raw.call(wire::Finish{partition.term, 1, floor, 0, item.key}).header.status;
      return status == wire::Status::kOk || status == wire::Status::kExists ||
             status == wire::Status::kAbsent;
    }));
    return status == wire::Status::kOk;
  }

  // Finishes items until there have been `count`, and no more can come.
  Texts drain(size_t count) const {
    const Queue queue = new_client();
    Texts finished;
    EXPECT_TRUE(eventually([&] {
      const bool settled = stats().standbys == 0;
      Batch batch = must(queue.take(500, {.wait = 50ms}));
      for (std::string& value : finish(batch)) finished.push_back(std::move(value));
      return finished.size() >= count && settled && stats().bytes == 0;
    }));
    return sorted(finished);
  }

 private:
  uint64_t items_ = 0;
};

TEST_F(QueueAcrossNodes, BringsTakersAndItemsOfAnyNodeTogether) {
  start(4);
  std::vector<Queue> writers;
  while (writers.size() < 12) writers.push_back(new_client());
  const Queue taker = new_client();
  // A call that waits this long takes a node for silent. A put then leaves a standby and a receipt.
  bool met_a_stall = false;
  size_t stalled_rounds = 0;
  const auto timed = [&](const std::function<void()>& call) {
    const Time began = boot_time();
    call();
    met_a_stall |= boot_time() - began >= 200ms;
  };
  const auto put_and_confirm = [](const Queue& writer, const std::string& value) {
    put_all(writer, {value});
    must(writer.stats());  // It follows the confirmation, which nothing else waits for.
  };
  for (const Queue& writer : writers) {
    must(writer.stats());  // So that it is connected.
    auto taken = std::async(std::launch::async, [&] {
      Batch batch = take_exactly(taker, 1);
      return finish(batch);
    });
    ASSERT_TRUE(eventually([&] { return stats().takers == 1; }));
    timed([&] { put_and_confirm(writer, "for one that waits"); });
    EXPECT_EQ(taken.get().size(), 1);
    timed([&] { put_and_confirm(writer, "for one that does not"); });
    std::optional<Batch> batch;
    timed([&] { batch = must(taker.take(1)); });
    if (met_a_stall && batch->items().empty()) batch = take_exactly(taker, 1);
    EXPECT_EQ(finish(*batch).size(), 1);
    stalled_rounds += std::exchange(met_a_stall, false) ? 1 : 0;
  }
  EXPECT_LE(stalled_rounds, writers.size() / (kSanitized ? 1 : 2));
  EXPECT_TRUE(stalled_rounds > 0
                  ? eventually([&] { return total("objects") == total("queue_receipts"); })
                  : total("objects") == 0);

  for (const Queue& writer : writers) put_all(writer, numbered_texts("item", 10));
  EXPECT_EQ(drain(120).size(), 120);
}

TEST_F(QueueAcrossNodes, StarvesNoItemWhileATakerHasPlentyAtHome) {
  start(4);
  for (int i = 0; i < 12; ++i) put_all(new_client(), {"old"});
  const Queue own = new_client();
  size_t old = 0;
  EXPECT_TRUE(eventually([&] {
    put_all(own, {"new", "new"});
    Batch batch = must(own.take(1));
    old += std::ranges::count(finish(batch), "old");
    return old == 12;
  }));
}

TEST_F(QueueAcrossNodes, KeepsOneLimitForAllWriters) {
  start(3);
  const std::string value(kKiB, 'x');
  size_t stored = 0;
  for (int i = 0; i < 12; ++i)
    stored += new_client({.limit = 5 * kKiB}).put({as_bytes(value)}).ok() ? 1 : 0;
  EXPECT_EQ(stored, 5);
}

TEST_F(QueueAcrossNodes, DeliversAgainAfterAFailoverAndOneDoneSucceeds) {
  start(3, {"--lease-ttl", "2s"});
  put_all(new_client(), {"item"});
  // A taker that renews nothing, and so loses its lease.
  const size_t head = holders().at(0);
  wire::Take take{"rollouts", wire::Take::Via::kSweep, 0, 1, 1, 1, 0, 10};
  wire::Delivery before;
  const Raw raw(nodes_[head]->address(), wire::Role::kControl);
  ASSERT_TRUE(wire::decode(raw.insist(take).body, before));
  nodes_[head]->kill();
  Batch after = take_exactly(new_client(), 1);
  EXPECT_TRUE(after.items()[0].redelivered);
  auto other = std::async(std::launch::async, [&] { return finish_by_key(before.items.at(0)); });
  EXPECT_EQ(finish(after).size() + (other.get() ? 1 : 0), 1);
}

// A taker goes on asking for its whole timeout, unless the answer is one that cannot change.
TEST_F(QueueAcrossNodes, ARetryOfADoneFromBeforeAMergeGetsAFinalAnswer) {
  durable_ = true;
  start(4);
  put_all(new_client(), {"item"});
  const std::vector<size_t> chain = holders();
  const std::string key = take_exactly(new_client(), 1).items()[0].key;
  Version first_floor = 0;
  const auto send_done = [&] {
    const PartitionMap map = map_of(chain[0]);
    const Partition& partition = map.partitions[Key(key).partition()];
    const Raw raw(map.members[partition.chain.at(0).member].address, wire::Role::kControl);
    const Version floor = first_version(partition.term) + raw.welcome().ticks;
    const auto reply = raw.call(wire::Finish{partition.term, 1, floor, first_floor, key});
    if (first_floor == 0 && reply.header.status == wire::Status::kOk) first_floor = floor;
    return reply.header.status;
  };
  ASSERT_TRUE(eventually([&] { return send_done() == wire::Status::kOk; }));
  const std::string neighbour =
      wire::ItemKey{.queue = "other"}.in(Key(key).partition(), Hashing::kByGroup);
  ASSERT_EQ(get(neighbour), std::nullopt);  // The client needs the map before its only seed dies.
  for (const size_t node : chain) nodes_[node]->pause();
  for (const size_t node : chain) nodes_[node]->kill();
  put_under_a_queues_key(*client_, neighbour, "on fresh copies");
  for (const size_t node : chain) nodes_[node]->launch();
  ASSERT_TRUE(eventually([&] { return settled(); }));
  wire::Status status{};
  EXPECT_TRUE(eventually([&] { return (status = send_done()) == wire::Status::kTooOld; }))
      << int(status);
}

TEST_F(QueueAcrossNodes, LeavesAnItemWithItsTakerWhenItsHeadIsKilled) {
  start(3, {"--lease-ttl", "8s"});
  const Queue queue = new_client();
  put_all(queue, {"item"});
  Batch batch = take_exactly(queue, 1);
  nodes_[holders().at(0)]->kill();
  ASSERT_TRUE(eventually([&] { return queue.stats().ok(); }));
  EXPECT_EQ(values_of(must(new_client().take(1, {.wait = 2s}))), Texts());
  batch.hand_back();
  batch = take_exactly(new_client(), 1);
  EXPECT_TRUE(batch.items()[0].redelivered);
  EXPECT_EQ(finish(batch), Texts{"item"});
}

TEST_F(QueueAcrossNodes, FreesAnItemThatIsHandedBackToADeadHeadByATakerThatThenLeaves) {
  start(3, {"--lease-ttl", "10m"});
  put_on(2, 1);
  {
    const Batch batch = take_exactly(new_client(), 1);
    nodes_[2]->kill();
  }
  Batch batch = take_exactly(new_client(), 1);
  EXPECT_EQ(finish(batch), Texts{"item"});
}

TEST_F(QueueAcrossNodes, FreesAnItemWhoseHeadWentSilentOnATakerThatThenLeaves) {
  const auto delivered = std::make_shared<std::atomic<bool>>(false);
  proxies_.emplace_back().meddle = [this, delivered](std::span<char> piece, bool is_request) {
    const std::string_view text(piece.data(), piece.size());
    if (is_request || text.find("/~queue/") == std::string_view::npos || delivered->exchange(true))
      return;
    nodes_[0]->pause();
    std::ranges::fill(piece, 0);
  };
  start(3, {"--lease-ttl", "10m"});
  put_on(0, 1);
  ASSERT_TRUE(eventually([&] {
    std::ignore = new_client().take(1);
    return delivered->load();
  }));
  nodes_[0]->kill();
  Batch batch = take_exactly(new_client(), 1);
  EXPECT_EQ(finish(batch), Texts{"item"});
}

TEST_F(QueueAcrossNodes, LeavesAnItemWithItsTakerWhenItsHeadIsDrained) {
  start(3, {"--lease-ttl", "2s"});
  const Queue queue = new_client();
  put_all(queue, {"item"});
  Batch batch = take_exactly(queue, 1);
  const size_t head = holders().at(0);
  auto rival = std::async(std::launch::async, [&] {
    const Queue own = new_client();
    size_t stolen = 0;
    EXPECT_TRUE(eventually([&] {
      stolen += must(own.take(1, {.wait = 20ms})).items().size();
      return stat(head, "objects") == 0;
    }));
    return stolen + must(own.take(1, {.wait = 3s})).items().size();
  });
  must(client_->admin(R"({"op": "drain", "node": ")" + nodes_[head]->address() + R"("})"));
  EXPECT_EQ(rival.get(), 0);
  EXPECT_EQ(finish(batch), Texts{"item"});
}

TEST_F(QueueAcrossNodes, ASilentNodeHoldsUpNoRenewalsOnOthers) {
  start(2, {"--lease-ttl", "2s"});
  put_on(0, 60);
  put_on(1, 1);
  const Queue queue = new_client();
  std::vector<Batch> batches;
  while (batches.size() < 61) batches.push_back(take_exactly(queue, 1));
  const Swamped swamped(*nodes_[0]);
  for (const Time end = boot_time() + 4s; boot_time() < end; std::this_thread::sleep_for(50ms))
    ASSERT_EQ(inspect(1).ready, 0);
  for (Batch& batch : batches) batch.abandon();
}

TEST_F(QueueAcrossNodes, RenewsEachItemByItsOwnHeadsTtl) {
  start(2);
  add_nodes(1, {"--lease-ttl", "1s"});
  const Queue queue = new_client();
  put_on(0, 1);
  auto taken = std::async(std::launch::async, [&] { return take_exactly(queue, 2); });
  ASSERT_TRUE(eventually([&] { return stats().taken == 1; }));
  put_on(2, 1);
  const Batch batch = taken.get();
  EXPECT_EQ(values_of(must(new_client().take(2, {.wait = 3s}))), Texts());
}

TEST_F(QueueAcrossNodes, AClientWithAnOldMapCountsTheItemsOfANewNode) {
  start(2);
  const Queue idle = new_client();
  ASSERT_EQ(must(idle.stats()).ready, 0);
  add_nodes(1);
  put_on(2, 5);
  EXPECT_EQ(must(idle.stats()).ready, 5);
}

TEST_F(QueueAcrossNodes, ATakeFindsTheItemsOfANodeThatWasSilentForAMoment) {
  start(2);
  for (const size_t node : {0, 1}) {
    for (const Duration wait : {0ms, 500ms}) {
      const Queue queue = new_client();
      ASSERT_EQ(must(queue.stats()).ready, 0);
      {
        const Swamped swamped(*nodes_[node]);
        ASSERT_EQ(values_of(must(queue.take(1))), Texts());
      }
      put_on(node, 1);
      ASSERT_TRUE(eventually([&] { return stats().oldest > 0s; }));
      Batch batch = must(queue.take(1, {.wait = wait}));
      ASSERT_EQ(finish(batch).size(), 1);
    }
  }
}

TEST_F(QueueAcrossNodes, LeavesAnItemAsideWhenItsHeadIsDrained) {
  start(3);
  const Queue strict = new_client({.max_deliveries = 1});
  put_on(0, 1);
  take_exactly(strict, 1).hand_back();
  must(client_->admin(R"({"op": "drain", "node": ")" + nodes_[0]->address() + R"("})"));
  ASSERT_TRUE(eventually([&] { return stat(0, "objects") == 0; }));
  EXPECT_EQ(values_of(must(strict.take(1, {.wait = 2s}))), Texts());
  EXPECT_EQ(stats().set_aside, 1);
}

TEST_F(QueueAcrossNodes, LeavesAnItemAsideThroughTwoFailovers) {
  start(4);
  const Queue strict = new_client({.max_deliveries = 1});
  put_on(2, 1);
  take_exactly(strict, 1).hand_back();
  std::set<size_t> up{0, 1, 2, 3};
  for (int failover = 0; failover < 2; ++failover) {
    ASSERT_TRUE(eventually([&] {
      return std::ranges::count_if(up, [&](size_t node) { return stat(node, "objects") > 0; }) ==
                 2 &&
             is_whole(*up.begin());
    }));
    EXPECT_EQ(values_of(must(strict.take(1, {.wait = 1s}))), Texts());
    const size_t head = *std::ranges::find_if(up, [&](size_t node) { return inspect(node).bytes; });
    nodes_[head]->kill();
    up.erase(head);
    ASSERT_TRUE(eventually([&] { return must(strict.stats()).taken == 0; }));
    ASSERT_EQ(must(strict.stats()).set_aside, 1);
  }
}

class QueueFault : public QueueAcrossNodes, public testing::WithParamInterface<size_t> {};
INSTANTIATE_TEST_SUITE_P(OfTheHeadAndOfTheCopy, QueueFault, testing::Values(0, 1));

// The node stays swamped until the puts are acknowledged, so they have not waited for it. It then
// stores the first attempts after all.
TEST_P(QueueFault, DoesNotHoldUpAPutWhichStillTakesEffectOnce) {
  start(4);
  const Queue queue = new_client();
  put_all(queue, {"first"});
  const size_t node = holders().at(GetParam());
  Texts values{"first"};
  {
    const Swamped swamped(*nodes_[node]);
    for (int batch = 0; batch < 20; ++batch) {
      const Texts more = numbered_texts(numbered("batch", batch) + "-", 5);
      put_all(queue, more);
      values.insert(values.end(), more.begin(), more.end());
    }
  }
  EXPECT_EQ(drain(values.size()), sorted(values));
  EXPECT_GT(total("puts"), 2 * values.size());
}

TEST_P(QueueFault, LosesAndRepeatsNothingWhenANodeIsKilledUnderLoad) {
  start(4);
  const Queue queue = new_client();
  put_all(queue, {"first"});
  const size_t node = holders().at(GetParam());
  std::atomic<size_t> batches = 0;
  std::atomic<bool> writing = true;
  auto writer = std::async(std::launch::async, [&] {
    Texts values{"first"};
    for (; writing; ++batches) {
      const Texts more = numbered_texts(numbered("batch", batches) + "-", 5);
      put_all(queue, more);
      values.insert(values.end(), more.begin(), more.end());
      std::this_thread::sleep_for(1ms);
    }
    return values;
  });
  auto taker = std::async(std::launch::async, [&] {
    Texts finished;
    for (const Queue own = new_client(); writing;) {
      Batch batch = must(own.take(8, {.wait = 20ms}));
      for (std::string& value : finish(batch)) finished.push_back(std::move(value));
    }
    return finished;
  });
  EXPECT_TRUE(eventually([&] { return batches > 50; }));
  nodes_[node]->kill();
  EXPECT_TRUE(eventually([&, before = batches.load()] { return batches > before + 200; }));
  writing = false;
  const Texts values = writer.get();
  Texts finished = taker.get();
  for (std::string& value : drain(values.size() - finished.size())) finished.push_back(value);
  EXPECT_EQ(sorted(finished), sorted(values));
}

}  // namespace
}  // namespace leasehold::support
