#include "save/queues.h"

#include <gtest/gtest.h>

#include "wire/queue_messages.h"

namespace leasehold::save {
namespace {

using Names = std::vector<std::string>;

class StandbysTest : public testing::Test {
 protected:
  static Entry item(const std::string& key) { return {.key = key, .retention = {.keep = true}}; }
  static Entry receipt(const std::string& key, std::string_view owner) {
    return {.key = key, .retention = {true, wire::reads_of_receipt(hash_key(owner))}};
  }
  static Names settled(Entries entries) {
    settle_queues(entries);
    Names keys;
    for (const Entry& entry : entries) keys.push_back(entry.key);
    return keys;
  }

  const std::string own_ = wire::ItemKey{.queue = "q", .id = 7}.in(0, Hashing::kByGroup);
  const std::string first_ = wire::standby_key(own_, 1, Hashing::kByGroup);
  const std::string second_ = wire::standby_key(own_, 2, Hashing::kByGroup);
};

TEST_F(StandbysTest, NoneIsSavedBesideItsItem) {
  EXPECT_EQ(settled({item(first_), item(own_), item(second_)}), Names{own_});
}

TEST_F(StandbysTest, OneOfThoseThatAreUndecidedIsSaved) {
  EXPECT_EQ(settled({item(first_), item(second_)}), Names{first_});
}

TEST_F(StandbysTest, TheOneThatTheReceiptNamesIsSaved) {
  EXPECT_EQ(settled({receipt(own_, second_), item(first_), item(second_)}), Names{second_});
}

TEST_F(StandbysTest, NoneBringsBackAnItemThatIsDone) {
  EXPECT_EQ(settled({item(first_), receipt(own_, "a done")}), Names{});
  EXPECT_EQ(settled({item(first_), receipt(own_, second_), receipt(second_, "a done")}), Names{});
}

Entry part_of(std::string_view item, std::string_view name, wire::Addition addition = {}) {
  const wire::PartKey key{
      .queue = "q", .item = item, .name = name, .parts = 1, .readers = "r", .addition = addition};
  return {.key = key.text(), .retention = {.keep = true}};
}

TEST(ExpiredParts, LeaveOfTheirItemOnlyAReceipt) {
  const std::string seal = wire::seal_key("q", wire::AssemblyId::of("q", "ended"));
  Entries entries{part_of("ended", "a"),
                  part_of("ended", "b"),
                  part_of("other", "a"),
                  {.key = seal, .retention = {.keep = true}}};
  entries[0].retention.ttl = -1ns;
  settle_queues(entries);
  ASSERT_EQ(entries.size(), 2);
  EXPECT_TRUE(entries[0].key == seal && is_receipt(entries[0]));
  EXPECT_EQ(entries[1].key, part_of("other", "a").key);
}

TEST(CountOfWritersParts, LeavesOutAdditionsToAnItemThatHasNone) {
  const wire::Addition added{.kind = wire::Addition::Kind::kDone, .id = 1};
  Entries entries{part_of("ended", "reward", added), part_of("other", "reward", added),
                  part_of("other", "a")};
  count_writers_parts(entries);
  ASSERT_EQ(entries.size(), 2);
  EXPECT_EQ(entries[0].key, part_of("other", "reward", added).key);
}

// A part that is loaded as a repeat must not count, or its item would never be complete.
TEST(CountOfWritersParts, LeavesOutOnlyANameThatAFinishedAdditionHas) {
  using Kind = wire::Addition::Kind;
  const auto part = [](std::string_view name, wire::Addition addition) {
    const wire::PartKey key{.queue = "q",
                            .item = "i",
                            .name = name,
                            .parts = addition ? 1U : 0U,
                            .readers = "r",
                            .addition = addition};
    return Entry{.key = key.text()};
  };
  Entries entries{part("a", {}), part("b", {}), part("c", {}),
                  part("b", {.kind = Kind::kStaged, .id = 1}),
                  part("c", {.kind = Kind::kDone, .id = 2})};
  count_writers_parts(entries);
  for (const Entry& entry : entries) {
    const wire::PartKey key = wire::PartKey::parse(entry.key).value_or(wire::PartKey{});
    EXPECT_EQ(key.parts, key.addition ? 1U : 2U);
    EXPECT_EQ(key.counted, !key.addition);
  }
}

}  // namespace
}  // namespace leasehold::save
