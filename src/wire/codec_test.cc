#include "wire/codec.h"

#include <gtest/gtest.h>

#include "wire/partition_map.h"

namespace leasehold::wire {
namespace {

using namespace std::string_view_literals;

struct Part {
  uint16_t number = 0;
  uint8_t kind = 0;
  uint32_t term = 0;

  bool operator==(const Part&) const = default;
  LH_FIELDS(m.number, m.kind, m.term)
};

struct Sample {
  uint16_t number = 0;
  bool flag = false;
  std::string text;
  std::vector<Extent> extents;
  std::vector<Part> parts;

  bool operator==(const Sample&) const = default;
  LH_FIELDS(m.number, m.flag, m.text, m.extents, m.parts)
};

Sample sample() { return {0x0102, true, "hi", {{3, 4}}, {{5, 2, 6}}}; }

TEST(Codec, FieldsAreLittleEndianAndUnpadded) {
  EXPECT_EQ(encode(sample()),
            "\2\1\1\2\0\0\0hi"
            "\1\0\0\0\3\0\0\0\0\0\0\0\4\0\0\0\0\0\0\0"
            "\1\0\0\0\5\0\2\6\0\0\0"sv);
}

TEST(Codec, EncodingAppendsExactlyItsFieldsWhateverTheOutputHolds) {
  std::string out = "before";
  std::string expected = out;
  for (size_t size = 0; size < 5000; size += 1 + size) {
    const Sample each{.text = std::string(size, 'x'), .parts = std::vector<Part>(size % 3)};
    Encoder{out}(each, true, std::string_view());
    expected.append(encode(each)).append("\1\0\0\0\0"sv);
    ASSERT_EQ(encode(each).size(), 15 + size + 7 * each.parts.size());
    ASSERT_EQ(out, expected);
  }
}

TEST(Codec, DecodingReplacesWhatWasThere) {
  Sample decoded{9, false, "old", {{1, 1}, {2, 2}}, {}};
  ASSERT_TRUE(decode(encode(sample()), decoded));
  EXPECT_EQ(decoded, sample());
}

TEST(Codec, RefusesEveryTruncationAndTrailingBytes) {
  const std::string whole = encode(sample());
  Sample decoded;
  for (size_t size = 0; size < whole.size(); ++size) {
    EXPECT_FALSE(decode(whole.substr(0, size), decoded)) << size;
  }
  EXPECT_FALSE(decode(whole + '\0', decoded));
}

TEST(Codec, AFalseCountCostsNoMoreMemoryThanTheInputBacks) {
  std::vector<uint64_t> numbers;
  EXPECT_FALSE(decode("\xff\xff\xff\xff" + std::string(80, 'x'), numbers));
  EXPECT_LE(numbers.capacity(), 32U);
  std::string text;
  EXPECT_FALSE(decode("\xff\xff\xff\xffxyz", text));
  EXPECT_EQ(text, "");
}

TEST(Codec, AMapThatNamesAnUnknownMemberIsNotWellFormed) {
  PartitionMap map;
  ASSERT_TRUE(decode(encode(lone_map({.id = 7, .address = "127.0.0.1:1"})), map));
  EXPECT_TRUE(well_formed(map));
  map.partitions[kPartitions - 1].dormant = {{Copy{.member = 1}}};
  EXPECT_FALSE(well_formed(map));
  map.partitions.resize(kPartitions - 1);
  EXPECT_FALSE(well_formed(map));
}

}  // namespace
}  // namespace leasehold::wire
