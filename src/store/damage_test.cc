#include "store/damage.h"

#include <gtest/gtest.h>

#include "store/test_kills.h"
#include "store/test_store.h"

namespace leasehold::store {
namespace {

constexpr segment::Geometry kGeometry{
    .memory = 64 * kKiB, .slots = 512, .heap_bytes = 32 * kKiB, .log_entries = 8};

// Three neighbours in a queue. The memory outlives a child that exits.
class Unmendable : public testing::Test {
 protected:
  Unmendable() {
    store_->hash_by(Hashing::kByGroup);
    for (const char* key : keys_) store_.put(key, key);
    middle_ = Guard(*store_).lock(shard_).find(Key(keys_[1]));
  }

  void flip(size_t bit) {
    reinterpret_cast<std::byte*>(&middle_.slot())[bit / 8] ^= std::byte{1} << bit % 8;
  }
  void exits_and_restarts(const std::function<void()>& work) {
    ASSERT_EXIT(work(), testing::ExitedWithCode(kDamageExitCode), "MEMORY DAMAGED");
    ASSERT_TRUE(store_.restart().ok());
  }
  void loses_nothing() {
    ASSERT_FALSE(store_->state().is_damaged(shard_));
    for (const char* key : keys_) ASSERT_EQ(store_.read(store_.find(key)), key);
  }

  TestStore store_{std::make_unique<SharedMemory>(kGeometry), {}};
  const std::array<const char*, 3> keys_{"{a}first", "{a}middle", "{a}last"};
  const uint32_t shard_ = shard_of(Key("{a}").partition());
  Object middle_;
};

TEST_F(Unmendable, AnyBitOfALeaseALinkOrAPlaceEndsTheProcessAndLosesNothing) {
  // Without the expiry's check, which only a restart reads, and the heat.
  const std::vector<std::pair<size_t, size_t>> bits{{128, 247}, {256, 384}, {472, 475}, {477, 478}};
  for (const auto& [from, to] : bits) {
    for (size_t bit = from; bit < to && !HasFailure(); bit += kSanitized ? 13 : 1) {
      SCOPED_TRACE(bit);
      store_.pass(1min);
      for (const char* key : keys_) store_.touch(key);
      flip(bit);
      exits_and_restarts([&] { store_.touch(keys_[1]); });
      loses_nothing();
    }
  }
}

TEST_F(Unmendable, TheTimerOfALeaseIsCheckedBeforeItIsUsed) {
  for (size_t bit = 0; bit < 32 && !HasFailure(); ++bit) {
    store_.lease(keys_[1]);
    flip(8 * offsetof(Slot, queued) + bit);
    exits_and_restarts([&] { store_.pass(1min); });
    loses_nothing();
  }
}

enum class Image : uint8_t { kAnothers, kFree, kZeros, kEarlierState, kEarlierValue };

// The middle key's slot is overwritten with one that would pass its seal, or with zeros.
class WrongSlot : public Unmendable, public testing::WithParamInterface<Image> {
 protected:
  WrongSlot() {
    const auto bytes_of = [](Object object) {
      return std::string(reinterpret_cast<char*>(&object.slot()), sizeof(Slot));
    };
    std::string image = bytes_of(middle_);
    switch (GetParam()) {
      case Image::kAnothers:
        image = bytes_of(shard().table().at(0));
        break;
      case Image::kFree:
        image = bytes_of(shard().table().at(100));
        break;
      case Image::kZeros:
        image.assign(sizeof(Slot), '\0');
        break;
      case Image::kEarlierState:
        shard().keep_tombstones(partition_, true);
        store_.remove(keys_[1]);
        break;
      case Image::kEarlierValue:  // A longer record lies elsewhere, so the old one stays whole.
        store_.remove(keys_[1]);
        store_.put(keys_[1], "newer", {.ttl = 24h});
        break;
    }
    image.copy(reinterpret_cast<char*>(&middle_.slot()), sizeof(Slot));
  }

  Shard& shard() { return Guard(*store_).lock(shard_); }

  const PartitionId partition_ = Key("{a}").partition();
};

INSTANTIATE_TEST_SUITE_P(OfEachKind, WrongSlot,
                         testing::Values(Image::kAnothers, Image::kFree, Image::kZeros,
                                         Image::kEarlierState, Image::kEarlierValue));

TEST_P(WrongSlot, EndsTheProcessAtALookupAScanOrAListing) {
  std::vector<Object> entries;
  std::vector<std::function<void()>> looks{[&] { store_.find(keys_[1]); },
                                           [&] { shard().scan(partition_, 0, 64, entries); }};
  if (GetParam() != Image::kEarlierState) {  // No listing reads a tombstone.
    looks.emplace_back([&] { shard().partitions_with(keys_[1]); });
    looks.emplace_back([&] { shard().scan(partition_, keys_[1], 0, 64, entries); });
  }
  for (const auto& look : looks) {
    store_->state().set_damaged(shard_, false);
    ASSERT_EXIT(look(), testing::ExitedWithCode(kDamageExitCode), "MEMORY DAMAGED");
    EXPECT_TRUE(store_->state().is_damaged(shard_));
  }
}

TEST_P(WrongSlot, IsAllThatARestartDropsAndItMarksTheShard) {
  ASSERT_TRUE(store_.restart().ok());
  EXPECT_TRUE(store_->state().is_damaged(shard_));
  EXPECT_FALSE(store_.find(keys_[1]));
  for (const char* key : {keys_[0], keys_[2]}) EXPECT_EQ(store_.read(store_.find(key)), key);
}

TEST_P(WrongSlot, IsNotMadeValidByAChangeToIt) {
  middle_.confirm();
  ASSERT_TRUE(store_.restart().ok());
  EXPECT_TRUE(store_->state().is_damaged(shard_));
}

TEST_F(Unmendable, ALinkOfAFreeSlotNeverLeadsAPutIntoAnObject) {
  for (const uint32_t link : {middle_.id() + 1, 1U << 30}) {
    const Table& table = Guard(*store_).lock(shard_).table();
    for (uint32_t id = 0; id < table.slots_used(); ++id) {
      if (table.at(id).is_vacant()) table.at(id).slot().links.next = link;
    }
    exits_and_restarts([&] {
      for (const char* key : {"{a}1/", "{a}2/"}) store_.put(key + std::to_string(link), "new");
    });
    loses_nothing();
  }
}

TEST_F(Unmendable, AKeyEndsTheProcessAndItsShardStaysMarkedThroughRestarts) {
  store_->state().set_record(Key("{a}").partition(), RecordKind::kWhole);
  std::memcpy(middle_.record() + 4, "???", 3);
  exits_and_restarts([&] { store_.find(keys_[1]); });
  ASSERT_TRUE(store_.restart().ok());
  for (uint32_t shard = 0; shard < kShards; ++shard)
    EXPECT_EQ(store_->state().is_damaged(shard), shard == shard_);
  EXPECT_EQ(store_->state().record_of(Key("{a}").partition()), RecordKind::kNone);
  for (const char* key : {keys_[0], keys_[2]}) EXPECT_EQ(store_.read(store_.find(key)), key);
  EXPECT_EQ(store_->usage().free, store_->capacity() - 2 * kGranule);
}

TEST_F(Unmendable, ASlotThatHasComeToLookFreeMarksItsShard) {
  middle_.set_state(State::kFree);
  exits_and_restarts([&] { store_.find(keys_[1]); });
  EXPECT_TRUE(store_->state().is_damaged(shard_));
}

TEST_F(Unmendable, AKillAtAnyInstructionOfTheRestartHidesNoLoss) {
  if (kSanitized) GTEST_SKIP() << "too many instructions";
  std::memcpy(middle_.record() + 4, "???", 3);
  Table table(store_.memory(), shard_);
  int kills = 0;
  kill_at_each_instruction(
      store_.memory(), shard_, [&] { LH_CHECK(table.recover().ok()); },
      [&](const Remains& remains) {
        TestStore next(std::make_unique<segment::PrivateMemory>(kGeometry), {});
        next->hash_by(Hashing::kByGroup);
        remains.copy_to(next.memory());
        ASSERT_TRUE(next.restart().ok());
        EXPECT_TRUE(next->state().is_damaged(shard_));
        ++kills;
      });
  EXPECT_GE(kills, 2);
}

}  // namespace
}  // namespace leasehold::store
