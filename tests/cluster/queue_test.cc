// The promises of a work queue, across nodes and through their faults.
#include <future>

#include "cluster.h"
#include "support/queues.h"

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
};

TEST_F(QueueAcrossNodes, BringsTakersAndItemsOfAnyNodeTogether) {
  start(4);
  std::vector<Queue> writers;
  while (writers.size() < 12) writers.push_back(new_client());
  const Queue taker = new_client();
  for (const Queue& writer : writers) {
    auto taken = std::async(std::launch::async, [&] {
      Batch batch = take_exactly(taker, 1);
      return finish(batch);
    });
    ASSERT_TRUE(eventually([&] { return stats().takers == 1; }));
    put_all(writer, {"for one that waits"});
    EXPECT_EQ(taken.get().size(), 1);
    put_all(writer, {"for one that does not"});
    Batch batch = must(taker.take(1));
    EXPECT_EQ(finish(batch).size(), 1);
  }
  EXPECT_EQ(total("objects"), 0);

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
  start(3);
  const Queue queue = new_client();
  put_all(queue, {"item"});
  Batch before = take_exactly(queue, 1);
  nodes_[holders().at(0)]->kill();
  Batch after = take_exactly(new_client(), 1);
  EXPECT_TRUE(after.items()[0].redelivered);
  auto other = std::async(std::launch::async, [&] { return finish(before); });
  EXPECT_EQ(finish(after).size() + other.get().size(), 1);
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
