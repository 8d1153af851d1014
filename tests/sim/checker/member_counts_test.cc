#include "../member_counts.h"

#include <gtest/gtest.h>

namespace leasehold::sim {
namespace {

TEST(MemberCounts, AMapThatNoNodeHoldsDoesNotCount) {
  MemberCounts counts;
  counts.note_stored(7, 2);
  counts.note_stored(8, 3);
  EXPECT_EQ(counts.in_newest_of({0, 7, 7}), 2);
  EXPECT_EQ(counts.in_newest_of({7, 8, 7}), 3);
  EXPECT_EQ(counts.in_newest_of({0}), 0);
}

}  // namespace
}  // namespace leasehold::sim
