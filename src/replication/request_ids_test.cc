#include "replication/request_ids.h"

#include <gtest/gtest.h>

#include <set>

namespace leasehold::replication {
namespace {

constexpr uint32_t kEnd = 16;

std::set<uint32_t> in_three_rounds(RequestIds& ids, Speed speed, uint32_t in_use = 0) {
  std::set<uint32_t> given;
  for (uint32_t i = 0; i < 3 * kEnd; ++i)
    given.insert(ids.next(speed, kEnd, [&](uint32_t id) { return id == in_use; }));
  return given;
}

TEST(RequestIds, PassOverOneThatIsInUse) {
  RequestIds ids;
  EXPECT_EQ(in_three_rounds(ids, Speed::kQuick, 6), (std::set<uint32_t>{1, 2, 3, 4, 5, 7}));
}

TEST(RequestIds, OfSlowRequestsAreNeverThoseOfQuickOnes) {
  RequestIds ids;
  const std::set<uint32_t> slow = in_three_rounds(ids, Speed::kSlow);
  EXPECT_LT(*slow.rbegin(), kEnd);
  for (const uint32_t quick : in_three_rounds(ids, Speed::kQuick))
    EXPECT_FALSE(slow.contains(quick));
}

}  // namespace
}  // namespace leasehold::replication
