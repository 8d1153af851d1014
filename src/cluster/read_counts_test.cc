// Counting the reads of an object on one scripted node.
#include <bit>

#include "cluster/test_node.h"
#include "replication/count_news.h"
#include "replication/early_reads.h"

namespace leasehold::cluster {
namespace {

using wire::Tally;

class ReadCounts : public OneNode {
 protected:
  static constexpr Version kVersion = first_version(1) + 7;

  void store_as_last_copy(Retention retention) {
    adopt({1, {in_sync(1), in_sync(0)}});
    write({.origin = Origin::kChain, .retention = retention, .version = kVersion});
  }

  lease::Token lease() {
    Context here = context();
    wire::Grant grant;
    EXPECT_EQ(engine_.reads.lookup(here, {key_.text}, key_.hash, grant).status, Status::kOk);
    return std::bit_cast<lease::Token>(grant.token);
  }

  lease::Token claim(const lease::Token& token, Claim claim = Claim::kOpen) {
    Context here = context();
    engine_.reads.claim(here, token, {.claim = claim});
    return token;
  }

  std::optional<lease::Token> renew(const lease::Token& token) {
    auto bytes = std::bit_cast<wire::TokenBytes>(token);
    engine_.reads.sign(bytes, 0, 0);
    Context here = context();
    if (engine_.reads.renew(here, bytes, 0) != Status::kOk) return std::nullopt;
    return std::bit_cast<lease::Token>(bytes);
  }

  void release(const lease::Token& token, wire::Reading name = {}) {
    Context here = context();
    engine_.reads.release(here, {&token, 1}, {&name, 1});
  }

  void read() { release(lease(), {.verified = true}); }

  Status look_after(wire::Readings reads, Version version = kVersion) {
    return look_for({.version = version, .reads = std::move(reads)}).status;
  }

  void report(wire::Readings leases) {
    Context here = context();
    EXPECT_EQ(engine_.reads.report(here, {key_.text, kVersion, std::move(leases)}), Status::kOk);
  }

  // From member 1, unless it names another.
  void hear_counts(wire::Counts counts) {
    counts.key = key_.text;
    counts.version = kVersion;
    if (counts.term == 0) counts.term = term_;
    if (counts.sender == 0) counts.sender = 1;
    Context here = context();
    take_counts(engine_.replica.lock(here, key_), key_, counts);
  }

  // Each node that was told something says that it has heard. Gives the last that each was told.
  std::map<NodeId, Tally> all_hear() {
    std::map<NodeId, Tally> heard;
    for (const auto& [node, counts] : std::exchange(told_, {})) {
      heard[node] = counts.total;
      Context here = context();
      if (counts.number != 0) {
        take_acknowledgement(engine_.replica.lock(here, key_),
                             {key_.partition(), counts.version, node, counts.number});
      }
    }
    return heard;
  }

  // What the node's next process would know of the value's reads.
  replication::EarlyReads recovered() {
    Replica next(*store_, clock_, {}, std::nullopt);
    Context here = context();
    return take_early_reads(next.lock(here, key_), kVersion).value_or(replication::EarlyReads{});
  }

  // With no stall.
  void run_for(Duration time) {
    for (; time > 0s; time -= 100ms) {
      engine_.serve_until(kNever);
      pass(100ms);
    }
  }

  Tally tally() { return replication::tally_of(entry()); }
  bool evictable() { return store::is_queue(entry().place()); }

  void wait_for_audit() {
    for (int ticks = 0; ticks < 10'000 && noticed_ != What::kStillKept; ++ticks) pass(1s);
    ASSERT_EQ(noticed_, What::kStillKept);
  }
};

using Heard = std::map<NodeId, Tally>;

TEST_F(ReadCounts, GrantsAndRenewalsThatNobodyClaimsCountNothing) {
  store_as_last_copy({.reads = 1});
  renew(lease());
  run_for(1min);
  EXPECT_FALSE(evictable());
  EXPECT_EQ(all_hear(), Heard{});
}

TEST_F(ReadCounts, AClaimedLeaseCountsOnceWhenItExpires) {
  store_as_last_copy({.reads = 2});
  claim(claim(lease()));
  run_for(30s);
  EXPECT_EQ(tally(), Tally{});
  claim(lease());
  run_for(31s);
  EXPECT_EQ(tally(), (Tally{2, 0}));
  EXPECT_TRUE(evictable());
  EXPECT_EQ(all_hear(), (Heard{{1, {2, 0}}}));
}

TEST_F(ReadCounts, AClaimLapsesOnTimeThoughALaterOneWasReleased) {
  store_as_last_copy({.reads = 2});
  claim(lease());
  run_for(20s);
  release(claim(lease()), {.verified = true});
  run_for(11s);
  EXPECT_TRUE(evictable());
}

TEST_F(ReadCounts, ALeaseThatIsGivenBackCountsNothingWheneverItsClaimComes) {
  store_as_last_copy({.reads = 1});
  const lease::Token early = claim(lease());
  const lease::Token late = lease();
  const lease::Token kept = claim(lease(), Claim::kWithdrawn);
  for (const lease::Token& token : {early, late}) release(token);
  for (const lease::Token& token : {early, late, kept}) claim(token);
  run_for(1min);
  EXPECT_EQ(tally(), Tally{});
}

TEST_F(ReadCounts, ALeaseCountsOnceThroughRenewalsWhoseRepliesAndReleasesAreLost) {
  store_as_last_copy({.reads = 9});
  lease::Token token = claim(lease());
  for (int i = 0; i < 4; ++i) {
    run_for(10s);
    renew(token);
    const lease::Token fresh = claim(renew(token).value());
    claim(std::exchange(token, fresh));
  }
  run_for(1min);
  EXPECT_EQ(tally(), (Tally{1, 0}));
}

TEST_F(ReadCounts, ALeaseCountsOnceThoughItIsUsedAsItsClaimLapses) {
  store_as_last_copy({.reads = 9});
  const lease::Token released = claim(lease());
  const lease::Token renewed = claim(lease());
  const lease::Token spent = claim(lease());
  while (tally() == Tally{}) run_for(100ms);
  claim(lease());
  release(released, {.verified = true});
  claim(renew(renewed).value());
  claim(spent, Claim::kSpent);
  run_for(1min);
  EXPECT_EQ(tally(), (Tally{4, 1}));
}

TEST_F(ReadCounts, AReadThatWillNeverBeReleasedIsToldAtOnceAndCountsOnce) {
  store_as_last_copy({.reads = 2});
  const lease::Token token = claim(claim(claim(lease()), Claim::kSpent), Claim::kSpent);
  EXPECT_GE(told_.back().second.hold, 30s);
  EXPECT_EQ(all_hear(), (Heard{{1, {1, 0}}}));
  release(token, {.verified = true});
  run_for(1min);
  EXPECT_EQ(tally(), (Tally{1, 1}));
}

TEST_F(ReadCounts, AnObjectIsKeptForAsLongAsAnotherCopySaysThatItsLeaseLasts) {
  store_as_last_copy({.reads = 1});
  hear_counts({.total = {1, 0}, .hold = 2min});
  run_for(119s);
  EXPECT_FALSE(evictable());
  run_for(2s);
  EXPECT_TRUE(evictable());
}

// Its reader may have been unable to read, or to give it back.
TEST_F(ReadCounts, AClaimCountsNothingIfTheNodeStallsOrIsCutOffUnderIt) {
  store_as_last_copy({.reads = 1});
  claim(lease());
  pass(5s);
  run_for(1min);
  claim(lease());
  engine_.serve_until(clock_.now());
  pass(100ms);
  run_for(1min);
  claim(lease());
  run_for(29s);
  pass(2s);
  run_for(1min);
  EXPECT_EQ(tally(), Tally{});
}

TEST_F(ReadCounts, AClaimCountsThoughTheNodePausesForAMomentUnderIt) {
  store_as_last_copy({.reads = 1});
  claim(lease());
  engine_.serve_until(clock_.now());
  pass(1500ms);
  pass(100ms);
  run_for(1min);
  EXPECT_TRUE(evictable());
}

TEST_F(ReadCounts, AReadWhoseReleaseComesLateStillFreesItsObject) {
  store_as_last_copy({.reads = 1});
  const lease::Token token = lease();
  run_for(1min);
  release(token, {7, 1, true});
  EXPECT_EQ(contains(), Status::kAbsent);
}

TEST_F(ReadCounts, ReadsHereAndElsewhereAddUpAndTheLastTakesEffectAtOnce) {
  store_as_last_copy({.reads = 3});
  read();
  hear_counts({.total = {1, 1}, .shares = {{1, 1, {}, {1, 1}}}});
  EXPECT_EQ(contains(), Status::kOk);
  read();
  EXPECT_EQ(contains(), Status::kAbsent);
  EXPECT_EQ(all_hear(), (Heard{{1, {3, 3}}}));
}

TEST_F(ReadCounts, CountsThatAreRepeatedOrPassEachOtherAddUpOnce) {
  store_as_last_copy({.reads = 1000});
  read();
  for (const uint32_t reads : {100, 99, 100}) {
    hear_counts({.total = {reads, reads}, .shares = {{1, 1, {}, {reads, reads}}}});
    hear_counts({.sender = 2, .total = {5, 5}, .shares = {{2, 1, {2, 2}, {3, 3}}}});
  }
  EXPECT_EQ(tally(), (Tally{104, 104}));
}

TEST_F(ReadCounts, ACopyDoesNotServeWhatAnotherMayHaveConsumed) {
  store_as_last_copy({.reads = 1});
  EXPECT_EQ(look_for({.missed_elsewhere = true}).status, Status::kBusy);
  EXPECT_EQ(noticed_, What::kStillKept);
  hear(What::kGone, kVersion - 1, term_);
  EXPECT_EQ(contains(), Status::kOk);
  hear(What::kGone, kVersion, term_);
  EXPECT_EQ(look_for({.missed_elsewhere = true}).status, Status::kAbsent);
}

TEST_F(ReadCounts, AReaderThatHasHadTheLastReadFreesThatVersionAndNoOther) {
  store_as_last_copy({.reads = 2});
  EXPECT_EQ(look_after({{7, 1, true}}, kVersion - 1), Status::kOk);
  EXPECT_EQ(look_after({{7, 1, true}}), Status::kAbsent);
  EXPECT_EQ(all_hear(), (Heard{{1, {2, 2}}}));
}

TEST_F(ReadCounts, AReadThatIsNamedAndAlsoToldCountsOnce) {
  store_as_last_copy({.reads = 3});
  EXPECT_EQ(look_after({{7, 3, true}}), Status::kOk);
  hear_counts({.total = {1, 1}, .shares = {{1, 1, {}, {1, 1}}}, .names = {{7, 3, true}}});
  release(lease(), {8, 2, true});
  EXPECT_EQ(look_after({{7, 3, true}, {8, 2, true}}), Status::kOk);
  EXPECT_EQ(look_after({{9, 3, true}}), Status::kAbsent);
}

// One of them may be the read that the other's grant had counted already.
TEST_F(ReadCounts, NamesAddOnlyToTheReadsFromBeforeTheFirstOfThem) {
  store_as_last_copy({.reads = 4});
  EXPECT_EQ(look_after({{7, 3, true}, {8, 2, true}}), Status::kOk);
  EXPECT_EQ(look_after({{9, 3, true}}), Status::kAbsent);
}

TEST_F(ReadCounts, ReportedReadsThatWereNeverReleasedMakeAnObjectEvictableAndDoNotFreeIt) {
  store_as_last_copy({.reads = 2});
  report({{7, 2, false}});
  report({{7, 2, false}});
  run_for(1min);
  EXPECT_FALSE(evictable());
  release(lease(), {8, 2, true});
  EXPECT_EQ(all_hear(), (Heard{{1, {2, 1}}}));
  pass(1min);
  EXPECT_TRUE(evictable());
}

TEST_F(ReadCounts, AValueThatIsConsumedWhileStagedIsNeverServed) {
  adopt({1, {in_sync(0), in_sync(1)}});
  const auto answer = write({.retention = {.reads = 1}});
  hear(What::kGone, sent_.version, term_);
  next_copy_answers(Status::kOk);
  EXPECT_EQ(answer->status, Status::kOk);
  EXPECT_EQ(contains(), Status::kAbsent);
}

TEST_F(ReadCounts, ACopyDoesNotCallAValueGoneThatIsStillOnItsWay) {
  adopt({1, {in_sync(0), in_sync(1)}});
  write({.retention = {.reads = 1}});
  hear(What::kStillKept, sent_.version, term_);
  EXPECT_EQ(noticed_, std::nullopt);
}

TEST_F(ReadCounts, ALastReadIsToldAgainUntilItIsHeard) {
  store_as_last_copy({.reads = 1});
  read();
  told_.clear();
  run_for(1s);
  EXPECT_EQ(all_hear(), (Heard{{1, {1, 1}}}));
  run_for(1s);
  EXPECT_EQ(all_hear(), Heard{});
}

TEST_F(ReadCounts, ACopyThatWasMarkedDownIsToldOfALastReadAsItComesBack) {
  store_as_last_copy({.reads = 1});
  adopt({1, {in_sync(1), in_sync(0)}}, 1);
  read();
  run_for(1s);
  EXPECT_EQ(all_hear(), Heard{});
  adopt({1, {in_sync(1), in_sync(0)}});
  run_for(1s);
  EXPECT_EQ(all_hear(), (Heard{{1, {1, 1}}}));
}

TEST_F(ReadCounts, ACopySaysThatItHasHeardOnlyInTheSendersTerm) {
  store_as_last_copy({.reads = 3});
  hear_counts({.term = 2, .number = 5, .total = {1, 1}});
  EXPECT_EQ(acknowledged_, 0U);
  hear_counts({.number = 6, .total = {1, 1}});
  EXPECT_EQ(acknowledged_, 6U);
}

TEST_F(ReadCounts, AReadCountsOnceOnAJoinerThoughItsFillAndItsNewsBothTellOfIt) {
  adopt({2, {in_sync(1), joining(0, 2)}});
  write({.origin = Origin::kFill, .retention = {.reads = 3}, .version = kVersion, .tally = {1, 1}});
  adopt({3, {in_sync(1), in_sync(0, 2)}});
  for (const uint32_t reads : {1, 2}) {
    const Tally total{reads, reads};
    hear_counts({.term = 2, .total = total, .shares = {{1, 1, {}, total}}});
    EXPECT_EQ(tally(), total);
  }
}

// The news might pass the fill, and find no object.
TEST_F(ReadCounts, AReadThatEndsDuringAFillIsToldAgainAfterIt) {
  store_as_last_copy({.reads = 1});
  adopt({2, {in_sync(0), joining(2, 2)}});
  ASSERT_EQ(sent_.origin, Origin::kFill);
  read();
  all_hear();
  next_copy_answers(Status::kOk);
  EXPECT_EQ(all_hear(), (Heard{{2, {1, 1}}}));
}

TEST_F(ReadCounts, AFillThatIsSentAgainBringsTheLeasesThatTheFirstMissed) {
  adopt({2, {in_sync(1), joining(0, 2)}});
  for (const uint32_t leases : {0, 2}) {
    write({.origin = Origin::kFill,
           .retention = {.reads = 3},
           .version = kVersion,
           .tally = {leases}});
    EXPECT_EQ(terms().ended, leases);
  }
}

TEST_F(ReadCounts, ALastReadElsewhereIsPassedOnToAJoinerThatHasHadItsFill) {
  store_as_last_copy({.reads = 1});
  adopt({2, {in_sync(1), in_sync(0), joining(2, 2)}});
  next_copy_answers(Status::kOk);
  hear_counts({.total = {1, 1}});
  EXPECT_EQ(all_hear(), (Heard{{2, {1, 1}}}));
}

TEST_F(ReadCounts, AMergeBringsTheReadsOfAValueThatTheHeadHasAlready) {
  store_as_last_copy({.reads = 3});
  adopt(merging(2, {in_sync(0), in_sync(1)}));
  write({.origin = Origin::kRestore,
         .retention = {.reads = 3},
         .version = kVersion,
         .tally = {2, 2}});
  EXPECT_EQ(tally(), (Tally{2, 2}));
  EXPECT_EQ(all_hear(), (Heard{{1, {2, 2}}}));
}

TEST_F(ReadCounts, ALeaseCountsThoughItsCopyHasMovedUnderIt) {
  store_as_last_copy({.reads = 2});
  claim(lease());
  const lease::Token token = lease();
  adopt({2, {in_sync(1), in_sync(2)}});
  EXPECT_FALSE(entry());
  release(token, {.verified = true});
  EXPECT_EQ(all_hear(), (Heard{{1, {1, 1}}}));
  run_for(31s);
  EXPECT_TRUE(told_.back().second.pass_on);
  EXPECT_EQ(all_hear(), (Heard{{1, {2, 1}}}));
}

TEST_F(ReadCounts, AnObjectWhoseLeaseWasNeverHeardOfBecomesEvictableOnceAnotherCopySaysSo) {
  store_as_last_copy({.reads = 1});
  wait_for_audit();
  EXPECT_FALSE(evictable());
  hear_counts({.total = {1, 0}});
  EXPECT_TRUE(evictable());
  hear(What::kStillKept, kVersion, term_);
  EXPECT_EQ(all_hear(), (Heard{{1, {1, 0}}}));
}

TEST_F(ReadCounts, AKeptObjectWhoseLastReadWasNeverHeardOfIsAskedAbout) {
  store_as_last_copy({.keep = true, .reads = 1});
  wait_for_audit();
}

TEST_F(ReadCounts, ACopyThatHasBeenPausedAsksTheOtherBeforeItServesAnObject) {
  store_as_last_copy({.reads = 1});
  clock_.advance(200ms);
  EXPECT_EQ(contains(), Status::kBusy);
  const uint64_t first = notice_number_;
  hear(What::kKept, kVersion, term_, first);
  EXPECT_EQ(contains(), Status::kOk);
  clock_.advance(200ms);
  EXPECT_EQ(contains(), Status::kBusy);
  hear(What::kKept, kVersion, term_, first);
  EXPECT_EQ(contains(), Status::kBusy);
  hear(What::kGone, kVersion, term_);
  EXPECT_EQ(contains(), Status::kAbsent);
}

TEST_F(ReadCounts, ACopyThatWasMarkedDownWaitsOnlyForCopiesThatAreUpAndNotForEver) {
  store_as_last_copy({.reads = 1});
  adopt({1, {in_sync(1), in_sync(0)}}, 0);
  adopt({1, {in_sync(1), in_sync(0)}});
  EXPECT_EQ(contains(), Status::kBusy);
  adopt({1, {in_sync(1), in_sync(0)}}, 1);
  EXPECT_EQ(contains(), Status::kOk);
  adopt({1, {in_sync(1), in_sync(0)}});
  run_for(1500ms);
  EXPECT_EQ(contains(), Status::kOk);
}

TEST_F(ReadCounts, AHeadThatHasBeenPausedDoesNotSayThatAConsumedKeyExists) {
  adopt({1, {in_sync(0), in_sync(1)}});
  write({.retention = {.reads = 1}});
  next_copy_answers(Status::kOk);
  clock_.advance(200ms);
  EXPECT_EQ(write({.id = 2, .if_absent = true})->status, Status::kBusy);
}

TEST_F(ReadCounts, ALastReadIsRecordedOnAStandInThatHasNotBeenFilled) {
  store_as_last_copy({.reads = 1});
  auto map = map_with(with_old_copy(2, {in_sync(0), joining(2, 2)}), 1);
  map->members[1].rejoin_wait = 1min;
  engine_.adopt(map);
  read();
  pass(20ms);
  EXPECT_EQ(sent_.kind, Kind::kRecordMiss);
  next_copy_answers(Status::kOk);
  EXPECT_EQ(contains(), Status::kAbsent);
}

TEST_F(ReadCounts, AReadThatIsReportedBeforeItsValueIsRestoredCounts) {
  adopt(merging(2, {in_sync(0), in_sync(1)}));
  report({{7, 1, true}});
  write({.origin = Origin::kRestore, .retention = {.reads = 1}, .version = kVersion});
  next_copy_answers(Status::kOk);
  EXPECT_FALSE(entry().holds_bytes());
}

TEST_F(ReadCounts, AStandInTellsTheChainOfReportedReadsBeforeItsRestoreEnds) {
  adopt({.term = 2, .chain = {in_sync(0, 2), in_sync(3, 2)}, .dormant = {{in_sync(1)}}}, 1);
  report({{7, 1, true}});
  EXPECT_EQ(all_hear(), (Heard{{3, wire::kAllReads}}));
  adopt(
      {.term = 3, .chain = {in_sync(1)}, .dormant = {{in_sync(0, 2)}}, .fallback = {.merging = 2}});
  EXPECT_TRUE(engine_.report().restored.empty());
  EXPECT_EQ(all_hear(), (Heard{{1, wire::kAllReads}}));
  pass(20ms);
  EXPECT_EQ(engine_.report().restored.size(), 1U);
}

TEST_F(ReadCounts, TheNextProcessOfAStandInKnowsOfReportedReads) {
  adopt({.term = 2, .chain = {in_sync(0, 2), in_sync(3, 2)}, .dormant = {{in_sync(1)}}}, 1);
  report({{7, 2, true}});
  EXPECT_EQ(recovered().names, (wire::Readings{{7, 2, true}}));
  report({{8, 2, true}});
  EXPECT_EQ(recovered().total, wire::kAllReads);
  EXPECT_EQ(recovered().key, key_.text);
  EXPECT_EQ(contains(), Status::kUnknown);
}

// The note of one of these would be the size of a page.
class LongestKeys : public ReadCounts, public testing::WithParamInterface<size_t> {};
INSTANTIATE_TEST_SUITE_P(, LongestKeys, testing::Range(kMaxKeySize - 64, kMaxKeySize + 1));

TEST_P(LongestKeys, TheNextProcessOfAStandInKnowsOfTheirReads) {
  const std::string text(GetParam(), 'k');
  key_ = Key(text);
  adopt({.term = 2, .chain = {in_sync(0, 2), in_sync(3, 2)}, .dormant = {{in_sync(1)}}}, 1);
  report({{7, 1, true}});
  EXPECT_EQ(recovered().key, text);
}

TEST_F(ReadCounts, TheNextProcessOfAJoinerKnowsOfReadsBeforeTheLast) {
  adopt({.term = 2,
         .chain = {in_sync(2), joining(0, 2)},
         .fallback = {.margin = 1, .old_copies = {{1, 1}, {3, 1}}}},
        1);
  hear_counts({.sender = 2, .total = {1, 1}, .names = {{7, 2, true}}});
  EXPECT_EQ(recovered().names, (wire::Readings{{7, 2, true}}));
}

TEST_F(ReadCounts, AJoinerThatIsSetAsideKeepsItsWordForTheNextChain) {
  adopt(with_old_copy(2, {in_sync(2), joining(0, 2)}), 1);
  hear_counts({.sender = 2, .total = {1, 1}});
  adopt({.term = 3, .fallback = {.margin = 1, .old_copies = {{1, 1}, {0, 2}}}});
  pass(20ms);
  all_hear();
  adopt(
      {.term = 4, .chain = {in_sync(1)}, .dormant = {{in_sync(0, 2)}}, .fallback = {.merging = 2}});
  pass(20ms);
  EXPECT_EQ(all_hear(), (Heard{{1, {1, 1}}}));
}

TEST_F(ReadCounts, AReadThatIsKnownOnlyByItsNameIsStoredAndCountsOnce) {
  store_as_last_copy({.reads = 1000});
  const lease::Token token = lease();
  report({{7, 1000, true}});
  EXPECT_EQ(replication::reads_left(entry()), 999U);
  EXPECT_EQ(all_hear(), (Heard{{1, {.named = 1}}}));
  release(token, {7, 1000, true});
  EXPECT_EQ(tally(), (Tally{1, 1}));
}

// As after a fill or a restart, which leave no names.
TEST_F(ReadCounts, AStoredReadWhoseReleaseWasLostCountsTowardsTheLast) {
  adopt({2, {in_sync(1), joining(0, 2)}});
  write({.origin = Origin::kFill,
         .retention = {.reads = 3},
         .version = kVersion,
         .tally = {.named = 1}});
  adopt({3, {in_sync(1), in_sync(0, 2)}});
  for (const uint32_t id : {7, 8}) {
    const uint32_t left = replication::reads_left(entry());
    release(lease(), {id, left, true});
  }
  EXPECT_EQ(contains(), Status::kAbsent);
}

// It was cut off, and never saw the maps that listed it as down.
class BackFromACut : public ReadCounts {
 protected:
  BackFromACut() {
    store_as_last_copy({.reads = 1});
    pass(2s);
    adopt({2, {in_sync(1), in_sync(0)}});
  }

  void adopt_with_other_copy(bool up, uint32_t came_up) {
    const auto map = map_with(up ? leasehold::Partition{++term_, {in_sync(1), in_sync(0)}}
                                 : with_old_copy(++term_, {in_sync(0), joining(2, 3)}),
                              up ? std::nullopt : std::optional<uint16_t>(1));
    map->epoch = engine_.replica.epoch() + 1;
    map->members[0].changed = came_up;
    map->members[1].rejoin_wait = 1min;
    engine_.adopt(map);
    engine_.serve_until(kNever);
  }
};

TEST_F(BackFromACut, ACopyWaitsForTheWordOfOneThatOutlivedIt) {
  adopt_with_other_copy(false, 3);
  EXPECT_EQ(contains(), Status::kUnknown);
}

TEST_F(BackFromACut, ItDoesSoTooIfTheOtherFailsJustAfterItsReturn) {
  adopt_with_other_copy(true, 3);
  adopt_with_other_copy(false, 3);
  EXPECT_EQ(contains(), Status::kUnknown);
}

TEST_F(BackFromACut, ButNotOnceItHasHadTimeToHear) {
  adopt_with_other_copy(true, 3);
  pass(2s);
  adopt_with_other_copy(false, 3);
  EXPECT_EQ(contains(), Status::kOk);
}

TEST_F(BackFromACut, NorIfItWasNeverListedAsDown) {
  adopt_with_other_copy(false, 0);
  EXPECT_EQ(contains(), Status::kOk);
}

TEST_F(ReadCounts, ACopyThatWasFilledFromARevivedOneWaitsForTheOldCopiesToo) {
  const auto adopt_as = [&](Term term, Copy self) {
    const auto map = map_with({.term = term_ = term,
                               .chain = {in_sync(2), self},
                               .fallback = {.margin = 1, .old_copies = {{1, 1}}, .layered_in = 2}},
                              1);
    map->members[1].rejoin_wait = 1min;
    engine_.adopt(map);
    engine_.serve_until(kNever);
  };
  adopt_as(3, joining(0, 3));
  write({.origin = Origin::kFill, .retention = {.reads = 1}, .version = kVersion});
  adopt_as(4, in_sync(0, 3));
  EXPECT_EQ(contains(), Status::kUnknown);
}

TEST_F(ReadCounts, TheNextProcessTellsOfALastReadThatNoCopyHadHeardOf) {
  store_as_last_copy({.reads = 1});
  read();
  told_.clear();
  Replica next(*store_, clock_, {}, std::nullopt);
  next.adopt(map_with({.term = 2,
                       .chain = {in_sync(1), joining(0, 2)},
                       .fallback = {.margin = 1, .old_copies = {{0, 1}}}}));
  Context here = context();
  EXPECT_FALSE(retell_last_read(next.lock(here, key_), key_, kVersion - 1));
  EXPECT_TRUE(retell_last_read(next.lock(here, key_), key_, kVersion));
  ASSERT_EQ(told_.size(), 1U);
  EXPECT_EQ(told_[0].second.total, wire::kAllReads);
}

}  // namespace
}  // namespace leasehold::cluster
