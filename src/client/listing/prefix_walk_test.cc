#include "client/listing/prefix_walk.h"

#include <gtest/gtest.h>

namespace leasehold::client {
namespace {

using Step = PrefixWalk::Step;

wire::Survey page(Term term, bool holders_outside, uint64_t next = kEndPosition) {
  return {.listing = {.next = next}, .term = term, .holders_outside = holders_outside};
}

TEST(PrefixWalk, NeedsNoMarkInAWholePartitionWhateverItsTerms) {
  PrefixWalk walk;
  walk.advance(page(1, false, 100));
  EXPECT_EQ(walk.from, 100);
  walk.advance(page(2, false));
  EXPECT_EQ(walk.step, Step::kDone);
}

TEST(PrefixWalk, StartsAgainIfAHolderLeavesMidway) {
  PrefixWalk walk;
  walk.advance(page(1, false, 100));
  walk.advance(page(2, true));
  EXPECT_EQ(walk.step, Step::kSurvey);
  EXPECT_EQ(walk.from, 0);
}

TEST(PrefixWalk, EndsOnlyIfTheTermHasOutlastedItsMark) {
  PrefixWalk walk;
  for (const Term term : {2, 3}) {
    walk.advance(page(term, true));
    ASSERT_EQ(walk.step, Step::kMark);
    EXPECT_EQ(walk.mark_term, term);
    walk.tried_mark(true);
    walk.advance(page(3, true));
  }
  EXPECT_EQ(walk.step, Step::kDone);
}

TEST(PrefixWalk, DropsARefusedMarkThatIsNoLongerWanted) {
  PrefixWalk walk;
  walk.advance(page(2, true));
  walk.tried_mark(false);
  walk.advance(page(2, false));
  EXPECT_EQ(walk.step, Step::kDone);
}

TEST(PrefixWalk, TriesARefusedMarkAgainUntilThePartitionIsWhole) {
  PrefixWalk walk;
  for (int tries = 0; tries < 2; ++tries) {
    walk.advance(page(2, true));
    ASSERT_EQ(walk.step, Step::kMark);
    walk.tried_mark(false);
  }
  walk.advance(page(3, false));
  ASSERT_EQ(walk.step, Step::kSurvey);
  walk.advance(page(3, false));
  EXPECT_EQ(walk.step, Step::kDone);
}

}  // namespace
}  // namespace leasehold::client
