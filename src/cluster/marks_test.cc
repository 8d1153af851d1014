// Prefix marks on one scripted node. In tests/sim, a mark seldom has anything to stop.
#include "cluster/test_node.h"

namespace leasehold::cluster {
namespace {

class Marks : public OneNode {
 protected:
  std::shared_ptr<Answer> write_mark(std::string_view prefix, Term term, Origin origin,
                                     std::optional<Term> written_in = {}) {
    const PartitionId id = key_.partition();
    const std::string text = wire::PrefixMark::of(prefix, term).keys_in({id})[id];
    const Key usual = std::exchange(key_, Key(text));
    auto answer = write({.kind = Kind::kRemove,
                         .origin = origin,
                         .version = first_version(written_in.value_or(term)) + 1});
    key_ = usual;
    return answer;
  }

  // On the last copy of the chain.
  uint64_t marks_until_refused(uint64_t most) {
    uint64_t marks = 0;
    while (marks <= most &&
           write_mark(std::to_string(marks), term_, Origin::kChain)->status != Status::kFull)
      ++marks;
    return marks;
  }
};

TEST_F(Marks, AMergeDropsOnlyTheValuesThatAMarkFromAnEarlierTermCovers) {
  adopt(with_old_copy(2, {in_sync(3), joining(0, 2)}));
  write_mark("ke", 2, Origin::kChain);
  write_mark("other", 3, Origin::kChain);
  adopt(merging(4, {in_sync(0, 2)}));
  write({.origin = Origin::kRestore, .version = first_version(1) + 1});
  EXPECT_NE(entry().state(), store::State::kLive);
  write({.origin = Origin::kRestore, .version = first_version(2) + 1});
  EXPECT_EQ(entry().state(), store::State::kLive);
}

TEST_F(Marks, AChainAboveALayerRestoresNoValueThatItsMarkCovers) {
  adopt({2, {in_sync(0, 2), in_sync(1, 2)}, {{in_sync(2)}}});
  const auto marked = write_mark("ke", 2, Origin::kClient);
  next_copy_answers(Status::kAbsent);
  ASSERT_EQ(marked->status, Status::kAbsent);
  const auto restored = write({.origin = Origin::kRestore, .version = first_version(1) + 1});
  if (!restored->status) next_copy_answers(Status::kOk);
  EXPECT_EQ(restored->status, Status::kOk);
  EXPECT_FALSE(entry() && entry().state() == store::State::kLive);
}

TEST_F(Marks, AboveALayerManyShareATombstoneAndEachStillCovers) {
  adopt({2, {in_sync(1, 2), in_sync(0, 2)}, {{in_sync(2)}}});
  write_mark("ke", 2, Origin::kChain);
  EXPECT_EQ(marks_until_refused(5000), 5001);
  EXPECT_LT(store::Guard(*store_).lock(store::shard_of(key_.partition())).tombstones(), 100);
  adopt(merging(4, {in_sync(0, 2)}));
  write({.origin = Origin::kRestore, .version = first_version(1) + 1});
  EXPECT_NE(entry().state(), store::State::kLive);
}

TEST_F(Marks, OneSearchOfThePartitionServesAllThatAMergeBrings) {
  adopt({1, {in_sync(1), in_sync(0)}});
  for (int i = 0; i < 5000; ++i) ASSERT_EQ(put_another_key(), Status::kOk);
  adopt(merging(4, {in_sync(0)}));
  int rounds = 0;
  for (bool busy = true; std::exchange(busy, false); ++rounds) {
    for (int i = 0; i < 20; ++i)
      busy |= write_mark("other" + std::to_string(i), 2, Origin::kRestore)->status == Status::kBusy;
  }
  EXPECT_LE(rounds, 3);  // A search takes five steps.
}

TEST_F(Marks, AMergeTakesAMarkOnlyOnceTheWholeChainHasDroppedWhatItCovers) {
  adopt(merging(4, {in_sync(0), in_sync(1)}));
  write({.origin = Origin::kRestore, .version = first_version(1) + 1});
  EXPECT_EQ(write_mark("", 2, Origin::kRestore)->status, Status::kBusy);
  next_copy_answers(Status::kOk);
  for (int tries = 0; tries < 2; ++tries)
    EXPECT_EQ(write_mark("", 2, Origin::kRestore)->status, Status::kBusy);
  ASSERT_EQ(sent_.key.view(), "key");
  ASSERT_EQ(sent_.kind, Kind::kRemove);
  next_copy_answers(Status::kOk);
  const auto answer = write_mark("", 2, Origin::kRestore);
  next_copy_answers(Status::kAbsent);
  EXPECT_EQ(answer->status, Status::kAbsent);
  EXPECT_NE(entry().state(), store::State::kLive);
}

// The layer stood in for this node from term 2, and may have put the key again after its mark.
TEST_F(Marks, AMarkFromAStandInGivesNoMissBeforeTheMergeHasEnded) {
  adopt({1, {in_sync(0), in_sync(1)}});
  write({});
  next_copy_answers(Status::kOk);
  leasehold::Partition partition = merging(4, {in_sync(0)});
  partition.fallback.merging = 2;
  adopt(partition);
  write_mark("", 3, Origin::kRestore);
  EXPECT_NE(entry().state(), store::State::kLive);
  EXPECT_EQ(contains(), Status::kUnknown);
}

TEST_F(Marks, TheLastLayerOfAMergeLeavesNoTombstoneForAKeyThatTheHeadLacks) {
  adopt(merging(4, {in_sync(0)}));
  write({.kind = Kind::kRemove, .origin = Origin::kRestore, .version = first_version(2)});
  EXPECT_FALSE(entry());
}

// Its client may have surveyed a cluster that has since been made anew, and so has lower terms.
TEST_F(Marks, AMarkThatNamesATermStillToComeCoversNothing) {
  adopt(with_old_copy(2, {in_sync(3), joining(0, 2)}));
  write_mark("k", 9, Origin::kChain, 2);
  adopt(merging(4, {in_sync(0, 2)}));
  write({.origin = Origin::kRestore, .version = first_version(3) + 1});
  EXPECT_EQ(entry().state(), store::State::kLive);
  write({.id = 2});
  write_mark("ke", 9, Origin::kRestore, 2);
  EXPECT_EQ(entry().state(), store::State::kLive);
}

TEST_F(Marks, AValueWhoseKeyIsSpeltLikeAMarkIsServedAndCoversNothing) {
  adopt({2, {in_sync(0), in_sync(1)}});
  const PartitionId id = key_.partition();
  const std::string text = wire::PrefixMark::of("", 2).keys_in({id})[id];
  const Key usual = std::exchange(key_, Key(text));
  write({});
  next_copy_answers(Status::kOk);
  adopt(merging(4, {in_sync(0)}));
  key_ = usual;
  write({.origin = Origin::kRestore, .version = first_version(1) + 1});
  adopt({5, {in_sync(0)}});
  EXPECT_EQ(survey().listing.objects.size(), 2);
  key_ = Key(text);
  EXPECT_EQ(contains(), Status::kOk);
}

TEST_F(Marks, MarksLeaveMissesAllTheirRoomAndAreNotListed) {
  adopt(with_old_copy(2, {in_sync(0), joining(2, 2)}));
  const uint64_t limit = memory_.geometry().slots / 4;
  for (uint64_t i = 0; i < limit / 2; ++i) {
    write_mark(std::to_string(i), 2, Origin::kClient);
    next_copy_answers(Status::kAbsent);
  }
  ASSERT_EQ(write_mark("one more", 2, Origin::kClient)->status, Status::kFull);
  EXPECT_TRUE(survey().listing.objects.empty() && survey().unsettled.empty());
  EXPECT_EQ(misses_until_refused(limit), limit / 2);
  remove_other_keys(limit);
  EXPECT_EQ(put_another_key(), Status::kOk);
}

TEST_F(Marks, MarksRunOutOfRoomBeforeTheyStopPuts) {
  adopt(with_old_copy(2, {in_sync(2), joining(0, 2)}));
  const uint64_t limit = memory_.geometry().slots / 4;
  EXPECT_EQ(marks_until_refused(limit), limit / 2);
  remove_other_keys(limit * 3 / 2);
  EXPECT_EQ(put_another_key(), Status::kOk);
}

// The next repair's first tombstones must not be taken for the marks that have gone.
TEST_F(Marks, MarksGiveTheirShareBackOnceThePartitionIsWhole) {
  adopt(with_old_copy(2, {in_sync(2), joining(0, 2)}));
  const uint64_t limit = memory_.geometry().slots / 4;
  ASSERT_EQ(marks_until_refused(limit), limit / 2);
  adopt({3, {in_sync(2), in_sync(0, 2)}});
  adopt(with_old_copy(4, {in_sync(2), in_sync(0, 2)}));
  remove_other_keys(limit / 2);
  EXPECT_EQ(marks_until_refused(limit), limit / 2);
}

TEST_F(Marks, AFillDoesNotSendAMarkThatTheChainHasBrought) {
  term_ = 2;
  engine_.adopt(map_with(with_old_copy(term_, {in_sync(0), joining(2, 2)})));
  engine_.serve_until(kNever);
  write_mark("", 2, Origin::kClient);
  ASSERT_EQ(sent_.origin, Origin::kChain);
  next_copy_answers(Status::kAbsent);
  pass(20ms);  // For the page of consumptions.
  pass(20ms);
  EXPECT_EQ(engine_.report().filled.size(), 1);
}

}  // namespace
}  // namespace leasehold::cluster
