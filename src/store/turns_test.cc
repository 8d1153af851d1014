#include "store/turns.h"

#include <gtest/gtest.h>

#include <random>
#include <semaphore>
#include <thread>

#include "store/test_store.h"

namespace leasehold::store {
namespace {

template <size_t kMostItems, typename Serve>
void take(Store& store, Turns<kMostItems>& turns, Serve serve) {
  Guard guard(store);
  turns.take(
      guard, [](const Shard&) {}, [](const Shard&) {}, [&](size_t item) { serve(guard, item); });
}

TEST(Turns, ServeEachItemOnceAndThoseOfAShardInOrder) {
  const TestStore store(kMiB);
  std::mt19937 random(1);
  for (const size_t count : {0, 1, 2, 40, 255}) {
    Turns<255> turns;
    std::vector<uint32_t> shards;
    std::array<std::vector<size_t>, kShards> added;
    std::array<std::vector<size_t>, kShards> served;
    for (size_t item = 0; item < count; ++item) {
      turns.add(shards.emplace_back(random() % kShards));
      added[shards.back()].push_back(item);
    }
    take(*store, turns, [&](Guard&, size_t item) { served[shards[item]].push_back(item); });
    EXPECT_EQ(served, added);
  }
}

TEST(Turns, LeaveAShardThatAnotherThreadHoldsUntilLast) {
  const TestStore store(kMiB);
  std::binary_semaphore held(0);
  std::binary_semaphore others_served(0);
  const std::jthread holder([&] {
    Guard guard(*store);
    guard.lock(0);
    held.release();
    others_served.acquire();
  });
  held.acquire();
  Turns<kShards> turns;
  for (uint32_t shard = 0; shard < kShards; ++shard) turns.add(shard);
  std::vector<size_t> order;
  take(*store, turns, [&](Guard& guard, size_t item) {
    guard.lock(item);
    order.push_back(item);
    if (order.size() == kShards - 1) others_served.release();
  });
  ASSERT_EQ(order.size(), kShards);
  EXPECT_EQ(order.back(), 0U);
}

}  // namespace
}  // namespace leasehold::store
