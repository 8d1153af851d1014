// Copies evict apart, so a remove may find its key on one copy only. It must say that it found it,
// however often it is sent, and to whichever head.
#include "cluster/test_node.h"

namespace leasehold::cluster {
namespace {

class Removes : public OneNode {
 protected:
  std::shared_ptr<Answer> remove() { return write({.kind = Kind::kRemove, .id = 2}); }
  std::shared_ptr<Answer> retry() {
    pass(20ms);
    return write({.kind = Kind::kRemove, .id = 2, .first_floor = first_version(1)});
  }
  // No later copy has the key, or knows of the remove.
  std::optional<Status> outcome_of(const std::shared_ptr<Answer>& answer) {
    if (!answer->status) next_copy_answers(Status::kAbsent);
    return answer->status;
  }
};

TEST_F(Removes, ARetryKnowsWhatOnlyALaterCopyFound) {
  adopt({1, {in_sync(0), in_sync(1)}});
  const auto first = remove();
  next_copy_answers(Status::kOk);
  ASSERT_EQ(first->status, Status::kOk);
  write({.id = 3});
  next_copy_answers(Status::kOk);
  EXPECT_EQ(outcome_of(retry()), Status::kOk);
  EXPECT_EQ(contains(), Status::kOk);
}

TEST_F(Removes, ARetryThatWaitsBehindItsFirstAttemptHasItsAnswer) {
  adopt({1, {in_sync(0), in_sync(1)}});
  remove();
  const auto second = retry();
  next_copy_answers(Status::kOk);
  EXPECT_EQ(outcome_of(second), Status::kOk);
}

TEST_F(Removes, ARetryFindsNothingIfNoCopyDid) {
  adopt({1, {in_sync(0), in_sync(1)}});
  EXPECT_EQ(outcome_of(remove()), Status::kAbsent);
  EXPECT_EQ(outcome_of(retry()), Status::kAbsent);
}

// The node first plays a head that lacks the key, to learn what such a head sends.
class RemovesAtTheTail : public Removes {
 protected:
  RemovesAtTheTail() {
    adopt({1, {in_sync(0), in_sync(1)}});
    outcome_of(remove());
    first_ = sent_;
    outcome_of(retry());
    second_ = sent_;
    adopt({2, {in_sync(1), in_sync(0)}});
    first_.version = first_version(2) + 2;
    second_.version = first_version(2) + 3;
  }

  void store_value() { write({.origin = Origin::kChain, .version = first_version(2) + 1}); }

  Operation first_;
  Operation second_;
};

TEST_F(RemovesAtTheTail, OneThatTheHeadSendsAgainHasTheSameAnswer) {
  store_value();
  ASSERT_EQ(write(first_)->status, Status::kOk);
  first_.note_resent();
  EXPECT_EQ(write(first_)->status, Status::kOk);
}

TEST_F(RemovesAtTheTail, ARetryByAHeadThatNeverHeardTheAnswerHasIt) {
  store_value();
  ASSERT_EQ(write(first_)->status, Status::kOk);
  EXPECT_EQ(write(second_)->status, Status::kOk);
}

TEST_F(RemovesAtTheTail, ARetryAfterAFailoverHasTheSameAnswer) {
  store_value();
  ASSERT_EQ(write(first_)->status, Status::kOk);
  adopt({3, {in_sync(0), in_sync(2)}});
  EXPECT_EQ(outcome_of(retry()), Status::kOk);
}

TEST_F(RemovesAtTheTail, OneThatNoCopyFoundNeverSaysThatItDid) {
  EXPECT_EQ(write(first_)->status, Status::kAbsent);
  EXPECT_EQ(write(second_)->status, Status::kAbsent);
  adopt({3, {in_sync(0), in_sync(2)}});
  EXPECT_EQ(outcome_of(retry()), Status::kAbsent);
}

}  // namespace
}  // namespace leasehold::cluster
