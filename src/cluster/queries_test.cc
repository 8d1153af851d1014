// Shedding a tombstone, on one scripted node. In tests/sim, a holder is seldom asked to forget a
// value that it has yet to restore.
#include "cluster/test_node.h"

namespace leasehold::cluster {
namespace {

class Shedding : public OneNode {
 protected:
  // The node stored a value in term 1, and is now a holder of that layer.
  void hold_a_value_in(Layer layer) {
    adopt({1, {in_sync(1), in_sync(0)}});
    write({.origin = Origin::kChain, .version = first_version(1) + 1});
    adopt({2, {in_sync(2, 2), in_sync(3, 2)}, {std::move(layer)}});
    ASSERT_TRUE(entry());
  }
};

// Should the other holder go down, this one would restore the value into a chain with no tombstone.
TEST_F(Shedding, TheLastHolderDropsItsValueBeforeItLetsTheTombstoneGo) {
  ASSERT_NO_FATAL_FAILURE(hold_a_value_in({in_sync(1), in_sync(0)}));
  hear(What::kForget, 0, term_);
  EXPECT_EQ(noticed_, What::kForgotten);
  EXPECT_FALSE(entry());
}

TEST_F(Shedding, TheRestorerForgetsAValueOnlyOnceItIsNoLongerSendingIt) {
  ASSERT_NO_FATAL_FAILURE(hold_a_value_in({in_sync(0), in_sync(1)}));
  ASSERT_EQ(sent_.origin, Origin::kRestore);
  hear(What::kForget, 0, term_);
  EXPECT_EQ(noticed_, std::nullopt);
  next_copy_answers(Status::kOk);
  hear(What::kForget, 0, term_);
  EXPECT_EQ(noticed_, What::kForget);
  EXPECT_EQ(sent_to_->member.id, 1);
  EXPECT_FALSE(entry());
}

TEST_F(Shedding, AKeyThatIsAskedForAgainAndAgainWhileThereIsNoRoomIsRestoredOnce) {
  ASSERT_NO_FATAL_FAILURE(hold_a_value_in({in_sync(0), in_sync(1)}));
  for (int asks = 0; asks < 3; ++asks) {
    next_copy_answers(Status::kFull);
    hear(What::kWanted, 0, term_);
  }
  next_copy_answers(Status::kOk);
  pass(20ms);
  EXPECT_EQ(engine_.report().restored.size(), 1);
}

TEST_F(Shedding, TheChainDropsOnlyATombstoneAndOnlyOnThisTermsWord) {
  adopt({2, {in_sync(1, 2), in_sync(0, 2)}, {{in_sync(2)}}});
  write({.origin = Origin::kChain, .version = first_version(2) + 1});
  hear(What::kForgotten, 0, term_);
  EXPECT_EQ(contains(), Status::kOk);
  write(
      {.kind = Kind::kRemove, .origin = Origin::kChain, .id = 2, .version = first_version(2) + 2});
  hear(What::kForgotten, 0, term_ - 1);
  EXPECT_EQ(contains(), Status::kAbsent);
  hear(What::kForgotten, 0, term_);
  EXPECT_EQ(contains(), Status::kUnknown);
}

}  // namespace
}  // namespace leasehold::cluster
