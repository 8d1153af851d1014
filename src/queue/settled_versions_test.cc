#include "queue/settled_versions.h"

#include <gtest/gtest.h>

namespace leasehold::queue {
namespace {

// Of the versions up to 9, those that a confirmed run still confirms.
std::string confirmed_by(Version from, Version last, Version first_unsettled) {
  const SettledVersions settled(std::vector(kPartitions, first_unsettled));
  std::string versions;
  for (const wire::Passed& run :
       settled.bound({{.lease = {{0, last}}, .confirmed = true, .from = from}})) {
    for (Version each = run.from; run.confirmed && each <= run.lease.item.version; ++each)
      versions += std::to_string(each);
  }
  return versions;
}

TEST(SettledVersions, ARunConfirmsNothingFromTheFirstPutThatIsOnItsWay) {
  EXPECT_EQ(confirmed_by(2, 6, 7), "23456");
  EXPECT_EQ(confirmed_by(2, 6, 6), "2345");
  EXPECT_EQ(confirmed_by(2, 6, 3), "2");
  EXPECT_EQ(confirmed_by(2, 6, 2), "");
  EXPECT_EQ(confirmed_by(2, 6, 0), "");
}

TEST(SettledVersions, OneItemSpansNoOther) { EXPECT_EQ(confirmed_by(6, 6, 0), "6"); }

}  // namespace
}  // namespace leasehold::queue
