#include "store/table.h"

#include <gtest/gtest.h>

namespace leasehold::store {
namespace {

// It gives a table its first step of slots, of seals and of records, and no more.
class ScantMemory final : public segment::Memory {
 public:
  std::byte* base() const override { return memory_.base(); }
  const segment::Geometry& geometry() const override { return memory_.geometry(); }
  bool reserve(uint64_t /*offset*/, uint64_t /*length*/) override { return ++steps_ <= 3; }

 private:
  segment::PrivateMemory memory_{segment::Geometry::for_memory(kMiB, 0)};
  int steps_ = 0;
};

TEST(Table, RecordsOfOneSizeMakeRoomForAnotherWhenItCannotGrow) {
  ScantMemory memory;
  Table table(memory, 0);
  const auto fill_and_empty = [&](size_t key_size) {
    const std::string key(key_size, 'k');
    std::vector<Object> objects;
    while (const Object object = table.create({.key = key}, 0, {})) objects.push_back(object);
    for (const Object object : objects) table.destroy(object);
    return objects.size();
  };
  const size_t smaller = fill_and_empty(128);
  ASSERT_GT(smaller, 0U);
  EXPECT_EQ(fill_and_empty(256), smaller / 2);
}

TEST(Table, EachKindOutlastsARestartAndATableOfFormatTwoGetsThem) {
  segment::PrivateMemory memory(segment::Geometry::for_memory(kMiB, 0));
  const std::vector<std::string> keys{"value", "q/~queue/{abcd}" + std::string(kItemDigits, '0'),
                                      std::string(kMarkTag) + std::string(20, 'm'),
                                      std::string(kPageKeySize, 'p'),
                                      std::string(kNoteTag) + "its hash"};
  Table first(memory, 0);
  for (const std::string& key : keys)
    first.create({.key = key}, 0, {}).set_state(State::kTombstone);
  ShardState& state = memory.at<NodeState>(segment::kStateOffset)->shards[0];
  for (const uint32_t format : {3, 2}) {
    state.table_format = format;
    for (uint32_t id = 0; id < keys.size() && format == 2; ++id) {
      first.at(id).slot().seal ^= seal_of(first.at(id).kind());
      first.seal_copy(id) = 0;
    }
    Table table(memory, 0);
    ASSERT_TRUE(table.recover().ok());
    for (uint32_t id = 0; id < keys.size(); ++id) {
      EXPECT_TRUE(table.intact(table.at(id)));
      EXPECT_EQ(table.at(id).kind(), static_cast<KeyKind>(id));
    }
  }
}

TEST(Table, HoldsAsManyObjectsWithSeveralReadsAsWereAskedFor) {
  segment::PrivateMemory memory(segment::Geometry::for_memory(kMiB, 1 << 20));
  Table table(memory, 0);
  const std::string key(80, 'k');
  const Description description{.key = key, .flags = kHasTerms, .terms = {.reads = 16}};
  while (table.create(description, 0, {}, Need::kNewKey)) {
  }
  EXPECT_EQ(table.free_slots(), 0);
}

TEST(Table, DoesNotGrowToKeepRecordsOfSizesThatAreNoLongerUsed) {
  constexpr size_t kObjects = 2000;
  constexpr size_t kLongestKey = 200;
  segment::PrivateMemory memory(segment::Geometry::for_memory(kGiB, 0));
  Table table(memory, 0);
  std::vector<Object> objects(kObjects);
  for (size_t key_size = 8; key_size <= kLongestKey; key_size += 4) {
    const std::string key(key_size, 'k');
    for (Object& object : objects) {
      if (object) table.destroy(object);
      object = table.create({.key = key}, 0, {});
      ASSERT_TRUE(object);
    }
  }
  EXPECT_LE(table.heap_used(), 2 * kObjects * kLongestKey);
}

TEST(Table, SmallRecordsLeaveWholeRoomForThePagesOfACheckpoint) {
  segment::PrivateMemory memory(segment::Geometry::for_memory(kMiB, 0));
  Table table(memory, 0);
  table.keep_room_for_pages();
  const std::string page(kPageKeySize, 'p');
  for (const size_t key_size : {8, 1000}) {
    const std::string key(key_size, 'k');
    std::vector<Object> objects;
    while (table.has_room(Need::kNewKey, key_size)) {
      const Object object = table.create({.key = key}, 0, {}, Need::kNewKey);
      if (!object) break;
      objects.push_back(object);
    }
    for (size_t pages = objects.size() / 64 + kSlotsForOverwrites; pages > 0; --pages)
      ASSERT_TRUE(objects.emplace_back(table.create({.key = page}, 0, {})));
    for (const Object object : objects) table.destroy(object);
  }
}

}  // namespace
}  // namespace leasehold::store
