// Shedding a tombstone, on one scripted node. In tests/sim, a holder is seldom asked to forget a
// value that it has yet to restore.
#include "cluster/test_node.h"

namespace leasehold::cluster {
namespace {

using wire::Hint;
using wire::Origin;

class Shedding : public OneNode {
 protected:
  // The node stored a value in term 1, and is now a holder of that layer.
  void hold_a_value_in(Layer layer) {
    adopt({1, {in_sync(1), in_sync(0)}});
    write({.origin = Origin::kChain, .relayed = {.version = first_version(1) + 1}});
    adopt({2, {in_sync(2, 2), in_sync(3, 2)}, {std::move(layer)}});
    ASSERT_TRUE(entry());
  }
};

// Should the other holder go down, this one would restore the value into a chain with no tombstone.
TEST_F(Shedding, TheLastHolderDropsItsValueBeforeItLetsTheTombstoneGo) {
  ASSERT_NO_FATAL_FAILURE(hold_a_value_in({in_sync(1), in_sync(0)}));
  take_hint({key_.text, term_, Hint::kForget});
  EXPECT_EQ(hinted_, Hint::kForgotten);
  EXPECT_FALSE(entry());
}

TEST_F(Shedding, TheRestorerForgetsAValueOnlyOnceItIsNoLongerSendingIt) {
  ASSERT_NO_FATAL_FAILURE(hold_a_value_in({in_sync(0), in_sync(1)}));
  ASSERT_EQ(sent_.origin, Origin::kRestore);
  take_hint({key_.text, term_, Hint::kForget});
  EXPECT_EQ(hinted_, 0);
  next_copy_answers(Status::kOk);
  take_hint({key_.text, term_, Hint::kForget});
  EXPECT_EQ(hinted_, Hint::kForget);
  EXPECT_EQ(sent_to_->member.id, 1);
  EXPECT_FALSE(entry());
}

TEST_F(Shedding, TheChainDropsOnlyATombstoneAndOnlyOnThisTermsWord) {
  adopt({2, {in_sync(1, 2), in_sync(0, 2)}, {{in_sync(2)}}});
  write({.origin = Origin::kChain, .relayed = {.version = first_version(2) + 1}});
  take_hint({key_.text, term_, Hint::kForgotten});
  EXPECT_EQ(contains(), Status::kOk);
  write({.kind = wire::WriteKind::kRemove,
         .origin = Origin::kChain,
         .id = 2,
         .relayed = {.version = first_version(2) + 2}});
  take_hint({key_.text, term_ - 1, Hint::kForgotten});
  EXPECT_EQ(contains(), Status::kAbsent);
  take_hint({key_.text, term_, Hint::kForgotten});
  EXPECT_EQ(contains(), Status::kUnknown);
}

}  // namespace
}  // namespace leasehold::cluster
