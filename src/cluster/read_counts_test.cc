// Counting the reads of an object on one scripted node.
#include <bit>

#include "cluster/test_node.h"

namespace leasehold::cluster {
namespace {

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

  void release(const lease::Token& token, wire::Reading name) {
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

  void wait_for_audit() {
    for (int ticks = 0; ticks < 10'000 && noticed_ != What::kStillKept; ++ticks) pass(1s);
    ASSERT_EQ(noticed_, What::kStillKept);
  }
};

TEST_F(ReadCounts, ReadsHereAndElsewhereAddUpAndTheLastTakesEffectAtOnce) {
  store_as_last_copy({.reads = 3});
  read();
  hear({key_.text, kVersion, term_, {1, 1}, {1, 1}});
  EXPECT_EQ(contains(), Status::kOk);
  read();
  EXPECT_EQ(contains(), Status::kAbsent);
  EXPECT_EQ(noticed_, What::kGone);
}

TEST_F(ReadCounts, ALeaseThatIsGivenBackDoesNotCountThoughItsHintsPassEachOther) {
  store_as_last_copy({.reads = 1});
  hear({key_.text, kVersion, term_, {.granted = -1}, {.granted = 0}});
  hear({key_.text, kVersion, term_, {.granted = 1}, {.granted = 1}});
  pass(1min);
  EXPECT_EQ(entry().place(), store::Place::kKept);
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
  EXPECT_EQ(noticed_, What::kGone);
}

TEST_F(ReadCounts, AReadThatIsNamedAndAlsoHintedCountsOnce) {
  store_as_last_copy({.reads = 3});
  EXPECT_EQ(look_after({{7, 3, true}}), Status::kOk);
  hear({key_.text, kVersion, term_, {1, 1}, {1, 1}, false, false, false, {{7, 3, true}}});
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

TEST_F(ReadCounts, ReportedLeasesThatWereNeverReleasedMakeAnObjectEvictableAndDoNotFreeIt) {
  store_as_last_copy({.reads = 2});
  report({{7, 2, false}});
  report({{7, 2, false}});
  pass(1min);
  EXPECT_EQ(entry().place(), store::Place::kKept);
  release(lease(), {8, 2, true});
  EXPECT_EQ(noticed_, What::kSpent);
  pass(1min);
  EXPECT_TRUE(store::is_queue(entry().place()));
}

TEST_F(ReadCounts, AReportedLeaseThatIsGivenBackDoesNotCount) {
  store_as_last_copy({.reads = 2});
  hear({key_.text, kVersion, term_, {.granted = 1}, {.granted = 1}});
  report({{7, 2, false}});
  hear({key_.text, kVersion, term_, {.granted = -1}, {.granted = 0}});
  release(lease(), {8, 2, true});
  pass(1min);
  EXPECT_EQ(entry().place(), store::Place::kKept);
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

TEST_F(ReadCounts, AReadCountsOnceOnAJoinerThoughItsFillAndItsHintBothTellOfIt) {
  adopt({2, {in_sync(1), joining(0, 2)}});
  write({.origin = Origin::kFill, .retention = {.reads = 3}, .version = kVersion, .tally = {1, 1}});
  adopt({3, {in_sync(1), in_sync(0, 2)}});
  for (const int32_t reads : {1, 2}) {
    const wire::Tally total{reads, static_cast<uint32_t>(reads)};
    hear({key_.text, kVersion, 2, {1, 1}, total, true});
    EXPECT_EQ(replication::tally_of(entry()), total);
  }
}

// Its hint might pass the fill, and find no object.
TEST_F(ReadCounts, ALeaseThatIsGrantedDuringAFillIsToldAfterIt) {
  store_as_last_copy({.reads = 1});
  adopt({2, {in_sync(0), joining(2, 2)}});
  ASSERT_EQ(sent_.origin, Origin::kFill);
  lease();
  EXPECT_FALSE(hinted_);
  next_copy_answers(Status::kOk);
  EXPECT_EQ(hinted_change_, (wire::Tally{1, 0}));
}

TEST_F(ReadCounts, AFillThatIsSentAgainBringsTheLeasesThatTheFirstMissed) {
  adopt({2, {in_sync(1), joining(0, 2)}});
  for (const int32_t leases : {0, 2}) {
    write({.origin = Origin::kFill,
           .retention = {.reads = 3},
           .version = kVersion,
           .tally = {leases}});
    EXPECT_EQ(terms().granted, leases);
  }
}

TEST_F(ReadCounts, AHintFromBeforeAJoinerCameIsPassedOnToIt) {
  store_as_last_copy({.reads = 1});
  adopt({2, {in_sync(1), in_sync(0), joining(2, 2)}});
  next_copy_answers(Status::kOk);
  hear({key_.text, kVersion, 1, {.granted = 1}, {.granted = 1}});
  EXPECT_EQ(hinted_, (wire::Tally{1, 0}));
  EXPECT_EQ(sent_to_->member.id, 2);
}

TEST_F(ReadCounts, AHintOnItsWayToAJoinerWaitsAtNeitherHop) {
  store_as_last_copy({.reads = 3});
  adopt({2, {in_sync(0), in_sync(1), joining(2, 2)}});
  lease();
  EXPECT_EQ(sent_as_, Traffic::kHint);
  adopt({3, {in_sync(1), in_sync(0), joining(2, 2)}});
  next_copy_answers(Status::kOk);
  hear({key_.text, kVersion, 3, {.granted = 1}, {.granted = 2}, false, false, true});
  EXPECT_EQ(hinted_, (wire::Tally{2, 0}));
  EXPECT_EQ(sent_as_, Traffic::kHint);
}

TEST_F(ReadCounts, ACopyThatLeavesSaysWhatIsSpent) {
  store_as_last_copy({.reads = 1});
  lease();
  pass(1s);
  adopt({2, {in_sync(1), in_sync(2)}});
  EXPECT_FALSE(entry());
  EXPECT_EQ(noticed_, What::kSpent);
}

TEST_F(ReadCounts, AnObjectWhoseLeaseWasNeverHeardOfBecomesEvictableOnceAnotherCopySaysSo) {
  store_as_last_copy({.reads = 1});
  wait_for_audit();
  EXPECT_EQ(entry().place(), store::Place::kKept);
  hear(What::kSpent, kVersion, term_);
  pass(1min);
  EXPECT_TRUE(store::is_queue(entry().place()));
}

TEST_F(ReadCounts, AKeptObjectWhoseLastReadWasNeverHeardOfIsAskedAbout) {
  store_as_last_copy({.keep = true, .reads = 1});
  wait_for_audit();
}

}  // namespace
}  // namespace leasehold::cluster
