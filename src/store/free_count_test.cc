#include "store/free_count.h"

#include <gtest/gtest.h>

namespace leasehold::store {
namespace {

TEST(FreeCount, IsExactAndItsQuickFigureIsShortByLessThanAStep) {
  constexpr uint64_t kStep = 100;
  FreeCount count(kStep);
  uint64_t added = 0;
  for (uint64_t bytes = 1; bytes < kStep; ++bytes) {
    count.add(bytes);
    added += bytes;
    ASSERT_EQ(count.all(), added);
    ASSERT_LT(added - count.most(), kStep);
  }
  EXPECT_FALSE(count.take(added + 1));
  EXPECT_TRUE(count.take(added));
  EXPECT_EQ(count.all(), 0U);
}

}  // namespace
}  // namespace leasehold::store
