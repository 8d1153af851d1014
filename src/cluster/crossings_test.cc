// A fill travels on one link, and a remove of its key on another. Whatever the map does within a
// term, the remove must not set out while the fill may still arrive.
#include "cluster/test_node.h"

namespace leasehold::cluster {
namespace {

class Crossings : public OneNode {
 protected:
  // The node is the tail, and its fill of the key to a joiner has had no answer.
  void SetUp() override {
    adopt({1, {in_sync(1), in_sync(0)}});
    ASSERT_EQ(write({.origin = Origin::kChain, .version = first_version(1) + 1})->status,
              Status::kOk);
    adopt(moving_);
    ASSERT_EQ(sent_.origin, Origin::kFill);
    ASSERT_EQ(sent_as_, Traffic::kBulk);
  }

  void expect_a_remove_to_await_the_fill() {
    write({.kind = Kind::kRemove,
           .origin = Origin::kChain,
           .id = 2,
           .version = first_version(2) + 1});
    pass(20ms);
    EXPECT_EQ(sent_.kind, Kind::kPut);
    for (int answers = 0; answers < 2 && sent_.kind == Kind::kPut; ++answers)
      next_copy_answers(Status::kOk);
    EXPECT_EQ(sent_.kind, Kind::kRemove);
  }

  size_t fills_in_flight() {
    Context here = context();
    return engine_.replica.lock(here, key_).partition.pending.size();
  }

  leasehold::Partition moving_{2, {in_sync(1), in_sync(0), joining(2, 2)}};
};

TEST_F(Crossings, AFillOutlastsTheStartOfAHandover) {
  moving_.handover = true;
  adopt(moving_);
  expect_a_remove_to_await_the_fill();
}

TEST_F(Crossings, AFillOutlastsAMapThatMarksItsSenderDown) {
  const uint32_t fill = sent_header_.id;
  adopt(moving_, 0);
  EXPECT_EQ(fills_in_flight(), 1);
  adopt(moving_);
  EXPECT_EQ(sent_header_.id, fill);
  expect_a_remove_to_await_the_fill();
}

// Only a message on the new link makes the joiner refuse what is left on the old one.
TEST_F(Crossings, AFillWhoseLinkBreaksInAHandoverIsSentAgain) {
  const uint64_t old_link = sent_.link;
  moving_.handover = true;
  adopt(moving_);
  engine_.link_broke(*sent_to_);
  pass(20ms);
  EXPECT_GT(sent_.link, old_link);
  expect_a_remove_to_await_the_fill();
}

TEST_F(Crossings, AFillEndsWithItsTerm) {
  moving_.term = 3;
  moving_.handover = true;
  adopt(moving_);
  EXPECT_EQ(fills_in_flight(), 0);
}

}  // namespace
}  // namespace leasehold::cluster
