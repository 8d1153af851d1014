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

}  // namespace
}  // namespace leasehold::save
