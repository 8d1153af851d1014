#include "cluster/test_node.h"

namespace leasehold::cluster {
namespace {

class BusyPartition : public OneNode {
 protected:
  Version floor_now() const { return first_version(term_) + engine_.replica.ticks(); }

  // More writes than the log holds, in no time.
  void burst(Origin origin) {
    for (int i = 0; i < 50'000; ++i) {
      const bool follows = origin == Origin::kChain;
      write({.origin = origin,
             .id = ++ids_,
             .highest_floor = follows ? floor_now() : 0,
             .version = first_version(term_) + ids_});
      if (!follows) next_copy_answers(Status::kOk);
    }
    pass(20ms);
  }

  std::optional<Status> retry(Version first_floor) {
    const auto answer = write({.id = ++ids_, .first_floor = first_floor});
    next_copy_answers(Status::kOk);
    return answer->status;
  }

  uint64_t ids_ = 0;
};

TEST_F(BusyPartition, ARetryIsTooOldOnlyIfTheLogMayHaveLostIt) {
  adopt({1, {in_sync(0), in_sync(1)}});
  for (int round = 0; round < 2; ++round) {
    const Version before = floor_now();
    burst(Origin::kClient);
    EXPECT_EQ(retry(before), Status::kTooOld);
    EXPECT_EQ(retry(floor_now()), Status::kOk);
  }
}

TEST_F(BusyPartition, ItsNextHeadCanTellToo) {
  adopt({1, {in_sync(1), in_sync(0)}});
  const Version before = floor_now();
  burst(Origin::kChain);
  const Version after = floor_now();
  adopt({2, {in_sync(0), in_sync(1)}});
  EXPECT_EQ(retry(before), Status::kTooOld);
  EXPECT_EQ(retry(after), Status::kOk);
}

TEST_F(BusyPartition, ALongLineOfPutsOfOneKeyEndsAsItsLastDoes) {
  adopt({1, {in_sync(0), in_sync(1)}});
  for (const Status status : {Status::kOk, Status::kFull}) {
    std::vector<std::shared_ptr<Answer>> answers(100);
    for (auto& answer : answers) answer = write({.id = ++ids_});
    const auto conditional = write({.id = ++ids_, .if_absent = true});
    next_copy_answers(Status::kOk);
    EXPECT_FALSE(answers[1]->status);
    next_copy_answers(status);
    EXPECT_EQ(conditional->status, Status::kExists);
    const bool stored = status == Status::kOk;
    for (size_t i = 1; i + 1 < answers.size(); ++i)
      ASSERT_EQ(answers[i]->status, stored ? Status::kOk : Status::kBusy);
    EXPECT_EQ(entry().version() == sent_.version, stored);
  }
}

}  // namespace
}  // namespace leasehold::cluster
