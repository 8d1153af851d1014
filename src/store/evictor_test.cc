// Eviction in a store so large that a victim takes its neighbours with it. No value has bytes.
#include <gtest/gtest.h>

#include <future>
#include <random>
#include <thread>

#include "store/test_store.h"

namespace leasehold::store {
namespace {

constexpr uint64_t kValue = 32 * kKiB;
constexpr uint64_t kFilling = kGiB / kValue;
constexpr uint64_t kPerBlock = kBlock / kValue;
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

TEST_F(LargeStore, AVictimTakesItsNeighboursAndLeavesOneHole) {
  put(kFilling + 1);
  EXPECT_EQ(missing(0, kPerBlock), kPerBlock);
  EXPECT_EQ(store_.count(kEvictions), kPerBlock);
  EXPECT_EQ(store_->usage().writing, 0U);
  ASSERT_TRUE(store_.put_with(evictor_, "large", kBlock - kValue));
  EXPECT_EQ(store_.find("large").value().extents.size(), 1U);
  EXPECT_EQ(store_.count(kEvictions), kPerBlock);
}

TEST_F(LargeStore, ANeighbourThatIsLeasedKeptUnreadOrLatelyReadStays) {
  put(1);
  ASSERT_TRUE(store_.put_with(evictor_, "kept", kValue, {.keep = true}));
  ASSERT_TRUE(store_.put_with(evictor_, "counted", kValue, {.reads = 1}));
  for (const char* name : {"unread", "leased", "hidden", "lately"})
    ASSERT_TRUE(store_.put_with(evictor_, name, kValue));
  put(kFilling - 7);
  const std::array leases{store_.lease("leased").value(), store_.lease("hidden").value()};
  store_.remove("hidden");
  store_.touch("lately");
  put(1);
  EXPECT_EQ(store_.count(kEvictions), kPerBlock - 6);
  for (const char* name : {"kept", "counted", "unread", "leased", "lately"})
    EXPECT_TRUE(store_.find(name)) << name;
  for (const TestLease& lease : leases) EXPECT_TRUE(store_.read(lease));
}

// Objects that were put together are read at different times. Any that stay mix a block's ages.
TEST_F(LargeStore, ANeighbourGoesOnceItHasWaitedASixthAsLongAsTheVictim) {
  put(kFilling - kFilling / 5);
  store_.touch(name_of(1));
  put(kFilling / 5 - kFilling / 7);
  store_.touch(name_of(2));
  put(kFilling / 7 + 1);
  EXPECT_EQ(missing(0, kPerBlock), kPerBlock - 1);
  EXPECT_TRUE(store_.find(name_of(2)));
}

TEST_F(LargeStore, ANeighbourThatWasPutAFifthLaterThanTheVictimStays) {
  put(kPerBlock / 2);
  store_.step_clock(kFilling * 1ms / 4);
  put(kFilling - kPerBlock / 2 + 1);
  EXPECT_EQ(missing(0, kPerBlock / 2), kPerBlock / 2);
  EXPECT_EQ(missing(kPerBlock / 2, next_), 0U);
}

TEST_F(LargeStore, TheHolesAroundLeasedObjectsServeOneValueAndNoOtherBlockIsEvicted) {
  put(kFilling + kPerBlock);
  std::vector<TestLease> leases;
  for (uint64_t i = 1; i < kPerBlock; i += 2)
    leases.push_back(store_.lease(name_of(kPerBlock + i)).value());
  ASSERT_TRUE(store_.put_with(evictor_, "pieces", 3 * kValue));
  EXPECT_EQ(store_.find("pieces").value().extents.size(), 3U);
  EXPECT_EQ(store_.count(kEvictions), kPerBlock + kPerBlock / 2);
  EXPECT_EQ(store_->usage().writing, 0U);
  for (const TestLease& lease : leases) EXPECT_TRUE(store_.read(lease));
}

TEST_F(LargeStore, AnObjectWhoseLeaseOutlastedASweepGoesWithTheNext) {
  put(kFilling);
  ASSERT_TRUE(store_.lease(name_of(1)));
  put(kFilling / 4);
  ASSERT_EQ(missing(0, kPerBlock), kPerBlock - 1);
  store_.pass(31s);
  store_.pass(60s);
  put(kFilling - kFilling / 16);
  EXPECT_EQ(missing(kFilling, kFilling + kPerBlock - 1), kPerBlock - 1);
  EXPECT_EQ(missing(1, 2), 1U);
}

TEST_F(LargeStore, ALargeValueTakesAFewPiecesThatAViewCanJoinRatherThanEvictMore) {
  put(kFilling);
  std::vector<TestLease> leases;
  for (uint64_t i = kPerBlock / 2; i < kFilling; i += kPerBlock)
    leases.push_back(store_.lease(name_of(i)).value());
  ASSERT_TRUE(store_.put_with(evictor_, "large", 3 * kMiB));
  const Extents pieces = store_.find("large").value().extents;
  EXPECT_LE(pieces.size(), 4U);
  for (const Extent& piece : pieces) EXPECT_EQ((piece.offset | piece.length) % kPageSize, 0U);
  EXPECT_LE(store_.count(kEvictedBytes), 2 * kBlock);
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

TEST_F(LargeStore, AValueIsNotCutFromTheDustOfASweptBlock) {
  constexpr uint64_t kTiny = 64;
  constexpr uint64_t kHalf = kBlock / 2;
  for (uint64_t i = 0; i < kHalf / kTiny; ++i)
    ASSERT_TRUE(store_.put_with(evictor_, "tiny" + name_of(i), kTiny, {.keep = true}));
  put(kFilling - kHalf / kValue);
  for (uint64_t i = 0; i < kHalf / kTiny; i += 2) store_.remove("tiny" + name_of(i));
  ASSERT_TRUE(store_.put_with(evictor_, "first", kValue));
  for (uint64_t i = 0; i < kPerBlock / 4; ++i) {
    put(1);
    EXPECT_EQ(store_.find(name_of(next_ - 1)).value().extents.size(), 1U);
  }
}

// Or each of its puts would look for victims many times over.
TEST_F(LargeStore, AThreadStopsSweepingOnceNothingIsEvictable) {
  put(kFilling + kPerBlock);
  store_.remove(name_of(next_ - 1));
  for (uint64_t i = kPerBlock; i + 1 < next_; ++i) ASSERT_TRUE(store_.lease(name_of(i)));
  ASSERT_TRUE(evictor_.sweeps);
  put(1);
  EXPECT_FALSE(evictor_.sweeps);
}

TEST_F(LargeStore, ASmallPutDoesNotCostALargeNeighbour) {
  constexpr uint64_t kLarge = 128 * kMiB;
  put(1, false);
  ASSERT_TRUE(store_.put_with(evictor_, "large", kLarge));
  store_.pass(1s);
  put(kFilling - kLarge / kValue, false);
  EXPECT_EQ(missing(0, 1), 1U);
  EXPECT_LE(store_.count(kEvictedBytes), 2 * kBlock + kValue);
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
  put(kFilling + kPerBlock);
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

TEST_F(LargeStore, AThreadThatSweepsFillsRemovedBlocksBeforeItEvictsMore) {
  put(kFilling + kPerBlock, false);
  const uint64_t before = store_.count(kEvictions);
  for (uint64_t i = 0; i < 4 * kPerBlock; ++i) store_.remove(name_of(kFilling / 2 + i));
  put(3 * kPerBlock, false);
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
  EXPECT_LE(store_.count(kEvictedBytes), kInFlight * kValue * 11 / 10 + kGiB / 64 + 2 * kBlock);
  EXPECT_EQ(store_->usage().writing, 0U);
}

TEST_F(LargeStore, ObjectsThatCannotBeEvictedDoNotMakeABlockForgetTheOthers) {
  put(kPerBlock / 2);
  for (size_t i = 0; i < Neighbours::kEntries; ++i)
    ASSERT_TRUE(store_.put_with(evictor_, "counted" + name_of(i), kKiB, {.reads = 1}));
  while (store_.count(kEvictions) == 0) put(1);
  EXPECT_EQ(missing(0, kPerBlock / 2), kPerBlock / 2);
  EXPECT_LE(store_.count(kEvictions), kPerBlock);
  EXPECT_LE(store_.count(kEvictionCandidates), store_.count(kEvictions) + 1);
}

TEST_F(LargeStore, SmallObjectsGoManyAtATimeInOrderOfAgeAndLeasedOnesStay) {
  put_small(kMany);
  const TestLease held = store_.lease(name_of(1)).value();
  put_small(1);
  EXPECT_GE(store_.count(kEvictions), 100U);
  EXPECT_EQ(missing(kMany / 100, next_), 0U);
  put_small(kMany);
  EXPECT_EQ(missing(next_ - kMany * 9 / 10, next_), 0U);
  EXPECT_TRUE(store_.read(held));
  EXPECT_LE(store_->usage().free, kGiB / 50);
  EXPECT_LE(store_.count(kEvictionCandidates), store_.count(kEvictions) * 11 / 10);
}

TEST_F(LargeStore, AThreadThatSweepsByAgeFillsRemovedBlocksBeforeItEvictsMore) {
  put_small(kMany + 1);
  const uint64_t before = store_.count(kEvictions);
  for (uint64_t i = 0; i < 4 * kBlock / kSmall; ++i) store_.remove(name_of(kMany / 2 + i));
  put_small(3 * kBlock / kSmall);
  EXPECT_EQ(store_.count(kEvictions), before);
}

TEST_F(LargeStore, ASweepByAgeSparesObjectsFarYoungerThanItsVictim) {
  constexpr uint64_t kOld = 16;
  put_small(kOld);
  store_.step_clock(10s);
  put_small(kMany - kOld + 1);
  EXPECT_GT(missing(0, kOld), 0U);
  EXPECT_EQ(missing(kOld, next_), 0U);
}

TEST_F(LargeStore, AThreadThatSweepsFillsScrapsOnceTheyPassTheSlack) {
  put_small(kMany + 1);
  const uint64_t before = store_.count(kEvictions);
  for (uint64_t i = 0; i < kMany; i += 40) store_.remove(name_of(i));
  put_small(kMany / 200);
  EXPECT_EQ(store_.count(kEvictions), before);
}

TEST_F(LargeStore, ASmallHoleBetweenLargeOnesJoinsThemAtRest) {
  constexpr uint64_t kLarge = 64 * kMiB;
  const auto keep = [&](std::string_view name, uint64_t size) {
    ASSERT_TRUE(store_.put_with(evictor_, name, size, {.keep = true}));
    for (int tick = 0; tick < 2; ++tick) store_.pass(20ms);  // The idle pocket empties.
  };
  keep("before", kLarge);
  keep("small", kSmall);
  keep("after", kLarge);
  keep("the rest", store_->usage().free);
  for (const char* name : {"before", "small", "after"}) store_.remove(name);
  for (int tick = 0; tick < 4; ++tick) store_.pass(20ms);
  keep("all", 2 * kLarge + kSmall);
  EXPECT_EQ(store_.find("all").value().extents.size(), 1U);
}

TEST_F(LargeStore, ALargeValueTakesLongListedHolesRatherThanEvict) {
  constexpr uint64_t kRun = 8;
  put(kFilling);
  for (uint64_t i = 0; i < 6 * kRun; ++i) store_.remove(name_of(i / kRun * kPerBlock + i % kRun));
  ASSERT_TRUE(store_.put_with(evictor_, "large", kMiB));
  EXPECT_EQ(store_.count(kEvictions), 0U);
}

TEST_F(LargeStore, AThreadThatLastEvictedUnreadObjectsSparesThemOnceTheyAreFew) {
  put(kFilling + 1, false);
  for (uint64_t i = 0; i < next_; ++i) store_.touch(name_of(i));
  const uint64_t first = next_;
  const uint64_t before = store_.count(kEvictedUnread);
  Evictor other;
  put(8 * kPerBlock, false, other);
  put(8 * kPerBlock, false);
  EXPECT_EQ(store_.count(kEvictedUnread), before);
  EXPECT_EQ(missing(first, next_), 0U);
}

TEST_F(LargeStore, APutGetsTheBytesThatOtherThreadsHaveInHand) {
  std::array<Evictor, 8> others;
  for (size_t i = 0; i < others.size(); ++i)
    ASSERT_TRUE(store_.put_with(others[i], name_of(i), kGranule, {.keep = true}));
  const uint64_t rest = kGiB - others.size() * kGranule;
  EXPECT_EQ(store_->usage().free, rest);
  EXPECT_TRUE(store_.put_with(evictor_, "the rest", rest, {.keep = true}));
  EXPECT_EQ(store_->usage().free, 0U);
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
  put(kFilling + kPerBlock);
  for (uint64_t i = kPerBlock; i + 1 < next_; ++i) ASSERT_TRUE(store_.lease(name_of(i)));
  EXPECT_FALSE(store_.put_with(evictor_, "too large", 2 * kValue));
  EXPECT_EQ(missing(next_ - 1, next_), 0U);
}

// A full store with many times the blocks that a search of the lists usually looks at. Only a few
// small objects, far apart, are evictable.
class VastStore : public testing::Test {
 protected:
  static constexpr uint64_t kObjects = 64;

  void SetUp() override {
    for (uint64_t i = 0; i < kObjects; ++i) {
      ASSERT_TRUE(store_.put_size("gap" + name_of(i), kBlock, {.keep = true}));
      ASSERT_TRUE(store_.put_size("kept" + name_of(i), kGiB - kBlock, {.keep = true}));
    }
    for (uint64_t i = 0; i < kObjects; ++i) {
      store_.remove("gap" + name_of(i));
      ASSERT_TRUE(store_.put_size(name_of(i), kSmall));
      store_.pass(1ms);
      store_.pass(1ms);  // The idle pocket gives the rest back.
      ASSERT_TRUE(store_.put_size("gap" + name_of(i), kBlock - kSmall, {.keep = true}));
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

// The sweep is held up once it has evicted 40 objects.
TEST(SweepingThreads, DoNotCostAPutTheBytesThatTheyAreFreeing) {
  std::function<void()> on_eviction;
  TestStore store(kGiB,
                  {.before_eviction = [&](auto /*key*/, auto /*version*/) { on_eviction(); }});
  for (uint64_t i = 0; i < kFilling; ++i) {
    store.step_clock(1ms);
    ASSERT_TRUE(store.put_size(name_of(i), kValue));
  }
  std::future<bool> fitted;
  std::atomic<int> evictions = 0;
  on_eviction = [&] {
    if (++evictions != 40) return;
    fitted = std::async(std::launch::async, [&] {
      Evictor evictor;
      return store->reserve(kGiB - 16 * kValue, evictor).has_value();
    });
    fitted.wait_for(200ms);
  };
  Evictor sweeper;
  store->reserve(kValue, sweeper);
  EXPECT_TRUE(fitted.get());
}

// Both the neighbours' times and those of the queues wrap within the second filling.
TEST_F(LargeStore, StaysFullAndOrderlyAcrossARestartAndAWrapOfItsClocks) {
  const Time wrap((int64_t{1} << 32) << kQueueTimeShift);
  store_.step_clock(wrap - store_.now() % wrap - 3 * kFilling * 1ms / 2);
  put(kFilling / 2);
  ASSERT_TRUE(store_.restart().ok());
  evictor_ = {};  // No thread outlives its process.
  put(2 * kFilling);
  EXPECT_EQ(missing(next_ - kFilling * 7 / 10, next_), 0U);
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

// The parameter is the mean size, which decides how they sweep.
class ThreadsThatSweep : public testing::TestWithParam<uint64_t> {};

TEST_P(ThreadsThatSweep, KeepLeasedObjectsLoseNoByteAndReadOnlyReservedMemory) {
  const uint64_t filling = kGiB / GetParam();
  TestStore store(std::make_unique<StrictMemory>(), {});
  const auto work = [&](uint64_t seed) {
    std::mt19937_64 random(seed);
    Evictor evictor{.random = seed};
    for (uint64_t i = 0; i < filling; ++i) {
      const uint64_t number = random() % (2 * filling);
      const std::string name = name_of(number) + std::string(number % 200, '.');
      const std::optional<TestLease> held = store.lease(name);
      ASSERT_TRUE(store.put_with(evictor, name, 1 + random() % (2 * GetParam())));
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

INSTANTIATE_TEST_SUITE_P(ByBlockAndByAge, ThreadsThatSweep, testing::Values(kValue, 7 * kKiB));

}  // namespace
}  // namespace leasehold::store
