#include "store/places.h"

#include <gtest/gtest.h>

#include <random>

#include "store/test_store.h"

namespace leasehold::store {
namespace {

TEST(Places, ATimerGoesWithItsLastObject) {
  segment::PrivateMemory memory(segment::Geometry::for_memory(kMiB, 0));
  Table table(memory, 0);
  Places places(table, 1ms);
  const Object held = table.create({.key = "held"}, 0, {});
  const Object busy = table.create({.key = "busy"}, 0, {});
  places.move(held, Place::kLeased, Time(24h), Time(0));
  for (Time now{0}; now < 1s; now += 1ms) {
    places.move(busy, Place::kLeased, now + 24h, now);
    if (now % 3ms != 0ms) places.move(busy, Place::kRead, kNever, now);
  }
  EXPECT_LE(places.timers(), 2);
  EXPECT_EQ(places.due(Time(24h)).id(), held.id());
}

TEST(Places, TimersRingInTheirTickInWhateverOrderTheyAreSet) {
  segment::PrivateMemory memory(segment::Geometry::for_memory(kMiB, 0));
  Table table(memory, 0);
  Places places(table, 1ms);
  std::array<Time, 3> wakes{kNever, kNever, kNever};
  std::array<Object, 3> objects;
  for (Object& object : objects) object = table.create({.key = "key"}, 0, {});
  std::mt19937 random(1);
  for (Time now{0}; now < 20s; now += random() % 3 * 1ms) {
    const size_t chosen = random() % objects.size();
    const bool leased = random() % 2 == 0;
    wakes[chosen] = leased ? now + Duration(1 + random() % 8'000'000) : kNever;
    places.move(objects[chosen], leased ? Place::kLeased : Place::kRead, wakes[chosen], now);
    while (const Object due = places.due(now)) {
      Time& wake = wakes[std::ranges::find(objects, due.id(), &Object::id) - objects.begin()];
      ASSERT_LE(std::exchange(wake, kNever), now);
      places.move(due, Place::kRead, kNever, now);
    }
    ASSERT_GT(std::ranges::min(wakes), now);
  }
}

// Each reading takes a millisecond.
class SlowClock final : public Clock {
 public:
  Time now() const override { return now_ += 1ms; }

 private:
  mutable Time now_{1h};
};

TEST(Places, ACrowdOfEndedTtlsHoldsUpNoOtherShardsLease) {
  SlowClock clock;
  segment::PrivateMemory memory(segment::Geometry::for_memory(kMiB, kShards * 65536));
  const auto store = *Store::open(memory, clock, {.timing = {.ttl = 1s, .skew = 1s}});
  store->hash_by(Hashing::kByGroup);
  const auto put = [&](Shard& shard, const Key& key, int64_t deadline) {
    Evictor evictor;
    Room room = store->reserve(0, evictor).value();
    const Object object = shard.stage(
        key, {.key = key.text, .flags = kHasTerms, .terms = {.deadline = deadline}}, room, 0);
    shard.publish(key, object);
    return object;
  };
  const uint32_t crowded = shard_of(Key("{a}").partition());
  {
    Guard guard(*store);
    Shard& shard = guard.lock(crowded);
    for (int i = 0; i < 50'000; ++i)
      put(shard, Key("{a}" + std::to_string(i)), (shard.now() + 1s).count());
    Shard& other = guard.lock(shard_of(Key("{b}").partition()));
    other.grant(put(other, Key("{b}"), 0));
  }
  for (const Time end = clock.now() + 3s; clock.now() < end;) {
  }
  store->expire();
  EXPECT_EQ(store->counters()[kExpiredLeases], 1);
  EXPECT_GT(store->counters()[kObjects], 1);
  for (int ticks = 0; ticks < 1000; ++ticks) store->expire();
  EXPECT_EQ(store->counters()[kObjects], 1);
}

}  // namespace
}  // namespace leasehold::store
