#include "base/units.h"

#include <gtest/gtest.h>

#include "base/clock.h"

namespace leasehold {
namespace {

TEST(Units, SizesAreReadAsPeopleWriteThem) {
  EXPECT_EQ(*parse_size("4096"), 4096U);
  EXPECT_EQ(*parse_size("4GB"), 4'000'000'000U);
  EXPECT_EQ(*parse_size("400GiB"), 400 * kGiB);
  EXPECT_EQ(*parse_size(" 1.5 gib\n"), 1536 * kMiB);
}

TEST(Units, AnAmbiguousOrImpossibleSizeIsNamedInTheError) {
  for (const char* text : {"", "4G", "-1", "GiB", "1.2.3MB", "1e3", "nan", "99999999999TiB"}) {
    const Result<uint64_t> size = parse_size(text);
    ASSERT_FALSE(size.ok()) << text;
    EXPECT_NE(size.error().message.find(std::string("'") + text + "'"), std::string::npos);
  }
}

TEST(Units, TimesNeedAUnitAndMustBeFinite) {
  EXPECT_EQ(*parse_duration("250ms"), 250ms);
  EXPECT_EQ(*parse_duration("1m 30s"), 90s);
  EXPECT_EQ(*parse_duration("0"), 0s);
  for (const char* text : {"", "30", "-1s", "inf", "1 fortnight", "9999999999h"}) {
    EXPECT_FALSE(parse_duration(text).ok()) << text;
  }
}

TEST(Units, WhatIsPrintedCanBeReadBack) {
  for (const uint64_t size : {uint64_t{0}, uint64_t{1023}, kKiB, 1536 * kMiB, 400 * kGiB}) {
    EXPECT_EQ(*parse_size(format_size(size)), size);
  }
  EXPECT_EQ(*parse_duration(format_duration(90250ms)), 90250ms);
}

TEST(Units, PrintableTextHasNoControlBytes) {
  EXPECT_EQ(printable("step-41/a"), "step-41/a");
  for (int byte = 0; byte < 256; ++byte) {
    for (const char shown : printable(std::string(1, static_cast<char>(byte)))) {
      EXPECT_TRUE(shown >= ' ' && shown <= '~') << byte;
    }
  }
}

}  // namespace
}  // namespace leasehold
