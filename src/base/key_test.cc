#include "base/key.h"

#include <gtest/gtest.h>

namespace leasehold {
namespace {

// Stored segments and other clients depend on these exact numbers.
TEST(Key, HashesToThePublishedXxh3Value) {
  EXPECT_EQ(hash_bytes(""), 0x2D06800538D394C2U);
  EXPECT_EQ(Key("").partition(), 0x4C2);
  EXPECT_EQ(position_of(hash_key("")), 0x2D068005U);
}

TEST(Key, EveryByteCountsEvenAfterAZero) {
  using namespace std::string_view_literals;
  EXPECT_NE(hash_key("a\0b"sv), hash_key("a\0c"sv));
}

TEST(Key, NamesItsGroupAsInRedisCluster) {
  EXPECT_EQ(group_of("{user1000}.following"), "user1000");
  EXPECT_EQ(group_of("foo{{bar}}zap"), "{bar");
  EXPECT_EQ(group_of("foo{bar}{zap}"), "bar");
  EXPECT_EQ(group_of("}a{b}"), "b");
  for (const char* key : {"", "plain", "foo{}{bar}", "a{b", "a}b{", "\xff{a}"})
    EXPECT_EQ(group_of(key), "") << key;
}

TEST(Key, AGroupDecidesThePartitionButNotThePositionInIt) {
  for (const char* key : {"{7}", "a/{7}/1", "a/{7}/2", "7"}) {
    const uint64_t hash = hash_key(key);
    EXPECT_EQ(partition_of(hash, Hashing::kByGroup), hash_bytes("7") % kPartitions);
    EXPECT_EQ(partition_of(hash, Hashing::kWholeKey), hash_bytes(key) % kPartitions);
    EXPECT_EQ(position_of(hash), hash_bytes(key) >> 32);
  }
}

}  // namespace
}  // namespace leasehold
