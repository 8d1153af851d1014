// Values that only one copy has, on one scripted node.
#include "replication/continuity.h"

#include "cluster/test_node.h"

namespace leasehold::cluster {
namespace {

constexpr Version kOld = first_version(1) + 10;

class Continuity : public OneNode {
 protected:
  void store_as_head(Retention retention = {}) {
    write({.id = ++ids_, .retention = retention});
    next_copy_answers(Status::kOk);
    version_ = entry().version();
  }
  void remove_as_head() { write({.kind = Kind::kRemove, .id = ++ids_}); }
  void evict() {
    ASSERT_TRUE(store::Guard(*store_).lock(store::shard_of(id())).evict(store::Place::kUnread));
  }
  void take_checkpoint() {
    hear(What::kCrowded, 0, 0);
    next_copy_answers(Status::kOk);
  }
  void mark(std::string_view prefix) {
    const std::string text = wire::PrefixMark::of(prefix, 2).keys_in({id()})[id()];
    const Key usual = std::exchange(key_, Key(text));
    remove_as_head();
    next_copy_answers(Status::kOk);
    key_ = usual;
  }

  void evict_what_the_other_copy_has() {
    adopt({1, {in_sync(0), in_sync(1)}});
    store_as_head();
    evict();
  }
  void other_copy_leaves() { adopt(with_old_copy(term_ + 1, {in_sync(0), joining(2, term_ + 1)})); }
  // Whether the old copy is told that it may keep its value.
  bool vouches() {
    const auto answer =
        write({.kind = Kind::kCheck, .origin = Origin::kRestore, .version = version_});
    EXPECT_TRUE(answer->status == Status::kOk || answer->status == Status::kAbsent);
    return answer->status == Status::kAbsent;
  }

  // The node has been the second copy, and is back with its data.
  void rejoin() {
    adopt({.term = term_ + 1,
           .chain = {in_sync(1), joining(0, term_ + 1)},
           .fallback = {.margin = 1, .old_copies = {{0, 1}, {2, 2}}}});
  }
  bool keeps(Retention retention, Status heads_word) {
    adopt({1, {in_sync(1), in_sync(0)}});
    write({.origin = Origin::kChain, .retention = retention, .version = kOld});
    rejoin();
    {
      Context here = context();
      engine_.on_peer_reply(here, *sent_to_, {.id = sent_header_.id},
                            wire::encode(wire::Matches{{0}}));
    }
    pass(20ms);
    EXPECT_EQ(sent_header_.type, wire::Type::kCheckValue);
    next_copy_answers(heads_word);
    return entry().state() == store::State::kLive;
  }
  bool declines(Version version, bool may = true) {
    const auto answer = write({.kind = Kind::kOffer,
                               .origin = Origin::kFill,
                               .version = version,
                               .may_be_declined = may});
    return answer->status == Status::kOk;
  }

  // What a process would say that started on the segment as it is now.
  bool next_process_vouches() {
    Replica next(*store_, clock_, {}, std::nullopt);
    Context here = context();
    return was_only_evicted(next.lock(here, key_), key_);
  }

  PartitionId id() const { return key_.partition(); }

  Version version_ = 0;
  uint64_t ids_ = 0;
};

TEST_F(Continuity, TheHeadVouchesForAKeyThatItOnlyEvictedUntilThatMisses) {
  evict_what_the_other_copy_has();
  other_copy_leaves();
  EXPECT_EQ(put_another_key(), Status::kOk);
  EXPECT_TRUE(vouches());
  EXPECT_EQ(contains(), Status::kBusy);
  next_copy_answers(Status::kOk);
  EXPECT_FALSE(vouches());
}

TEST_F(Continuity, NotForOneThatWasRemoved) {
  evict_what_the_other_copy_has();
  other_copy_leaves();
  remove_as_head();
  next_copy_answers(Status::kOk);
  EXPECT_FALSE(vouches());
}

TEST_F(Continuity, NotIfARemoveEndedWithNoNextCopy) {
  evict_what_the_other_copy_has();
  remove_as_head();
  adopt(with_old_copy(2, {in_sync(0)}));
  other_copy_leaves();
  EXPECT_FALSE(vouches());
}

TEST_F(Continuity, AfterACheckpointTooUntilTheKeyMisses) {
  evict_what_the_other_copy_has();
  other_copy_leaves();
  take_checkpoint();
  EXPECT_TRUE(vouches());
  EXPECT_NE(store_->state().record_of(id()), store::RecordKind::kWhole);
  EXPECT_EQ(contains(), Status::kAbsent);
  EXPECT_FALSE(vouches());
}

TEST_F(Continuity, NotForOneWhoseTombstoneACheckpointHasReplaced) {
  evict_what_the_other_copy_has();
  other_copy_leaves();
  remove_as_head();
  next_copy_answers(Status::kOk);
  take_checkpoint();
  ASSERT_FALSE(entry());
  EXPECT_FALSE(vouches());
}

TEST_F(Continuity, HoweverManyOtherKeysMiss) {
  evict_what_the_other_copy_has();
  other_copy_leaves();
  take_checkpoint();
  EXPECT_GT(misses_until_refused(10'000), 10'000);
  EXPECT_TRUE(vouches());
  EXPECT_EQ(contains(), Status::kAbsent);
  EXPECT_FALSE(vouches());
}

TEST_F(Continuity, HoweverManyOtherPrefixesAreListed) {
  evict_what_the_other_copy_has();
  other_copy_leaves();
  for (int i = 0; i < 3000; ++i) survey(false, Status::kOk, "step/" + std::to_string(i));
  EXPECT_TRUE(vouches());
  survey(false, Status::kOk, "k");
  EXPECT_FALSE(vouches());
  adopt({term_ + 1, {in_sync(0), in_sync(1)}});
  EXPECT_EQ(engine_.replica.note_bytes, 0);
}

class FullNotes : public Continuity {
 protected:
  void SetUp() override {
    evict_what_the_other_copy_has();
    other_copy_is({.rejoin_wait = 75s});
    take_checkpoint();
    survey(false, Status::kOk, "a");
    engine_.replica.note_bytes += replication::room_for_notes(engine_.replica);
  }
  void other_copy_is(const Member& member) {
    term_ = 2;
    const auto map = map_with(with_old_copy(2, {in_sync(0), joining(2, 2)}));
    map->members[1].up = member.up;
    map->members[1].rejoin_wait = member.rejoin_wait;
    adopt_map(map);
  }
  void expect_refusal() {
    survey(false, Status::kOk, "a/b");
    survey(false, Status::kBusy, "other");
    EXPECT_GT(misses_until_refused(2), 2);
    EXPECT_TRUE(vouches());
  }
};

TEST_F(FullNotes, CostNothingWhileTheCopyIsAwaited) { expect_refusal(); }

TEST_F(FullNotes, NorOnceItIsBackFromPastItsWait) {
  other_copy_is({});
  other_copy_is({.up = true});
  expect_refusal();
}

TEST_F(FullNotes, HoldUpNoCallOnceItIsBeingReplacedAndCostOnlyWhatTheHeadHasEvicted) {
  other_copy_is({});
  survey(false, Status::kOk, "other");
  EXPECT_FALSE(vouches());
  const std::string held = next_key();
  key_ = Key(held);
  store_as_head();
  const auto answer =
      write({.kind = Kind::kCheck, .origin = Origin::kRestore, .version = version_});
  EXPECT_EQ(answer->version, version_);
}

TEST_F(Continuity, NotForAKeyThatAListingLeftOut) {
  evict_what_the_other_copy_has();
  other_copy_leaves();
  survey(true, Status::kBusy, "other");
  next_copy_answers(Status::kOk);
  survey(true, Status::kOk, "other");
  EXPECT_TRUE(vouches());
  survey(true, Status::kOk, "k");
  EXPECT_FALSE(vouches());
}

TEST_F(Continuity, NotAfterItsPrefixWasRemoved) {
  evict_what_the_other_copy_has();
  other_copy_leaves();
  mark("other");
  EXPECT_TRUE(vouches());
  mark("k");
  EXPECT_FALSE(vouches());
}

TEST_F(Continuity, NotAfterATimeWithNoTombstones) {
  evict_what_the_other_copy_has();
  adopt({.term = 2, .chain = {in_sync(0), joining(2, 2)}, .fallback = {.old_copies = {{1, 1}}}});
  other_copy_leaves();
  EXPECT_FALSE(vouches());
}

TEST_F(Continuity, NotIfItWasFilledSinceTheOldCopyLeft) {
  adopt(with_old_copy(2, {in_sync(2), joining(0, 2)}));
  adopt(with_old_copy(3, {in_sync(0, 2), joining(3, 3)}));
  version_ = kOld;
  EXPECT_FALSE(vouches());
}

TEST_F(Continuity, AMergeBreaksItOnlyIfARemoveLeavesNoTombstone) {
  evict_what_the_other_copy_has();
  leasehold::Partition merge = merging(3, {in_sync(0)});
  merge.fallback.margin = 1;
  adopt(merge);
  EXPECT_EQ(store_->state().record_of(id()), store::RecordKind::kWhole);
  write({.kind = Kind::kRemove, .origin = Origin::kRestore, .version = first_version(2)});
  other_copy_leaves();
  EXPECT_FALSE(vouches());
}

TEST_F(Continuity, ARestartInheritsItUnlessAWriteWasInFlight) {
  evict_what_the_other_copy_has();
  EXPECT_EQ(store_->state().record_of(id()), store::RecordKind::kWhole);
  remove_as_head();
  EXPECT_NE(store_->state().record_of(id()), store::RecordKind::kWhole);
  next_copy_answers(Status::kOk);
  EXPECT_EQ(store_->state().record_of(id()), store::RecordKind::kWhole);
}

TEST_F(Continuity, ARestartInheritsTheNotesOfKeys) {
  evict_what_the_other_copy_has();
  other_copy_leaves();
  take_checkpoint();
  EXPECT_GT(misses_until_refused(1000), 1000);
  EXPECT_TRUE(next_process_vouches());
  EXPECT_EQ(contains(), Status::kAbsent);
  EXPECT_FALSE(next_process_vouches());
}

TEST_F(Continuity, ARestartInheritsTheNotesOfPrefixesThoughAnotherKeyIsBeingPut) {
  evict_what_the_other_copy_has();
  other_copy_leaves();
  survey(false, Status::kOk, "other");
  const std::string other = next_key();
  const Key usual = std::exchange(key_, Key(other));
  ASSERT_FALSE(write({.id = ++ids_})->status);
  key_ = usual;
  EXPECT_TRUE(next_process_vouches());
  survey(false, Status::kOk, "k");
  EXPECT_FALSE(next_process_vouches());
}

TEST_F(Continuity, ARestartTrustsNoLogThatIsDamaged) {
  evict_what_the_other_copy_has();
  other_copy_leaves();
  survey(false, Status::kOk, "k");
  *memory_.at<uint8_t>(memory_.geometry().note_log_offset(16)) ^= 1U;
  EXPECT_FALSE(next_process_vouches());
}

TEST_F(Continuity, NorOneThatHasRunOutOfRoom) {
  evict_what_the_other_copy_has();
  other_copy_leaves();
  survey(false, Status::kOk, "k");
  for (uint64_t i = 0; i < segment::kNoteLogRoom / 16; ++i) engine_.replica.note_log().add(id(), i);
  survey(false, Status::kOk, "other");
  EXPECT_FALSE(next_process_vouches());
}

TEST_F(Continuity, AnEvictionLeavesATombstoneOnlyForAValueThatAnOldCopyMissed) {
  adopt({1, {in_sync(0), in_sync(1)}});
  store_as_head();
  other_copy_leaves();
  next_copy_answers(Status::kOk);
  evict();
  EXPECT_FALSE(entry());
  store_as_head();
  evict();
  EXPECT_TRUE(entry());
}

TEST_F(Continuity, AValueThatWasInFlightCountsAsMissed) {
  adopt({1, {in_sync(0), in_sync(1)}});
  write({});
  other_copy_leaves();
  next_copy_answers(Status::kOk);
  evict();
  EXPECT_TRUE(entry());
}

TEST_F(Continuity, AnOldCopyKeepsAPlainValueOnTheHeadsWord) {
  EXPECT_TRUE(keeps({}, Status::kAbsent));
}
TEST_F(Continuity, AndNotWithoutIt) { EXPECT_FALSE(keeps({}, Status::kOk)); }
TEST_F(Continuity, NorOneWithReads) { EXPECT_FALSE(keeps({.reads = 1}, Status::kAbsent)); }

TEST_F(Continuity, AnOldCopyLeavesToItsCheckAPlainValueThatAPageLacks) {
  adopt({1, {in_sync(1), in_sync(0)}});
  write({.origin = Origin::kChain, .version = kOld});
  rejoin();
  const std::string page =
      wire::encode(replication::CheckpointPage{.hash = key_.hash | uint64_t{UINT32_MAX} << 32,
                                               .version = first_version(2),
                                               .exhaustive = 1});
  const Key usual = std::exchange(key_, Key(page));
  EXPECT_EQ(
      write({.kind = Kind::kRecordMiss, .origin = Origin::kChain, .version = first_version(2) + 1})
          ->status,
      Status::kOk);
  key_ = usual;
  EXPECT_EQ(entry().state(), store::State::kLive);
}

// The node is not the head that made the page.
class AnothersPage : public Continuity {
 protected:
  std::optional<Status> page_comes(Kind kind, Origin origin, Term of = 2) {
    const std::string page =
        wire::encode(replication::CheckpointPage{.hash = key_.hash | uint64_t{UINT32_MAX} << 32,
                                                 .version = first_version(of),
                                                 .exhaustive = 1});
    const Key usual = std::exchange(key_, Key(page));
    const auto answer = write({.kind = kind, .origin = origin, .version = first_version(of) + 1});
    key_ = usual;
    return answer->status;
  }
  void stand_in() {
    adopt(with_old_copy(2, {in_sync(2), joining(0, 2)}));
    ASSERT_EQ(page_comes(Kind::kRecordMiss, Origin::kChain), Status::kOk);
  }
  void head_a_merge() {
    leasehold::Partition merge = merging(3, {in_sync(0, since_)});
    merge.fallback.margin = 1;
    adopt(merge);
  }
  bool keeps_what_a_merge_brings() {
    head_a_merge();
    write({.origin = Origin::kRestore, .version = kOld});
    return entry() && entry().state() == store::State::kLive;
  }
  bool keeps_its_own_if_told(uint32_t only_evicted) {
    adopt({1, {in_sync(1), in_sync(0)}});
    write({.origin = Origin::kChain, .version = kOld});
    since_ = 1;
    head_a_merge();
    for (const Term term : {2, 3}) {
      EXPECT_EQ(page_comes(Kind::kRemove, Origin::kRestore), Status::kBusy);
      EXPECT_EQ(std::exchange(noticed_, {}), What::kLeftOut);
      hear(What::kEvicted, 0, term, only_evicted);
    }
    page_comes(Kind::kRemove, Origin::kRestore);
    EXPECT_NE(page_comes(Kind::kRemove, Origin::kRestore), Status::kBusy);
    return entry().state() == store::State::kLive;
  }

  void join_above_a_layer(Term term, uint16_t filler) {
    leasehold::Partition above = merging(term, {in_sync(filler), joining(0, 2)});
    above.dormant = {{in_sync(3)}};
    adopt(above);
  }
  // As the restorer of a merge that node 3 heads. Node 2 has a layer too.
  bool passes_the_question_on(std::optional<uint16_t> down = {}) {
    leasehold::Partition merge = merging(5, {in_sync(3)});
    merge.dormant = {{in_sync(0, 2)}, {in_sync(2)}};
    adopt(merge, down);
    hear(What::kLeftOut, 0, 5);
    if (noticed_ == What::kLeftOut) return sent_to_->member.id == 2 && notice_number_ == 2;
    EXPECT_EQ(noticed_, What::kEvicted);
    EXPECT_EQ(notice_number_, 0);
    return false;
  }
  bool vouches_to_a_copy_from(Term term) {
    hear(What::kLeftOut, 0, term_, term);
    EXPECT_EQ(std::exchange(noticed_, {}), What::kEvicted);
    return notice_number_ == 1;
  }

  bool next_process_spares_it() {
    Replica next(*store_, clock_, {}, std::nullopt);
    Context here = context();
    return pages_only_show_eviction(next.lock(here, key_), key_);
  }

  Term since_ = 2;
};

TEST_F(AnothersPage, AStandInsRecordOutlastsItsProcessAndStaysALesserOne) {
  stand_in();
  survey(true, Status::kOk, "other");
  EXPECT_TRUE(next_process_spares_it());
  EXPECT_FALSE(next_process_vouches());
  EXPECT_EQ(concede(first_version(2)), Status::kAbsent);
  EXPECT_FALSE(next_process_spares_it());
}

TEST_F(AnothersPage, AStandInsRecordOutlastsAKillDuringItsWriteAboveALayerThatIsDown) {
  stand_in();
  leasehold::Partition above = merging(3, {in_sync(0, 2), joining(1, 3)});
  above.dormant = {{in_sync(2)}};
  adopt(above, /*down=*/2);
  const std::string other = next_key();
  const Key usual = std::exchange(key_, Key(other));
  ASSERT_FALSE(write({})->status);
  key_ = usual;
  EXPECT_TRUE(next_process_spares_it());
}

TEST_F(AnothersPage, ARestartDoesNotMendAStandInsRecord) {
  stand_in();
  page_comes(Kind::kRemove, Origin::kFill, 1);
  EXPECT_FALSE(next_process_spares_it());
}

TEST_F(AnothersPage, CostsAMergeNoValueThatWasOnlyEvicted) {
  stand_in();
  survey(true, Status::kOk, "other");
  EXPECT_TRUE(keeps_what_a_merge_brings());
}

TEST_F(AnothersPage, DropsOneThatHasMissed) {
  stand_in();
  EXPECT_EQ(concede(first_version(2)), Status::kAbsent);
  EXPECT_FALSE(keeps_what_a_merge_brings());
}

TEST_F(AnothersPage, DropsOneThatAListingLeftOut) {
  stand_in();
  survey(true, Status::kOk, "k");
  EXPECT_FALSE(keeps_what_a_merge_brings());
}

TEST_F(AnothersPage, DropsAllIfAnEarlierHolderHadItToo) {
  stand_in();
  head_a_merge();
  page_comes(Kind::kRemove, Origin::kRestore);
  EXPECT_FALSE(keeps_what_a_merge_brings());
}

TEST_F(AnothersPage, DropsAllIfItCameWithAFill) {
  adopt(with_old_copy(2, {in_sync(2), joining(0, 2)}));
  page_comes(Kind::kRemove, Origin::kFill);
  EXPECT_FALSE(keeps_what_a_merge_brings());
}

TEST_F(AnothersPage, SparesTheHeadsValueOnTheRestorersWord) {
  EXPECT_TRUE(keeps_its_own_if_told(1));
}
TEST_F(AnothersPage, AndNotWithoutIt) { EXPECT_FALSE(keeps_its_own_if_told(0)); }

TEST_F(AnothersPage, IsExplainedByTheCopyThatFilledTheRestorer) {
  join_above_a_layer(2, 2);
  page_comes(Kind::kRemove, Origin::kFill, 1);
  EXPECT_TRUE(passes_the_question_on());
  EXPECT_FALSE(passes_the_question_on(/*down=*/2));
}

TEST_F(AnothersPage, IsNotIfAnotherCopyHasBroughtAPageToo) {
  join_above_a_layer(2, 2);
  page_comes(Kind::kRemove, Origin::kFill, 1);
  join_above_a_layer(3, 1);
  page_comes(Kind::kRemove, Origin::kFill, 2);
  EXPECT_FALSE(passes_the_question_on());
}

TEST_F(AnothersPage, IsNotIfTheRestorerHasSinceBeenComplete) {
  join_above_a_layer(2, 2);
  page_comes(Kind::kRemove, Origin::kFill, 1);
  adopt(with_old_copy(3, {in_sync(2), in_sync(0, 2)}));
  EXPECT_FALSE(passes_the_question_on());
}

TEST_F(AnothersPage, AFillerVouchesOnlyToALaterCopyAndForAKeyThatHasNotMissed) {
  stand_in();
  EXPECT_TRUE(vouches_to_a_copy_from(3));
  EXPECT_FALSE(vouches_to_a_copy_from(2));
  EXPECT_EQ(concede(first_version(2)), Status::kAbsent);
  EXPECT_FALSE(vouches_to_a_copy_from(3));
}

TEST_F(AnothersPage, LeavesAWholeCopyAbleToVouchWhenItTakesOver) {
  adopt({1, {in_sync(2), in_sync(0), in_sync(1)}});
  adopt(with_old_copy(2, {in_sync(2), in_sync(0)}));
  page_comes(Kind::kRecordMiss, Origin::kChain);
  EXPECT_TRUE(next_process_vouches());
  EXPECT_EQ(contains(), Status::kAbsent);
  EXPECT_FALSE(next_process_vouches());
}

TEST_F(Continuity, AFullNodeIsNotSentWhatItHasEvicted) {
  adopt({1, {in_sync(1), in_sync(0)}});
  write({.origin = Origin::kChain, .version = kOld});
  evict();
  rejoin();
  EXPECT_FALSE(declines(kOld));
  const std::optional<store::Room> all = store_->reserve(store_->capacity() / 32 * 31, evictor_);
  ASSERT_TRUE(all);
  EXPECT_TRUE(declines(kOld));
  EXPECT_FALSE(declines(kOld, false));
  EXPECT_FALSE(declines(kOld + 1));
}

}  // namespace
}  // namespace leasehold::cluster
