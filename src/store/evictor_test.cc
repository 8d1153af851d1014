// Eviction in a store that has several regions. No value has bytes.
#include <gtest/gtest.h>

#include <numeric>
#include <random>
#include <thread>

#include "store/test_store.h"

namespace leasehold::store {
namespace {

constexpr uint64_t kValue = 32 * kKiB;
constexpr uint64_t kFilling = kGiB / kValue;
constexpr uint64_t kSome = 64;
constexpr uint64_t kSmall = 4 * kKiB;
constexpr uint64_t kMany = kGiB / kSmall;

std::string name_of(uint64_t i) { return std::to_string(i); }

class LargeStore : public testing::Test {
 protected:
  // Puts the next `count` keys. `read` has each read once.
  void put(uint64_t count, bool read, Evictor& evictor) {
    for (const uint64_t end = next_ + count; next_ < end; ++next_) {
      store_.step_clock(1ms);
      ASSERT_TRUE(store_.put_with(evictor, name_of(next_), kValue));
      if (read) store_.touch(name_of(next_));
    }
  }
  void put(uint64_t count, bool read = true) { put(count, read, evictor_); }

  void put_small(uint64_t count) {
    for (const uint64_t end = next_ + count; next_ < end; ++next_) {
      store_.step_clock(100us);
      ASSERT_TRUE(store_.put_with(evictor_, name_of(next_), kSmall));
    }
  }

  uint64_t missing(uint64_t from, uint64_t to) const {
    uint64_t count = 0;
    for (uint64_t i = from; i < to; ++i) count += store_.find(name_of(i)) ? 0 : 1;
    return count;
  }

  TestStore store_{kGiB};
  Evictor evictor_;
  uint64_t next_ = 0;
};

TEST_F(LargeStore, AnObjectThatIsLeasedKeptUnreadOrLatelyReadStays) {
  put(1);
  ASSERT_TRUE(store_.put_with(evictor_, "kept", kValue, {.keep = true}));
  ASSERT_TRUE(store_.put_with(evictor_, "counted", kValue, {.reads = 1}));
  for (const char* name : {"unread", "leased", "hidden", "lately"})
    ASSERT_TRUE(store_.put_with(evictor_, name, kValue));
  put(kFilling - 7);
  const std::array leases{store_.lease("leased").value(), store_.lease("hidden").value()};
  store_.remove("hidden");
  store_.touch("lately");
  put(kFilling / 2);
  EXPECT_EQ(store_.count(kEvictions), kFilling / 2);
  for (const char* name : {"kept", "counted", "unread", "leased", "lately"})
    EXPECT_TRUE(store_.find(name)) << name;
  for (const TestLease& lease : leases) EXPECT_TRUE(store_.read(lease));
}

TEST_F(LargeStore, ALargeValueTakesAFewPiecesThatAViewCanJoinRatherThanEvict) {
  put(kFilling);
  for (uint64_t i = 0; i < 2 * kSome; ++i) {
    if (i % kSome != kSome / 2) store_.remove(name_of(i));
  }
  ASSERT_TRUE(store_.put_with(evictor_, "large", 3 * kMiB));
  const Extents pieces = store_.find("large").value().extents;
  EXPECT_LE(pieces.size(), 4U);
  for (const Extent& piece : pieces) EXPECT_EQ((piece.offset | piece.length) % kPageSize, 0U);
  EXPECT_EQ(store_.count(kEvictions), 0U);
}

TEST_F(LargeStore, ALargeValueAmongLeasedObjectsTakesPiecesThatAViewCanJoinAndEvictsLittle) {
  put(kFilling);
  std::vector<TestLease> leases;
  for (uint64_t i = kSome / 2; i < kFilling; i += kSome)
    leases.push_back(store_.lease(name_of(i)).value());
  ASSERT_TRUE(store_.put_with(evictor_, "large", 3 * kMiB));
  const Extents pieces = store_.find("large").value().extents;
  EXPECT_LE(pieces.size(), 4U);
  for (const Extent& piece : pieces) EXPECT_EQ((piece.offset | piece.length) % kPageSize, 0U);
  EXPECT_LE(store_.count(kEvictedBytes), 4 * kMiB);
}

// Objects of one age no longer lie together once the memory has turned over.
TEST(FullStore, WeightsThatAreReplacedAmongRolloutsComeToBeWholeAndCostNoRoom) {
  constexpr uint64_t kMemory = 4 * kGiB;
  constexpr uint64_t kWeights = 16 * kMiB;
  constexpr uint64_t kMean = kMemory / kFilling;
  TestStore store(kMemory);
  std::mt19937_64 random(1);
  for (uint64_t step = 0, next = 0; step < 36; ++step) {
    for (const uint64_t end = next + kFilling / 8; next < end; ++next) {
      store.step_clock(100us);
      ASSERT_TRUE(store.put_size(name_of(next), 1 + random() % (2 * kMean)));
      store.touch(name_of(next - random() % std::min(next + 1, kFilling / 16)));
    }
    if (step < 16) continue;
    const std::string name = "weights" + name_of(step % 2);
    ASSERT_TRUE(store.put_size(name, kWeights, {.keep = true}));
    if (step >= 30) {
      EXPECT_LE(store.find(name).value().extents.size(), 4U) << step;
    }
    EXPECT_LE(store->usage().free, 2 * kMemory / 64 + kWeights);
  }
  for (uint64_t i = 0; store.put_size("kept" + name_of(i), kMean, {.keep = true});) ++i;
  EXPECT_LT(store->usage().free + store->usage().evictable, kMean);
}

TEST_F(LargeStore, ValuesOfOneAwkwardSizeStayWhole) {
  constexpr uint64_t kSize = 100'000;
  uint64_t in_pieces = 0;
  for (uint64_t i = 0; i < 3 * kGiB / kSize; ++i) {
    store_.step_clock(1ms);
    ASSERT_TRUE(store_.put_with(evictor_, name_of(i), kSize));
    in_pieces += store_.find(name_of(i)).value().extents.size() > 1 ? 1 : 0;
  }
  EXPECT_LE(in_pieces, kGiB / kSize / 100);
}

TEST_F(LargeStore, ASmallPutDoesNotCostALargeNeighbour) {
  constexpr uint64_t kLarge = 128 * kMiB;
  put(1, false);
  ASSERT_TRUE(store_.put_with(evictor_, "large", kLarge));
  store_.pass(1s);
  put(kFilling - kLarge / kValue, false);
  EXPECT_EQ(missing(0, 1), 1U);
  EXPECT_LE(store_.count(kEvictedBytes), kValue);
}

TEST_F(LargeStore, APutThatCannotFitEvictsNothingAndOneThatJustFitsIsTaken) {
  put(kFilling + 1);
  const TestLease held = store_.lease(name_of(kFilling / 2)).value();
  const uint64_t before = store_.count(kEvictions);
  EXPECT_FALSE(store_.put_with(evictor_, "whole", kGiB));
  EXPECT_EQ(store_.count(kEvictions), before);
  store_.release(held);
  EXPECT_TRUE(store_.put_with(evictor_, "whole", kGiB));
}

TEST_F(LargeStore, TheRoomOfALastReleaseServesTheNextPut) {
  put(kFilling + kSome);
  std::vector<TestLease> leases;
  for (uint64_t i = 0; i < next_; ++i) {
    if (const auto lease = store_.lease(name_of(i))) leases.push_back(*lease);
  }
  for (uint64_t i = 0; store_.put_with(evictor_, "kept" + name_of(i), kValue, {.keep = true});) ++i;
  ASSERT_EQ(store_->usage().free, 0U);
  for (size_t i = 0; i < leases.size(); i += 1000) {
    store_.release(leases[i]);
    ASSERT_TRUE(store_.put_with(evictor_, "next" + name_of(i), kValue, {.keep = true}));
    ASSERT_TRUE(store_.read(leases[i + 1]));
  }
}

TEST_F(LargeStore, TheRoomOfOneRemovedObjectServesAnotherThreadsNextPut) {
  for (; store_.put_with(evictor_, name_of(next_), kValue, {.keep = true});) ++next_;
  for (uint64_t i = 0; i < next_; i += 1000) {
    std::thread([&] { store_.remove(name_of(i)); }).join();
    ASSERT_EQ(store_->usage().free, kValue);
    ASSERT_TRUE(store_.put_with(evictor_, name_of(i), kValue, {.keep = true}));
  }
}

TEST_F(LargeStore, RemovedObjectsAreReplacedBeforeMoreAreEvicted) {
  put(kFilling + kSome, false);
  const uint64_t before = store_.count(kEvictions);
  for (uint64_t i = 0; i < 4 * kSome; ++i) store_.remove(name_of(kFilling / 2 + i));
  put(3 * kSome, false);
  EXPECT_EQ(store_.count(kEvictions), before);
}

TEST_F(LargeStore, ObjectsThatComeAndGoEvictNothingUnreadBeyondTheSlack) {
  put(kFilling, false);
  constexpr uint64_t kInFlight = 1000;
  std::mt19937_64 random(1);
  for (int round = 0; round < 100'000; ++round) {
    const std::string name = "passing" + name_of(random() % kInFlight);
    store_.step_clock(10us);
    store_.remove(name);
    ASSERT_TRUE(store_.put_with(evictor_, name, 1 + random() % (2 * kValue), {.reads = 1}));
  }
  EXPECT_LE(store_.count(kEvictedBytes), kInFlight * kValue * 11 / 10 + kGiB / 64);
  EXPECT_EQ(store_->usage().writing, 0U);
}

TEST_F(LargeStore, SmallObjectsGoInOrderOfAgeAndLeasedOnesStay) {
  put_small(kMany);
  const TestLease held = store_.lease(name_of(1)).value();
  put_small(kMany);
  EXPECT_EQ(missing(next_ - kMany * 97 / 100, next_), 0U);
  EXPECT_TRUE(store_.read(held));
  EXPECT_LE(store_->usage().free, kGiB / 50);
  EXPECT_LE(store_.count(kEvictionCandidates), store_.count(kEvictions) * 11 / 10);
}

TEST_F(LargeStore, AShardGivesNoVictimThatIsFarYoungerThanAnothersOldest) {
  constexpr uint64_t kOld = 16;
  put_small(kOld);
  store_.step_clock(10s);
  put_small(kMany);
  EXPECT_EQ(missing(0, kOld), kOld);
  EXPECT_EQ(missing(kOld, next_), 0U);
}

TEST_F(LargeStore, AThreadThatLastEvictedUnreadObjectsSparesThemOnceTheyAreFew) {
  put(kFilling + 1, false);
  for (uint64_t i = 0; i < next_; ++i) store_.touch(name_of(i));
  const uint64_t first = next_;
  const uint64_t before = store_.count(kEvictedUnread);
  Evictor other;
  put(8 * kSome, false, other);
  put(8 * kSome, false);
  EXPECT_EQ(store_.count(kEvictedUnread), before);
  EXPECT_EQ(missing(first, next_), 0U);
}

TEST_F(LargeStore, ThreadsThatShareTheLastFreeBytesAreNeverRefused) {
  constexpr uint64_t kLeft = 48 * kKiB;
  ASSERT_TRUE(store_.put_size("kept", kGiB - kLeft, {.keep = true}));
  std::atomic<uint64_t> refused = 0;
  std::vector<std::jthread> threads(4);
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      Evictor evictor;
      for (int round = 0; round < 50'000; ++round) {
        std::array<std::optional<Room>, 4> rooms;
        for (std::optional<Room>& room : rooms) {
          room = store_->reserve(2 * kKiB, evictor);
          refused += room ? 0 : 1;
        }
      }
    });
  }
  threads.clear();
  EXPECT_EQ(refused, 0U);
}

TEST_F(LargeStore, ASmallPutThatCannotFitEvictsNothing) {
  put(kFilling);
  for (uint64_t i = 0; i + 1 < next_; ++i) ASSERT_TRUE(store_.lease(name_of(i)));
  EXPECT_FALSE(store_.put_with(evictor_, "too large", 2 * kValue));
  EXPECT_EQ(missing(next_ - 1, next_), 0U);
}

// A full store in which only a few small objects, far apart, are evictable.
class VastStore : public testing::Test {
 protected:
  static constexpr uint64_t kObjects = 64;
  static constexpr uint64_t kGap = 2 * kMiB;

  void SetUp() override {
    for (uint64_t i = 0; i < kObjects; ++i) {
      ASSERT_TRUE(store_.put_size("gap" + name_of(i), kGap, {.keep = true}));
      ASSERT_TRUE(store_.put_size("kept" + name_of(i), kGiB - kGap, {.keep = true}));
    }
    for (uint64_t i = 0; i < kObjects; ++i) {
      store_.remove("gap" + name_of(i));
      ASSERT_TRUE(store_.put_size(name_of(i), kSmall));
      store_.pass(2ms);
      ASSERT_TRUE(store_.put_size("gap" + name_of(i), kGap - kSmall, {.keep = true}));
    }
    ASSERT_EQ(store_->usage().free, 0U);
    ASSERT_EQ(store_.count(kEvictions), 0U);
  }

  TestStore store_{kObjects * kGiB};
};

TEST_F(VastStore, APutEvictsOnlyTheObjectWhoseRoomItTakes) {
  for (uint64_t i = 1; i <= 8; ++i) {
    ASSERT_TRUE(store_.put_size("new" + name_of(i), kSmall, {.keep = true}));
    ASSERT_EQ(store_.count(kEvictions), i);
  }
}

TEST_F(VastStore, APutTakesTheRoomOfARemovedObjectWhereverItLies) {
  for (uint64_t i = 0; i < kObjects; i += 9) {
    store_.remove(name_of(i));
    ASSERT_TRUE(store_.put_size(name_of(i), kSmall));
    ASSERT_EQ(store_.count(kEvictions), 0U);
  }
}

// The queues' times wrap within the second filling.
TEST_F(LargeStore, StaysFullAndOrderlyAcrossARestartAndAWrapOfItsClocks) {
  const Time wrap((int64_t{1} << 32) << kQueueTimeShift);
  store_.step_clock(wrap - store_.now() % wrap - 3 * kFilling * 1ms / 2);
  put(kFilling / 2);
  ASSERT_TRUE(store_.restart().ok());
  evictor_ = {};  // No thread outlives its process.
  put(2 * kFilling);
  EXPECT_EQ(missing(next_ - kFilling * 97 / 100, next_), 0U);
  EXPECT_LE(store_->usage().free, kGiB / 64);
  EXPECT_EQ(store_->usage().writing, 0U);
  EXPECT_LE(store_.count(kEvictionCandidates), 2 * store_.count(kEvictions));
}

// Touching a part of its tables that was not reserved is a fault, as on a full tmpfs.
class StrictMemory final : public segment::Memory {
 public:
  StrictMemory() {
    const uint64_t tables = round_up(geometry().arena_end(), kPageSize);
    LH_CHECK(mprotect(base() + tables, geometry().total() - tables, PROT_NONE) == 0);
  }

  std::byte* base() const override { return memory_.base(); }
  const segment::Geometry& geometry() const override { return memory_.geometry(); }
  bool reserve(uint64_t offset, uint64_t length) override {
    const uint64_t lead = offset % kPageSize;
    return mprotect(base() + offset - lead, length + lead, PROT_READ | PROT_WRITE) == 0;
  }

 private:
  segment::PrivateMemory memory_{segment::Geometry::for_memory(kGiB, 0)};
};

TEST(ThreadsThatEvict, KeepLeasedObjectsLoseNoByteAndReadOnlyReservedMemory) {
  const uint64_t filling = kGiB / kValue;
  TestStore store(std::make_unique<StrictMemory>(), {});
  const auto work = [&](uint64_t seed) {
    std::mt19937_64 random(seed);
    Evictor evictor{.random = seed};
    for (uint64_t i = 0; i < filling; ++i) {
      const uint64_t number = random() % (2 * filling);
      const std::string name = name_of(number) + std::string(number % 200, '.');
      const std::optional<TestLease> held = store.lease(name);
      ASSERT_TRUE(store.put_with(evictor, name, 1 + random() % (2 * kValue)));
      if (!held) continue;
      ASSERT_EQ(store.memory().at<std::atomic<uint32_t>>(held->stamp_offset)->load(), held->stamp);
      store.release(*held);
    }
  };
  std::array threads{std::thread(work, 1), std::thread(work, 2), std::thread(work, 3)};
  for (std::thread& thread : threads) thread.join();
  EXPECT_GT(store.count(kEvictions), filling / 2);
  EXPECT_EQ(store->usage().writing, 0U);
  EXPECT_TRUE(store.put_size("whole", kGiB));
}

TEST_F(LargeStore, OldObjectsGoFirstAfterAnyIdleTime) {
  put(4 * kFilling);
  const uint64_t first = next_;
  for (const Duration idle : {63h, 78h, 24h * 400}) {
    store_.pass(idle);
    put(kFilling / 16, false);
    EXPECT_EQ(missing(first, next_), 0);
  }
}

// Two threads may choose one victim, and the second must not take the next, whatever its age.
TEST(Eviction, AShardGivesNoVictimThatIsYoungerThanTheOneChosen) {
  TestStore store(kMiB);
  const QueueTime chosen = full_queue_time(store.now());
  store.step_clock(1s);
  ASSERT_TRUE(store.put("young", "value"));
  Guard guard(*store);
  Shard& shard = guard.lock(shard_of(Key("young").partition()));
  EXPECT_FALSE(shard.evict(Place::kUnread, {chosen}));
  EXPECT_TRUE(shard.evict(Place::kUnread, {full_queue_time(store.now())}));
}

TEST(Eviction, NoPutBesideTheZoneOfLargeValuesEvictsFarMoreThanItsSize) {
  TestStore store(600 * kMiB);
  std::mt19937_64 random(1);
  uint64_t keys = 0;
  const auto put = [&](uint64_t size) {
    store.step_clock(1ms);
    const uint64_t before = store.count(kEvictedBytes);
    EXPECT_TRUE(store.put_size(name_of(keys++), size));
    return store.count(kEvictedBytes) - before;
  };
  for (int round = 0; round < 20; ++round) {
    std::vector<uint64_t> small(store->capacity() / (64 * kKiB));
    std::iota(small.begin(), small.end(), keys);
    for (size_t i = 0; i < small.size(); ++i) put(64 * kKiB);
    std::shuffle(small.begin(), small.end(), random);
    for (const uint64_t key : small) store.touch(name_of(key));
    for (int i = 0; i < 20; ++i) put(20 * kMiB);
    for (int i = 0; i < 250; ++i) ASSERT_LT(put(4 * kMiB + random() % (12 * kMiB)), 100 * kMiB);
  }
}

TEST(Eviction, AHeapOfScatteredRecordsMakesRoomForALongerOne) {
  TestStore store(256 * kMiB);
  store->hash_by(Hashing::kByGroup);
  std::vector<std::string> keys;
  for (uint64_t i = 0; store.count(kEvictions) < 100; ++i) {
    const std::string key = "{group}" + name_of(i) + std::string(400, 'k');
    ASSERT_TRUE(store.put(keys.emplace_back(key), "x"));
  }
  std::shuffle(keys.begin(), keys.end(), std::mt19937_64(1));
  for (const std::string& key : keys) store.touch(key);
  for (uint64_t i = 0; i < 100; ++i) {
    const uint64_t before = store.count(kEvictions);
    ASSERT_TRUE(store.put("{group}" + name_of(i) + std::string(1000, 'l'), "x"));
    ASSERT_LT(store.count(kEvictions) - before, 20);
  }
  EXPECT_TRUE(store.put_size("{group}large", 64 * kMiB));
}

// The clock stands still.
TEST(Eviction, ALongerRecordHasRoomAsSoonAsEnoughNeighboursAreReleasedOrRemoved) {
  TestStore store(kMiB);
  store->hash_by(Hashing::kByGroup);
  const auto key = [](uint64_t i, size_t size) { return fmt::format("{{group}}{:0{}}", i, size); };
  std::vector<TestLease> leases;
  while (store.put(key(leases.size(), 800), ""))
    leases.push_back(store.lease(key(leases.size(), 800)).value());
  for (uint64_t first = 0; first < 1000; first += 100) {
    for (uint64_t alone = first; alone < first + 40; alone += 2) {
      store.release(leases[alone]);
      ASSERT_FALSE(store.put(key(first, 1000), "", {.keep = true}));
    }
    if (first % 200 != 0) store.remove(key(first + 39, 800));
    store.release(leases[first + 39]);
    ASSERT_TRUE(store.put(key(first, 1000), "", {.keep = true}));
  }
}

TEST(Eviction, AHeapThatIsFullOfKeptRecordsTakesOverwrites) {
  TestStore store(kMiB);
  store->hash_by(Hashing::kByGroup);
  const auto key = [](uint64_t i) { return "{group}" + name_of(i) + std::string(1000, 'k'); };
  uint64_t kept = 0;
  while (store.put(key(kept), "", {.keep = true})) ++kept;
  for (uint64_t i = 0; i < kept; ++i) {
    ASSERT_TRUE(store.put(key(i), "x", {.keep = true}));
    store.put(key(kept + i), "", {.keep = true});
  }
}

}  // namespace
}  // namespace leasehold::store
