#include "client/reads/counted_read.h"

#include <gtest/gtest.h>

namespace leasehold::client {
namespace {

TEST(CountedRead, CountsOnceAndOnlyWhenItsRangesCoverTheValue) {
  CountedRead read;
  EXPECT_FALSE(read.add_range(6, 10, 10));
  EXPECT_FALSE(read.add_range(0, 3, 10));
  EXPECT_FALSE(read.count(true));
  EXPECT_TRUE(read.add_range(2, 6, 10));
  EXPECT_FALSE(read.add_range(0, 10, 10));
  EXPECT_EQ(read.count(true), Claim::kNone);
  EXPECT_FALSE(read.count(true) || read.count(false) || read.open_claim());
}

TEST(CountedRead, EachCountNamesWhatWasToldBefore) {
  CountedRead read;
  EXPECT_TRUE(read.open_claim());
  EXPECT_TRUE(read.add_range(0, 0, 0));
  EXPECT_EQ(read.count(false), Claim::kOpen);
  EXPECT_FALSE(read.count(false));
  EXPECT_EQ(read.count(true), Claim::kSpent);
}

TEST(CountedRead, OneThatIsGivenBackWithdrawsItsClaim) {
  CountedRead read;
  read.open_claim();
  read.add_range(0, 10, 10);
  EXPECT_FALSE(read.must_withdraw_claim());
  read.forget();
  EXPECT_FALSE(read.count(true));
  EXPECT_TRUE(read.must_withdraw_claim());
}

}  // namespace
}  // namespace leasehold::client
