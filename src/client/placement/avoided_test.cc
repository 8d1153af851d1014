#include "client/placement/avoided.h"

#include <gtest/gtest.h>

namespace leasehold::client {
namespace {

TEST(Avoided, AChainThatIsSilentEachTimeIsTriedEverMoreRarelyUntilItAnswersPromptly) {
  const NodeSet chain{5, 6};
  Avoided avoided;
  Time now = 1h;
  avoided.add_silent(chain, now);
  avoided.add_silent(chain, now);  // Another put has met the same silence.
  EXPECT_EQ(avoided.until(chain, now), now + kAvoidSilent);
  avoided.note_answer(chain, false);
  EXPECT_FALSE(avoided.has(chain, now));

  for (const int times : {2, 4, 8, 16, 16}) {
    avoided.add_silent(chain, now);
    avoided.note_answer(chain, false);
    EXPECT_EQ(avoided.until(chain, now), now + times * kAvoidSilent);
    now = avoided.until(chain, now);
  }
  avoided.note_answer(chain, true);
  avoided.add_silent(chain, now);
  EXPECT_EQ(avoided.until(chain, now), now + kAvoidSilent);
}

}  // namespace
}  // namespace leasehold::client
