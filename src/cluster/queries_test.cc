// Restoring a key on demand, on one scripted node.
#include "cluster/test_node.h"

namespace leasehold::cluster {
namespace {

TEST_F(OneNode, AKeyThatIsAskedForAgainAndAgainWhileThereIsNoRoomIsRestoredOnce) {
  adopt({1, {in_sync(1), in_sync(0)}});
  write({.origin = Origin::kChain, .version = first_version(1) + 1});
  adopt({2, {in_sync(2, 2), in_sync(3, 2)}, {{in_sync(0), in_sync(1)}}});
  ASSERT_TRUE(entry());
  for (int asks = 0; asks < 3; ++asks) {
    next_copy_answers(Status::kFull);
    hear(What::kWanted, 0, term_);
  }
  next_copy_answers(Status::kOk);
  pass(20ms);
  EXPECT_EQ(engine_.report().restored.size(), 1);
}

}  // namespace
}  // namespace leasehold::cluster
