#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "store/test_store.h"

namespace leasehold::store {
namespace {

// A running store whose one key has a value of three chunks.
class Mending : public testing::Test {
 protected:
  void SetUp() override {
    spdlog::set_level(spdlog::level::off);
    ASSERT_TRUE(store_.put(key_.text, value_, {.ttl = 24h}));
    entry_ = Guard(*store_).lock(shard_).find(key_);
    slot_ = {reinterpret_cast<char*>(&entry_.slot()), sizeof(Slot)};
    record_ = {reinterpret_cast<char*>(entry_.record()), entry_.record_size()};
  }

  void scan() {
    std::vector<Object> entries;
    Guard(*store_).lock(shard_).scan(key_.partition(), 0, 8, entries);
    ASSERT_EQ(entries.size(), 1U);
  }

  TestStore store_{256 * kKiB};
  const Key key_{"rollout/170/observations"};
  const uint32_t shard_ = shard_of(key_.partition());
  const std::string value_ = test_value(1, 150 * kKiB);
  Object entry_;
  std::span<char> slot_;
  std::span<char> record_;
  std::span<char> seal_copy_{
      store_.memory().at<char>(store_.memory().geometry().seals_offset(shard_)),
      segment::kSealSize};
};

TEST_F(Mending, AScanPutsRightAnyOneBitThatTheSealCovers) {
  for (const std::span<char> part : {slot_.subspan(4, 12), slot_.subspan(48, 4),
                                     slot_.subspan(56, 3), slot_.last(4), record_, seal_copy_}) {
    const std::string good(part.begin(), part.end());
    for (size_t bit = 0; bit < 8 * part.size(); ++bit) {
      part[bit / 8] = static_cast<char>(part[bit / 8] ^ 1 << bit % 8);
      scan();
      ASSERT_EQ(std::string(part.begin(), part.end()), good) << bit << " of " << part.size();
    }
  }
}

TEST_F(Mending, ALookupAReleaseAndAPrefixActOnNoFlippedBit) {
  const uint32_t stamp = entry_.slot().stamp;
  const std::vector<std::function<bool(Shard&)>> uses{
      [&](Shard& shard) { return shard.readable(shard.find(key_)); },
      [&](Shard& shard) { return shard.readable(shard.holder_of(entry_.id(), stamp)); },
      [&](Shard& shard) { return shard.partitions_with(key_.text).any(); }};
  for (const std::span<char> part : {slot_.subspan(4, 12), slot_.last(4), record_}) {
    const std::string good(part.begin(), part.end());
    for (size_t bit = 0; bit < 8 * part.size(); ++bit) {
      for (const auto& use : uses) {
        part[bit / 8] = static_cast<char>(part[bit / 8] ^ 1 << bit % 8);
        ASSERT_TRUE(use(Guard(*store_).lock(shard_))) << bit << " of " << part.size();
        ASSERT_EQ(std::string(part.begin(), part.end()), good) << bit << " of " << part.size();
      }
    }
  }
}

TEST_F(Mending, AKeyWithAFlippedBitIsStillFound) {
  record_[2] ^= 4;
  EXPECT_TRUE(store_.read(store_.find(key_.text)) == value_);
}

TEST_F(Mending, AKeyWithAFlippedBitCanBeEvicted) {
  record_[2] ^= 4;
  EXPECT_TRUE(store_.put_size("other", 200 * kKiB));
  EXPECT_FALSE(store_.find(key_.text));
}

TEST_F(Mending, ARemoveFreesTheBytesThatTheValueHadBeforeABitFlipped) {
  entry_.extents()[0].bits ^= uint64_t{1} << 37;
  store_.remove(key_.text);
  Evictor evictor;
  const std::optional<Room> all = store_->reserve(store_->capacity(), evictor);
  ASSERT_TRUE(all);
  EXPECT_EQ(all->extents().size(), 1U);
}

}  // namespace
}  // namespace leasehold::store
