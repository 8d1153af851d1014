#include "base/key.h"

#include <gtest/gtest.h>

namespace leasehold {
namespace {

// Stored segments and other clients depend on these exact numbers.
TEST(Key, HashesToThePublishedXxh3Value) {
  EXPECT_EQ(hash_key(""), 0x2D06800538D394C2U);
  EXPECT_EQ(Key("").partition(), 0x4C2);
  EXPECT_EQ(position_of(hash_key("")), 0x2D068005U);
}

TEST(Key, EveryByteCountsEvenAfterAZero) {
  using namespace std::string_view_literals;
  EXPECT_NE(hash_key("a\0b"sv), hash_key("a\0c"sv));
}

}  // namespace
}  // namespace leasehold
