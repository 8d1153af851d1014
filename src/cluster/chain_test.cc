// One node, with its maps and its peers' answers scripted. These are the cases that tests/sim
// reaches only once in thousands of seeds.
#include "../../tests/support/sanitized.h"
#include "cluster/test_node.h"
#include "replication/retries.h"
#include "wire/recent_writes.h"

namespace leasehold::cluster {
namespace {

using replication::Sending;

leasehold::Partition above_a_layer(Term term, std::vector<Copy> chain) {
  return {.term = term,
          .chain = std::move(chain),
          .dormant = {{in_sync(2), in_sync(3)}},
          .fallback = {.margin = 1}};
}

TEST_F(OneNode, AChainWithAMemberDownTakesNoWrite) {
  adopt({1, {in_sync(0), in_sync(1)}}, 1);
  EXPECT_EQ(write({})->status, Status::kBusy);
  EXPECT_EQ(contains(), Status::kAbsent);
}

TEST_F(OneNode, AHeadInAHandoverFinishesItsWritesAndTakesNoMore) {
  leasehold::Partition partition{1, {in_sync(0), in_sync(1)}};
  adopt(partition);
  const auto answer = write({});
  partition.handover = true;
  adopt(partition);
  next_copy_answers(Status::kOk);
  EXPECT_EQ(answer->status, Status::kOk);
  EXPECT_EQ(write({.id = 2})->status, Status::kBusy);
}

TEST_F(OneNode, AHeadThatAHandoverOvertakesServesNothingUntilItHeadsAgain) {
  adopt({1, {in_sync(0), in_sync(1)}});
  const auto answer = write({});
  for (const Term term : {2, 3}) {
    adopt({term, {in_sync(1), in_sync(0)}});
    EXPECT_EQ(answer->status, Status::kUnsure);
    EXPECT_NE(contains(), Status::kOk);
    EXPECT_EQ(engine_.report().overtaken,
              (std::vector<control::PartitionTerm>{{key_.partition(), term}}));
  }
  adopt({4, {in_sync(0), joining(2, 4)}});
  EXPECT_EQ(sent_.term, 4);
  EXPECT_TRUE(engine_.report().overtaken.empty());
}

TEST_F(OneNode, AWriteStaysPendingWhileItsHeadIsMarkedDown) {
  adopt({1, {in_sync(0), in_sync(1)}});
  const auto answer = write({});
  adopt({1, {in_sync(0), in_sync(1)}}, 0);
  EXPECT_EQ(answer->status, Status::kUnsure);
  adopt({2, {in_sync(0), in_sync(1)}});
  EXPECT_EQ(sent_.term, 2);
  EXPECT_EQ(contains(), Status::kBusy);
  next_copy_answers(Status::kOk);
  EXPECT_EQ(contains(), Status::kOk);
}

TEST_F(OneNode, ComplainsSoonOfAPeerOutOfReachAndLateOfABusyOne) {
  adopt({1, {in_sync(0), in_sync(1)}});
  write({});
  pass(2s);
  EXPECT_TRUE(engine_.report().unreachable.empty());
  engine_.link_broke(*sent_to_);
  pass(20ms);
  EXPECT_EQ(engine_.report().unreachable, std::vector<NodeId>{1});
  sent_to_->out_of_reach = false;
  pass(2s);
  EXPECT_TRUE(engine_.report().unreachable.empty());
  pass(2s);
  EXPECT_EQ(engine_.report().unreachable, std::vector<NodeId>{1});
}

TEST_F(OneNode, AReadWaitsOnlyForTheWriteThatItFirstMet) {
  adopt({2, {in_sync(0), joining(1, 2)}});
  write({.id = 1});
  write({.id = 2});
  const wire::Search search{look_for({}).version};
  EXPECT_EQ(look_for(search).status, Status::kBusy);
  next_copy_answers(Status::kOk);
  EXPECT_EQ(contains(), Status::kBusy);
  EXPECT_EQ(look_for(search).status, Status::kOk);
  adopt({3, {in_sync(0), joining(2, 3)}});
  EXPECT_EQ(look_for(search).status, Status::kBusy);
}

TEST_F(OneNode, AKeyThatIsRemovedWithoutPauseMissesOnceOneRemoveHasReachedEveryCopy) {
  adopt(with_old_copy(2, {in_sync(0), joining(2, 2)}));
  for (const uint64_t id : {1, 2, 3}) write({.kind = Kind::kRemove, .id = id});
  const wire::Search search{look_for({}).version};
  EXPECT_EQ(look_for({first_version(2)}).status, Status::kBusy);
  next_copy_answers(Status::kAbsent);
  EXPECT_EQ(look_for(search).status, Status::kAbsent);
  EXPECT_LT(look_for(search).version, sent_.version);  // The miss does not cover the later write.
}

TEST_F(OneNode, AWriteThatOutlastsItsDeadlineBehindAnotherIsDropped) {
  adopt({1, {in_sync(0), in_sync(1)}});
  write({});
  const auto answer = write({.id = 2, .deadline = engine_.replica.ticks() + Replica::ticks_in(1s)});
  pass(2s);
  next_copy_answers(Status::kOk);
  EXPECT_EQ(answer->status, Status::kBusy);
  EXPECT_EQ(sent_.id, 1);
}

TEST_F(OneNode, AWriteThatASlowCopyWouldAnswerTooLateIsRefusedAtOnce) {
  adopt({1, {in_sync(0), in_sync(1)}});
  const auto write_within = [&](uint64_t id, Duration time) {
    return write({.id = id, .deadline = engine_.replica.ticks() + Replica::ticks_in(time)});
  };
  write({});
  pass(3s);
  next_copy_answers(Status::kOk);
  EXPECT_EQ(write_within(2, 2s)->status, Status::kBusy);
  EXPECT_EQ(write_within(3, 4s)->status, std::nullopt);
  next_copy_answers(Status::kOk);
  pass(100ms);
  EXPECT_EQ(write_within(4, 2s)->status, std::nullopt);
}

TEST_F(OneNode, AFloorFromAnEarlierProcessIsStale) {
  adopt({1, {in_sync(0), in_sync(1)}});
  EXPECT_EQ(write({.floor = first_version(1) + 1'000'000})->status, Status::kStale);
}

TEST_F(OneNode, ARetryShutsOutItsOwnEarlierAttemptsForGoodAndOtherRetriesGoOn) {
  adopt({1, {in_sync(0), in_sync(1)}});
  const Version floor = first_version(1) + engine_.replica.ticks();
  const auto retry = [&](uint64_t id) {
    const auto answer = write({.id = id, .floor = floor, .first_floor = floor});
    next_copy_answers(Status::kOk);
    return answer->status;
  };
  for (uint64_t id = 1; id <= 20; ++id) EXPECT_EQ(retry(id), Status::kOk) << id;
  EXPECT_EQ(write({.id = 1, .floor = floor})->status, Status::kStale);
  pass(1min);
  EXPECT_EQ(write({.id = 20, .floor = floor})->status, Status::kStale);
}

TEST_F(OneNode, AFirstAttemptIsCarriedForwardOnlyOverTermsThatThisNodeHasHeaded) {
  const auto term_for = [&](Term sent_in, Version first_floor = 0) {
    Upload upload{{.term = sent_in, .floor = first_version(sent_in), .first_floor = first_floor}};
    Context here = context();
    carry_forward(engine_.replica.lock(here, key_), upload);
    return upload.op.term;
  };
  adopt({1, {in_sync(1), in_sync(0)}});
  adopt({2, {in_sync(0), joining(2, 2)}});
  adopt({3, {in_sync(0), in_sync(2, 2)}});
  EXPECT_EQ(term_for(1), 1);
  EXPECT_EQ(term_for(2), 3);
  EXPECT_EQ(term_for(2, first_version(2)), 2);
  EXPECT_EQ(term_for(4), 4);
  adopt({5, {in_sync(0), in_sync(2, 2)}});  // Another may have headed term 4.
  EXPECT_EQ(term_for(3), 3);
}

TEST_F(OneNode, ANodeThatIsStoppingFinishesItsWritesAndTakesNoMore) {
  adopt({1, {in_sync(0), in_sync(1)}});
  const auto begun = write({});
  const auto behind = write({.id = 2});
  engine_.replica.stopping = true;
  EXPECT_EQ(write({.id = 3})->status, Status::kBusy);
  EXPECT_TRUE(engine_.replica.has_client_writes());
  next_copy_answers(Status::kOk);
  EXPECT_EQ(begun->status, Status::kOk);
  EXPECT_EQ(behind->status, Status::kBusy);
  EXPECT_FALSE(engine_.replica.has_client_writes());
}

TEST_F(OneNode, ACopyThatWasErasedDoesNotVouchForARetry) {
  adopt({1, {in_sync(0), in_sync(1)}});
  write({});
  adopt({5, {in_sync(0, 3), in_sync(1)}});
  EXPECT_EQ(write({.first_floor = first_version(1)})->status, Status::kTooOld);
  Context here = context();
  EXPECT_EQ(engine_.replica.logged(engine_.replica.lock(here, key_), 1), 0);
}

TEST_F(OneNode, ASecondCopyRecallsAWriteOnlyInAWholePartitionAndAsFarAsItsLogGoes) {
  const auto recall = [&](uint64_t id, Term first) {
    Context here = context();
    return replication::recall(engine_.replica.lock(here, key_),
                               {key_.text, 3, id, first_version(first)});
  };
  const Version version = first_version(2) + 1;
  adopt({2, {in_sync(1), in_sync(0, 2)}});
  write({.origin = Origin::kChain, .version = version});
  EXPECT_EQ(recall(1, 2).first, Status::kWrongNode);
  adopt({3, {in_sync(2, 3), in_sync(0, 2)}});
  EXPECT_EQ(recall(1, 2), std::pair(Status::kOk, version));
  EXPECT_EQ(recall(2, 2).first, Status::kAbsent);
  EXPECT_EQ(recall(2, 1).first, Status::kTooOld);
  adopt(with_old_copy(3, {in_sync(2, 3), in_sync(0, 2)}));
  EXPECT_EQ(recall(1, 2).first, Status::kBusy);
  EXPECT_EQ(recall(2, 2).first, Status::kBusy);
}

TEST_F(OneNode, AWriteWhoseFloorIsAheadOfTheClockIsFencedOffOnlyOnceThatCanStopIt) {
  adopt({1, {in_sync(0), in_sync(1)}});
  const Version floor = first_version(1) + engine_.replica.ticks() + 3;
  const auto fence = [&] {
    Context here = context();
    return replication::recall(engine_.replica.lock(here, key_), {key_.text, 1, 1, 0, floor}).first;
  };
  EXPECT_EQ(fence(), Status::kBusy);
  for (uint64_t id = 2; id < 8; ++id) {
    write({.id = id});
    next_copy_answers(Status::kOk);
  }
  EXPECT_EQ(fence(), Status::kOk);
  EXPECT_EQ(write({.floor = floor})->status, Status::kStale);
}

TEST_F(OneNode, ARetryIsNotToldOfAPutThatAMergeMayHaveUndone) {
  adopt({1, {in_sync(0), in_sync(1)}});
  const Version first_floor = first_version(1) + engine_.replica.ticks();
  write({.retention = {.keep = true}});
  adopt(merging(3, {in_sync(0)}));
  write({.kind = Kind::kRemove, .origin = Origin::kRestore, .id = 2, .version = first_version(2)});
  adopt({4, {in_sync(0), in_sync(2, 4)}});
  EXPECT_EQ(write({.first_floor = first_floor, .retention = {.keep = true}})->status,
            Status::kTooOld);
}

TEST_F(OneNode, ARetriedRemoveIsNotToldThatItFoundWhatAnotherChainMayHaveRemoved) {
  adopt({1, {in_sync(0), in_sync(1)}});
  write({.id = 5, .retention = {.keep = true}});
  next_copy_answers(Status::kOk);
  const Version first_floor = first_version(1) + engine_.replica.ticks();
  write({.kind = Kind::kRemove});
  adopt(merging(3, {in_sync(0)}));
  write({.kind = Kind::kRemove, .origin = Origin::kRestore, .id = 2, .version = first_version(2)});
  adopt({4, {in_sync(0), in_sync(2, 4)}});
  EXPECT_EQ(write({.kind = Kind::kRemove, .first_floor = first_floor})->status, Status::kTooOld);
}

TEST_F(OneNode, APromotedJoinerCannotRuleOutAnAttemptInTheLayerBelow) {
  adopt({2, {in_sync(1), joining(0, 2)}});
  adopt({3, {in_sync(0, 2), joining(2, 3)}, {{in_sync(1)}}});
  EXPECT_EQ(write({.first_floor = first_version(2) + 1})->status, Status::kTooOld);
}

TEST_F(OneNode, APutIsExposedToAJoinerThatCameAfterItBegan) {
  adopt({1, {in_sync(0), in_sync(1)}});
  write({});
  adopt({2, {in_sync(0), in_sync(1), joining(2, 2)}});
  EXPECT_FALSE(sent_.exposed());
  adopt({3, {in_sync(0), joining(2, 2)}});
  EXPECT_TRUE(sent_.exposed());
}

TEST_F(OneNode, AFullJoinerRefusesAKeptPutUnlessItWasExposed) {
  adopt({2, {in_sync(1), joining(0, 2)}});
  for (const bool exposed : {false, true}) {
    const auto answer = std::make_shared<Answer>();
    const Operation put{.origin = Origin::kChain,
                        .term = 2,
                        .id = 1,
                        .key = key_.text,
                        .retention = {.keep = true},
                        .version = first_version(1),
                        .sending = exposed ? Sending::kExposed : Sending::kResent};
    Context here = context();
    submit(engine_.replica.lock(here, key_.partition()), {put, key_.hash, {answer}});
    EXPECT_EQ(answer->status, exposed ? Status::kNoCopy : Status::kFull);
  }
}

TEST_F(OneNode, AValueOnItsWayToAJoinerIsNotAbsentThoughItsTtlHasEnded) {
  adopt({1, {in_sync(0), in_sync(1)}});
  write({.retention = {.ttl = 1s}});
  next_copy_answers(Status::kOk);
  adopt({2, {in_sync(0), joining(2, 2)}});
  while (sent_header_.type == wire::Type::kPing) peer_tells_the_time();
  ASSERT_EQ(sent_.origin, Origin::kFill);
  pass(2s);
  EXPECT_EQ(contains(), Status::kBusy);
  next_copy_answers(Status::kOk);
  EXPECT_EQ(contains(), Status::kAbsent);
}

TEST_F(OneNode, AFillWaitsForARemoveThatKeptAKeyFromItButNotForLaterOnes) {
  adopt({1, {in_sync(0)}});
  write({});
  engine_.adopt(map_with({term_ = 2, {in_sync(0), joining(1, 2)}}));
  for (const uint64_t id : {2, 3}) write({.kind = Kind::kRemove, .id = id});
  for (int tick = 0; tick < 5; ++tick) pass(20ms);  // A fill with no remove takes a few too.
  EXPECT_TRUE(engine_.report().filled.empty());
  next_copy_answers(Status::kAbsent);
  pass(20ms);
  EXPECT_EQ(engine_.report().filled.size(), 1);
}

TEST_F(OneNode, AShortChainAboveALayerRemovesWithoutAcknowledging) {
  adopt({1, {in_sync(0), in_sync(1)}, {{in_sync(2)}}});
  write({});
  next_copy_answers(Status::kOk);
  adopt({2, {in_sync(0)}, {{in_sync(2)}}});
  EXPECT_EQ(write({.id = 2})->status, Status::kBusy);
  EXPECT_EQ(write({.kind = Kind::kRemove, .id = 3})->status, Status::kUnsure);
  EXPECT_EQ(contains(), Status::kAbsent);
}

TEST_F(OneNode, AValueThatTheOldCopyMayLackIsServedOnlyOnceAnotherHasIt) {
  adopt({1, {in_sync(0), in_sync(1)}});
  write({});
  adopt(with_old_copy(2, {in_sync(0)}));
  EXPECT_EQ(contains(), Status::kBusy);
  adopt(with_old_copy(3, {in_sync(0), joining(1, 3)}));
  EXPECT_EQ(contains(), Status::kBusy);
  EXPECT_EQ(sent_.term, 3);
  next_copy_answers(Status::kOk);
  EXPECT_EQ(contains(), Status::kOk);
}

// The sender would take the answer to mean that the whole of the old chain has the write.
TEST_F(OneNode, AWriteThatEndsOnAShorterChainIsNotConfirmedToACopyWithTheOldMap) {
  Term term = 0;
  for (const Kind kind : {Kind::kPut, Kind::kRemove, Kind::kRecordMiss}) {
    adopt({++term, {in_sync(2), in_sync(0), in_sync(1)}});
    const auto answer =
        write({.kind = kind, .origin = Origin::kChain, .version = first_version(term) + 1});
    adopt(with_old_copy(++term, {in_sync(2), in_sync(0)}));
    EXPECT_EQ(answer->status, Status::kUnsure);
  }
}

// The sender would take the put back, though the copy that has left may hold it.
TEST_F(OneNode, ARefusalByANewCopyIsNotPassedToACopyWithTheOldMap) {
  adopt({1, {in_sync(2), in_sync(0), in_sync(1)}});
  const auto answer = write({.origin = Origin::kChain, .version = first_version(1) + 1});
  adopt(with_old_copy(2, {in_sync(2), in_sync(0), joining(3, 2)}));
  next_copy_answers(Status::kFull);
  EXPECT_EQ(answer->status, Status::kUnsure);
}

TEST_F(OneNode, AWriteThatIsSentAgainInTheNewTermIsAnsweredInIt) {
  adopt({1, {in_sync(2), in_sync(0), in_sync(1)}});
  write({.origin = Origin::kChain, .version = first_version(1) + 1});
  adopt(with_old_copy(2, {in_sync(2), in_sync(0), joining(3, 2)}));
  const auto answer = write(
      {.origin = Origin::kChain, .version = first_version(1) + 1, .sending = Sending::kResent});
  next_copy_answers(Status::kOk);
  EXPECT_EQ(answer->status, Status::kOk);
}

TEST_F(OneNode, AValueThatTheLayerBelowLacksIsServedOnlyOnceAnotherHasIt) {
  adopt(above_a_layer(2, {in_sync(0, 2), joining(1, 2)}));
  const auto answer = write({.retention = {.keep = true}});
  next_copy_answers(Status::kNoCopy);
  EXPECT_EQ(answer->status, Status::kUnsure);
  EXPECT_NE(contains(), Status::kOk);
}

TEST_F(OneNode, AShortChainServesOnlyThoseRestoredValuesThatEveryHolderHas) {
  adopt(above_a_layer(2, {in_sync(0, 2)}));
  write({.origin = Origin::kRestore, .version = first_version(1) + 1});
  EXPECT_EQ(contains(), Status::kOk);
  const std::string in_flight = next_key();
  key_ = Key(in_flight);
  write({.origin = Origin::kRestore, .version = first_version(1) + 2, .sending = Sending::kResent});
  EXPECT_EQ(contains(), Status::kBusy);
}

TEST_F(OneNode, ARemoveThatWasDoneAloneAboveALayerGoesDownTheChainWhenItIsRetried) {
  adopt(above_a_layer(2, {in_sync(0, 2)}));
  write({.origin = Origin::kRestore, .version = first_version(1) + 1});
  EXPECT_EQ(write({.kind = Kind::kRemove, .id = 2})->status, Status::kUnsure);
  adopt(above_a_layer(3, {in_sync(0, 2), joining(1, 3)}));
  next_copy_answers(Status::kOk);  // To the fill, which need not have come so soon.
  const auto answer = write({.kind = Kind::kRemove, .id = 2, .first_floor = first_version(2)});
  EXPECT_EQ(answer->status, std::nullopt);
  next_copy_answers(Status::kOk);
  EXPECT_EQ(answer->status, Status::kOk);
}

TEST_F(OneNode, ARemoveThatWasDoneAloneGoesDownTheChainWhenItIsRetried) {
  adopt({1, {in_sync(0), in_sync(1)}});
  write({});
  next_copy_answers(Status::kOk);
  write({.kind = Kind::kRemove, .id = 2});
  adopt(with_old_copy(2, {in_sync(0)}));
  adopt(with_old_copy(3, {in_sync(0), joining(1, 3)}));
  const auto answer = write({.kind = Kind::kRemove, .id = 2, .first_floor = first_version(1)});
  EXPECT_EQ(answer->status, std::nullopt);
  EXPECT_EQ(sent_.kind, Kind::kRemove);
  next_copy_answers(Status::kOk);
  EXPECT_EQ(answer->status, Status::kOk);
}

TEST_F(OneNode, AMissNamesItsTermSoThatAClientWithAnOldMapAsksAgain) {
  for (const Term term : {1, 2}) {
    adopt({term, {in_sync(0), in_sync(1)}});
    EXPECT_EQ(look_for({}).version >> kTermShift, term);
  }
}

TEST_F(OneNode, AMissWaitsInEachTermUntilEnoughCopiesHaveRecordedIt) {
  adopt(with_old_copy(2, {in_sync(0)}));
  EXPECT_EQ(contains(), Status::kBusy);
  for (const Term term : {3, 4}) {
    adopt(with_old_copy(term, {in_sync(0), joining(term - 1, term)}));
    EXPECT_EQ(contains(), Status::kBusy);
    next_copy_answers(Status::kFull);
    EXPECT_EQ(contains(), Status::kBusy);
    next_copy_answers(Status::kOk);
    EXPECT_EQ(contains(), Status::kAbsent);
  }
}

TEST_F(OneNode, AMissIsNotRecordedIfEveryHolderCanBeAsked) {
  adopt(with_old_copy(2, {in_sync(0), joining(1, 2)}));
  EXPECT_EQ(contains(), Status::kAbsent);
  EXPECT_FALSE(entry());
}

TEST_F(OneNode, AMissWaitsForACopyThatIsDownAndMayHaveLeftAlready) {
  adopt({.term = 1, .chain = {in_sync(0), in_sync(1)}, .fallback = {.margin = 1}}, 1);
  EXPECT_EQ(contains(), Status::kBusy);
}

TEST_F(OneNode, AnUnacknowledgedRemoveAboveALayerIsNoMissYet) {
  adopt({.term = 2, .chain = {in_sync(0)}, .dormant = {{in_sync(2)}}, .fallback = {.margin = 1}});
  EXPECT_EQ(write({.kind = Kind::kRemove})->status, Status::kTooOld);
  EXPECT_EQ(contains(), Status::kBusy);
}

TEST_F(OneNode, ACopyInSyncServesAValueThatTheHeadRecordsAsMissing) {
  adopt(with_old_copy(2, {in_sync(2), in_sync(0), joining(3, 2)}));
  write({.origin = Origin::kChain, .version = first_version(2) + 1});
  next_copy_answers(Status::kOk);
  const auto answer =
      write({.kind = Kind::kRecordMiss, .origin = Origin::kChain, .version = first_version(2) + 2});
  EXPECT_EQ(contains(), Status::kOk);
  next_copy_answers(Status::kOk);
  EXPECT_EQ(answer->status, Status::kOk);
  EXPECT_EQ(contains(), Status::kOk);
}

TEST_F(OneNode, ACopyHasTheVersionOfAMissBeforeTheNextCopyDoes) {
  adopt(with_old_copy(2, {in_sync(2), in_sync(0), joining(3, 2)}));
  write({.kind = Kind::kRecordMiss, .origin = Origin::kChain, .version = first_version(2) + 7});
  EXPECT_EQ(engine_.last_version(key_.partition()), first_version(2) + 7);
}

TEST_F(OneNode, AJoinerConcedesNothingToAnswersFromBeforeAHolderLeft) {
  adopt(with_old_copy(3, {in_sync(2), joining(0, 3)}));
  EXPECT_EQ(concede(first_version(2) + 9), Status::kBusy);
  EXPECT_EQ(concede(first_version(3)), Status::kAbsent);
}

TEST_F(OneNode, AReturnedJoinerConcedesOnlyOnceItCanDropItsOldValue) {
  adopt({1, {in_sync(0), in_sync(1)}});
  write({});
  term_ = 3;
  engine_.adopt(map_with({.term = term_,
                          .chain = {in_sync(1), joining(0, 3)},
                          .fallback = {.margin = 1, .old_copies = {{0, 1}}}}));
  EXPECT_EQ(concede(first_version(3)), Status::kBusy);
}

TEST_F(OneNode, MissesRunOutOfRoomBeforeTheyStopPuts) {
  adopt(with_old_copy(2, {in_sync(2), joining(0, 2)}));
  const uint64_t limit = memory_.geometry().slots / 4;
  const Operation miss{
      .kind = Kind::kRecordMiss, .origin = Origin::kChain, .version = first_version(2)};
  std::string text;
  uint64_t misses = 0;
  for (; misses <= limit && write(miss)->status == Status::kOk; ++misses)
    key_ = Key(text = next_key());
  EXPECT_EQ(misses, limit / 2);
  EXPECT_EQ(noticed_, What::kCrowded);
  remove_other_keys(limit);
  EXPECT_EQ(put_another_key(), Status::kOk);
}

TEST_F(OneNode, AMissGivesItsRoomBackWhenItsKeyIsPut) {
  adopt(with_old_copy(2, {in_sync(0), joining(2, 2)}));
  std::string text;
  for (uint64_t id = 1; id <= memory_.geometry().slots / 4; ++id) {
    key_ = Key(text = next_key());
    contains();
    next_copy_answers(Status::kOk);
    ASSERT_EQ(contains(), Status::kAbsent) << "miss " << id;
    const auto answer = write({.id = id});
    next_copy_answers(Status::kOk);
    ASSERT_EQ(answer->status, Status::kOk);
  }
}

TEST_F(OneNode, AShardThatWasOnceFullOfKeysHasRoomForMissesAgain) {
  if (kSanitized) GTEST_SKIP() << "finding so many long keys in one partition takes minutes";
  adopt({1, {in_sync(0)}});
  adopt({2, {in_sync(0), in_sync(1)}});
  const Key first = key_;
  const uint32_t shard = store::shard_of(first.partition());
  std::deque<std::string> keys;
  for (uint64_t i = 0;
       store_->state().shards[shard].heap_used < memory_.geometry().heap_bytes / 5 * 4; ++i) {
    const std::string text = std::to_string(i) + std::string(900, 'x');
    if (Key(text).partition() != first.partition()) continue;
    key_ = Key(keys.emplace_back(text));
    write({.id = i + 1});
    next_copy_answers(Status::kOk);
  }
  for (const std::string& text : keys) store::Guard(*store_).lock(shard).remove(Key(text), 1, 0);
  key_ = first;
  adopt(with_old_copy(3, {in_sync(0), joining(2, 3)}));
  contains();
  next_copy_answers(Status::kOk);
  EXPECT_EQ(contains(), Status::kAbsent);
  EXPECT_EQ(put_another_key(), Status::kOk);
}

TEST_F(OneNode, ASurveyNamesAPutInFlightButDoesNotListIt) {
  adopt({1, {in_sync(0), in_sync(1)}});
  write({});
  EXPECT_EQ(survey().unsettled, std::vector<std::string>{"key"});
  EXPECT_TRUE(survey().listing.objects.empty());
}

TEST_F(OneNode, ASurveyNamesAnUncheckedOldValueButDoesNotListIt) {
  adopt({1, {in_sync(1), in_sync(0)}});
  write({.origin = Origin::kChain, .version = first_version(1) + 1});
  adopt({.term = 3,
         .chain = {in_sync(1), joining(0, 3)},
         .fallback = {.margin = 1, .old_copies = {{0, 1}}}});
  EXPECT_EQ(survey().unsettled, std::vector<std::string>{"key"});
  EXPECT_TRUE(survey().listing.objects.empty());
  EXPECT_FALSE(survey().holders_outside);
}

TEST_F(OneNode, ASurveyTellsOfAHolderThatItCannotReach) {
  adopt(with_old_copy(2, {in_sync(0), joining(2, 2)}));
  EXPECT_TRUE(survey().holders_outside);
  EXPECT_EQ(survey().term, 2);
}

TEST_F(OneNode, AMergeLetsATombstoneBeatTheValueThatLeftIt) {
  adopt({.term = 4, .chain = {in_sync(0)}, .dormant = {{in_sync(2)}}, .fallback = {.merging = 4}});
  for (const auto kind : {Kind::kPut, Kind::kRemove, Kind::kPut})
    write({.kind = kind, .origin = Origin::kRestore, .version = first_version(1)});
  adopt({5, {in_sync(0)}});
  EXPECT_EQ(contains(), Status::kAbsent);
}

TEST_F(OneNode, AMergeIsToldThatTheHeadIsFullOfTombstones) {
  adopt({.term = 4,
         .chain = {in_sync(0)},
         .dormant = {{in_sync(2)}, {in_sync(3)}},
         .fallback = {.merging = 4}});
  std::optional<Status> status = Status::kAbsent;
  for (uint64_t i = 0; i <= memory_.geometry().slots && status == Status::kAbsent; ++i) {
    const std::string text = next_key();
    key_ = Key(text);
    status = write({.kind = Kind::kRemove, .origin = Origin::kRestore, .version = first_version(1)})
                 ->status;
  }
  EXPECT_EQ(status, Status::kFull);
}

TEST_F(OneNode, AMergeServesNoOldValueAndKeepsTheNewest) {
  adopt({1, {in_sync(1), in_sync(0)}});
  write({.origin = Origin::kChain, .version = first_version(1) + 5});
  adopt({.term = 4, .chain = {in_sync(0)}, .dormant = {{in_sync(2)}}, .fallback = {.merging = 4}});
  for (const Version sequence : {7, 6})
    write({.origin = Origin::kRestore, .version = first_version(1) + sequence});
  EXPECT_EQ(contains(), Status::kUnknown);
  adopt({5, {in_sync(0)}});
  EXPECT_EQ(contains(), Status::kOk);
  EXPECT_EQ(entry().version(), first_version(1) + 7);
}

TEST_F(OneNode, ACopyThatWasPausedPastItsMembershipRefusesAFirstAttemptWithATtl) {
  adopt({1, {in_sync(1), in_sync(0)}});
  const Operation put{.origin = Origin::kChain, .retention = {.ttl = 14s}};
  engine_.serve_until(clock_.now() + 600ms);
  clock_.advance(9s);
  EXPECT_EQ(write(put)->status, Status::kStale);
  engine_.serve_until(kNever);
  EXPECT_EQ(write(put)->status, Status::kOk);
}

TEST_F(OneNode, ATtlGainsNothingFromTheTimeThatItsFillIsOnItsWay) {
  adopt({2, {in_sync(1), joining(0, 2)}});
  Operation fill{.origin = Origin::kFill, .retention = {.ttl = 3s}};
  EXPECT_EQ(write(fill)->status, Status::kStale);
  fill.ttl_ends = engine_.replica.uptime() + 3s;
  const Time ends = clock_.now() + 3s;
  clock_.advance(1s);  // With no tick, as if the process had been stopped.
  EXPECT_EQ(write(fill)->status, Status::kOk);
  EXPECT_EQ(terms().deadline, ends.count());
}

TEST_F(OneNode, AFillGivesTheEndOfATtlByTheQuickestReadingOfItsReceiversClock) {
  adopt({1, {in_sync(1), in_sync(0)}});
  write({.origin = Origin::kChain, .retention = {.ttl = 1min}, .version = first_version(1) + 7});
  const Time ends = engine_.replica.uptime() + 1min;
  adopt({2, {in_sync(0), joining(2, 2)}});
  clock_.advance(5s);
  for (const Duration on_its_way : {300ms, 5ms, 200ms}) {
    clock_.advance(on_its_way);
    peer_tells_the_time(1h);
  }
  ASSERT_EQ(sent_header_.type, wire::Type::kCopyValue);
  EXPECT_EQ(sent_.ttl_ends, ends + 1h + 5ms);
}

TEST_F(OneNode, AHeadThatCannotJudgeARetrySaysForHowLongItHasHadEveryWrite) {
  adopt({4, {in_sync(1), joining(0, 4)}});
  adopt({5, {in_sync(1), in_sync(0, 4)}});
  pass(10s);
  adopt({6, {in_sync(0, 4), joining(2, 6)}});
  const auto answer = write({.first_floor = first_version(1)});
  ASSERT_EQ(answer->status, Status::kTooOld);
  const auto recent = wire::RecentWrites::decode(answer->version);
  EXPECT_EQ(recent.term, 4U);
  EXPECT_TRUE(recent.covers(8s));
  EXPECT_FALSE(recent.covers(9500ms));
}

TEST_F(OneNode, TombstonesThatNoCheckpointDropsStopNewKeysLongBeforeTheyFillTheTable) {
  adopt(with_old_copy(2, {in_sync(0), joining(2, 2)}));
  const uint64_t slots = memory_.geometry().slots;
  uint64_t removed = 0;
  for (; put_another_key() == Status::kOk && removed < slots / 2; removed += 256)
    remove_other_keys(256);
  EXPECT_NEAR(removed, static_cast<double>(slots) * 3 / 8, 256);
}

TEST_F(OneNode, AMergeThatLosesALayerDropsWhatItBroughtAndKeepsNewWrites) {
  adopt({.term = 4,
         .chain = {in_sync(0, 3), in_sync(1, 3)},
         .dormant = {{in_sync(2)}},
         .fallback = {.merging = 3}});
  write({.origin = Origin::kRestore, .version = first_version(1)});
  next_copy_answers(Status::kOk);
  const leasehold::Partition lost{
      .term = 5, .chain = {in_sync(0, 3), in_sync(1, 3)}, .fallback = {.void_before = 3}};
  adopt(lost);
  EXPECT_EQ(contains(), Status::kAbsent);
  EXPECT_FALSE(entry());
  write({.id = 2});
  next_copy_answers(Status::kOk);
  adopt({.term = 6, .chain = lost.chain, .fallback = {.void_before = 4}});
  EXPECT_EQ(contains(), Status::kOk);
}

TEST_F(OneNode, AFullTableEvictsForFewPutsThatTheNextCopyMayRefuse) {
  adopt({.term = 1, .chain = {in_sync(0), in_sync(1)}});
  const auto evictions = [&] { return store_->counters()[store::kEvictions]; };
  while (evictions() == 0) ASSERT_EQ(put_another_key(), Status::kOk);
  const uint64_t objects = store_->counters()[store::kObjects];
  std::optional<Status> last;
  for (uint64_t i = 0; i < objects / 2; ++i) {
    const std::string text = next_key();
    const Key usual = std::exchange(key_, Key(text));
    last = write({.id = keys_})->status;
    key_ = usual;
  }
  EXPECT_EQ(last, Status::kReserveFirst);
  EXPECT_LT(evictions(), objects / 8);
}

}  // namespace
}  // namespace leasehold::cluster
