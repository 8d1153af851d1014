#include "wire/item_key.h"

#include <gtest/gtest.h>

namespace leasehold::wire {
namespace {

TEST(ItemKey, FallsInThePartitionThatWasAskedFor) {
  for (const Hashing hashing : {Hashing::kByGroup, Hashing::kWholeKey}) {
    for (uint32_t id = 0; id < kPartitions; id += hashing == Hashing::kByGroup ? 1 : 97) {
      const std::string key = ItemKey{"job}7/rollouts", 41, id}.in(id, hashing);
      const PartitionId other = (id + 5) % kPartitions;
      const std::string standby = standby_key(key, other, hashing);
      ASSERT_EQ(partition_of(hash_key(key), hashing), id);
      ASSERT_EQ(partition_of(hash_key(standby), hashing), other);
      ASSERT_EQ(item_key_of(standby), key);
      ASSERT_TRUE(hashing == Hashing::kByGroup || !moved_by_grouping(hash_key(standby)));
    }
  }
}

TEST(ItemKey, GivesBackItsFields) {
  const std::string key = ItemKey{"q", 41, 0xfedcba9876543210, 7}.in(3, Hashing::kByGroup);
  for (const std::string& text : {key, standby_key(key, 4, Hashing::kByGroup)}) {
    const std::optional<ItemKey> parsed = ItemKey::parse(text);
    ASSERT_TRUE(parsed);
    EXPECT_EQ(parsed->queue, "q");
    EXPECT_EQ(parsed->step, 41);
    EXPECT_EQ(parsed->id, 0xfedcba9876543210);
    EXPECT_EQ(parsed->format, 7);
    EXPECT_EQ(parsed->standby, text != key);
  }
}

TEST(ItemKey, OtherKeysAreNotItems) {
  const std::string key = ItemKey{"q", 41, 1}.in(3, Hashing::kByGroup);
  for (const std::string& text : {std::string("q"), key + "0", key.substr(1), queue_prefix("q"),
                                  key.substr(0, key.size() - 1) + "x", std::string(100, '0')})
    EXPECT_FALSE(ItemKey::parse(text)) << text;
}

TEST(ItemKey, TakesEveryHexadecimalDigitAndNoOtherByte) {
  constexpr size_t kIdAndFormat = 18;
  const std::string zeros = ItemKey{"q", 0, 0}.in(3, Hashing::kByGroup);
  for (size_t place = 0; place < 16; ++place) {
    for (int byte = 0; byte < 256; ++byte) {
      std::string key = zeros;
      key[key.size() - kIdAndFormat + place] = static_cast<char>(byte);
      const std::optional<ItemKey> parsed = ItemKey::parse(key);
      ASSERT_EQ(parsed.has_value(), std::isxdigit(byte) != 0) << byte;
      if (!parsed) continue;
      ASSERT_EQ(parsed->id, std::stoull(key.substr(key.size() - kIdAndFormat, 16), nullptr, 16));
    }
  }
}

TEST(PartKey, HasNoQueueWhoseSealWouldBeTooLong) {
  EXPECT_TRUE(PartKey::parse(PartKey{std::string(kMaxQueueName, 'q'), "i", "p", 1}.text()));
  EXPECT_FALSE(PartKey::parse(PartKey{std::string(kMaxQueueName + 1, 'q'), "i", "p", 1}.text()));
}

TEST(PartKey, OfAnEarlierReleaseKeepsItsSeal) {
  const std::string now = PartKey{"q", "item", "part", kMaxParts, 7}.text();
  const std::string earlier =
      now.substr(0, now.find('}') + 1) + "000000000000000704000004itempart~";
  EXPECT_EQ(PartKey::parse(earlier).value().assembly().hash, hash_bytes("item"));
  EXPECT_EQ(PartKey::parse(earlier).value().text(), earlier);
  EXPECT_EQ(PartKey::parse(now).value().assembly(), AssemblyId::of("q", "item"));
  EXPECT_EQ(PartKey::parse(now).value().parts, kMaxParts);
}

TEST(PartKey, OfAnAdditionKeepsItsFields) {
  const Addition addition{Addition::Kind::kGoesOn, 1, 2, 3, 4};
  const std::string text =
      PartKey{"q", "item", "turn", 2, kNoStep, 1, false, "a,b", addition}.text();
  const PartKey parsed = PartKey::parse(text).value();
  EXPECT_EQ(std::tuple(parsed.readers, parsed.item, parsed.name, parsed.addition.claim),
            std::tuple("a,b", "item", "turn", 3));
  EXPECT_EQ(parsed.text(), text);
  EXPECT_FALSE(PartKey::parse(PartKey{"q", "item", "turn", 2, 0, 1, false, "a", addition}.text()));
}

TEST(PartKey, OfAnEndMarkIsNoLongerThanItsTicket) {
  const AssemblyId id = AssemblyId::of("q", std::string(kMaxPartName, 'i'));
  const std::string mark = PartKey::end_mark("q", id, Addition::Kind::kDone, 3).text();
  EXPECT_TRUE(is_end_mark(mark));
  EXPECT_EQ(PartKey::parse(mark).value().assembly(), id);
  EXPECT_LE(mark.size(), ticket_key("q", "r", id, 0).size());
}

TEST(ReaderName, KeepsAnyNamesOfParts) {
  const std::string text = ReaderName{"q", "b", "a,b", {{"x/~queue/{", true}, {"y", false}}}.text();
  EXPECT_EQ(ReaderName::parse(text).value().text(), text);
  EXPECT_EQ(root_of(text), "q");
  EXPECT_FALSE(ReaderName::parse(text.substr(0, text.size() - 1)));
  EXPECT_FALSE(ReaderName::parse(ReaderName{"q", "c", "a,b"}.text()));
}

TEST(ItemKey, NoQueuesPrefixCoversAnother) {
  EXPECT_TRUE(check_queue_name("job7/rollouts").ok());
  for (const std::string& name : std::vector<std::string>{"", "a/~queue", "a/~queue/b", "{a}",
                                                          "\xff!", std::string(257, 'a')})
    EXPECT_FALSE(check_queue_name(name).ok()) << name;
}

}  // namespace
}  // namespace leasehold::wire
