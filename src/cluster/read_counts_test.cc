// Counting the reads of an object on one scripted node.
#include <fmt/core.h>

#include <bit>

#include "cluster/test_node.h"
#include "replication/consumptions.h"
#include "wire/recent_writes.h"

namespace leasehold::cluster {
namespace {

constexpr auto consumption_of = store::id_of_consumption;

class ReadCounts : public OneNode {
 protected:
  static constexpr Version kVersion = first_version(1) + 7;

  void store_as_last_copy(Retention retention) {
    adopt({1, {in_sync(1), in_sync(0)}});
    write({.origin = Origin::kChain, .retention = retention, .version = kVersion});
  }
  void take_over() { adopt({term_ + 1, {in_sync(0), in_sync(1)}}); }
  void store_as_head(Retention retention) {
    store_as_last_copy(retention);
    take_over();
    run_for(1s);
  }

  Status look_up(const wire::Search& search = {}) {
    Context here = context();
    grant_ = {};
    return engine_.reads.lookup(here, {.key = key_.text, .search = search}, key_.hash, grant_)
        .status;
  }

  lease::Token lease() {
    EXPECT_EQ(look_up(), Status::kOk);
    return std::bit_cast<lease::Token>(grant_.token);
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

  void release(const lease::Token& token) {
    Context here = context();
    engine_.reads.release(here, {&token, 1});
  }

  wire::Count count_of(const lease::Token& token) {
    wire::Count count{
        std::bit_cast<wire::TokenBytes>(token), key_.text, kVersion, 1000, grant_.floor, 0, ++ids_};
    engine_.reads.sign(count.token, 0, 0);
    return count;
  }
  // Of a lease that the head of term 1 granted.
  wire::Count earlier_count(uint64_t id, uint32_t reads_left) const {
    return {{}, key_.text, kVersion, reads_left, kVersion, 0, id};
  }
  // An earlier attempt has had no answer.
  static wire::Count again(wire::Count count) {
    count.first_floor = count.floor;
    return count;
  }
  bool has_counted(const wire::Count& count) {
    const std::optional<Status> status = complete(count);
    return status == Status::kOk || status == Status::kAbsent;
  }
  void overwrite() {
    write({.id = ++ids_, .retention = {.reads = 1}});
    next_copy_answers(Status::kOk);
  }
  bool is_freed(const lease::Token& token) {
    return !store::Guard(*store_)
                .lock(token.slot % store::kShards)
                .holder_of(token.slot / store::kShards, token.generation);
  }
  std::shared_ptr<Answer> begin(const wire::Count& count) {
    auto answer = std::make_shared<Answer>();
    Context here = context();
    engine_.reads.count(here, count, {answer});
    return answer;
  }
  std::optional<Status> complete(const wire::Count& count) {
    const auto answer = begin(count);
    next_copy_answers(Status::kOk);
    return answer->status;
  }
  // As a reader does, it takes the floor that it is given.
  std::optional<Status> deliver(wire::Count count) {
    const auto answer = begin(count);
    next_copy_answers(Status::kOk);
    count.floor = answer->version;
    return answer->status == Status::kStale ? complete(count) : answer->status;
  }
  std::optional<Status> say_heard(uint64_t id) {
    wire::Count count = earlier_count(id, 9000);
    count.heard = true;
    return complete(count);
  }
  void read(const lease::Token& token, Claim claim) {
    wire::Count count = count_of(token);
    count.claim = claim;
    EXPECT_EQ(complete(count), Status::kOk);
  }

  std::optional<Status> hear_count(uint64_t id, const Tally& tally, Duration hold = {}) {
    return write({.kind = Kind::kCount,
                  .origin = Origin::kChain,
                  .id = id,
                  .version = first_version(term_) + id,
                  .tally = tally,
                  .counting = {.of = kVersion, .hold = hold}})
        ->status;
  }

  void note_a_read() {
    adopt(with_old_copy(2, {in_sync(2), joining(0, 2)}), 1);
    const AddedCount read{8 | AddedCount::kUnheard, first_version(2) + 8};
    EXPECT_EQ(hear_count(8, {1, 1, 1, 0, 1, 0, {read}}), Status::kOk);
  }

  std::shared_ptr<Answer> take_page(wire::Consumptions page) {
    page.partition = key_.partition();
    page.term = term_;
    auto answer = std::make_shared<Answer>();
    Context here = context();
    take_consumptions(engine_.replica.lock(here, key_), page, {answer});
    return answer;
  }

  // With no stall, and a next copy that answers.
  void run_for(Duration time) {
    for (; time > 0s; time -= 100ms) {
      engine_.serve_until(kNever);
      pass(100ms);
      next_copy_answers(Status::kOk);
    }
  }

  static Tally numbers_of(const Tally& tally) { return {tally.ended, tally.verified, tally.known}; }
  Tally tally() { return numbers_of(entry().tally()); }
  bool evictable() { return store::is_queue(entry().place()); }

  wire::Grant grant_;
  uint64_t ids_ = 100;
};

TEST_F(ReadCounts, GrantsAndRenewalsThatNobodyClaimsCountNothing) {
  store_as_head({.reads = 1});
  renew(lease());
  run_for(1min);
  EXPECT_FALSE(evictable());
}

TEST_F(ReadCounts, AClaimedLeaseCountsOnceWhenItExpires) {
  store_as_head({.reads = 2});
  claim(claim(lease()));
  run_for(30s);
  EXPECT_EQ(tally(), Tally{});
  claim(lease());
  run_for(31s);
  EXPECT_EQ(tally(), (Tally{2, 0}));
  EXPECT_TRUE(evictable());
}

TEST_F(ReadCounts, AClaimLapsesOnTimeThoughALaterOneWasReleased) {
  store_as_head({.reads = 2});
  claim(lease());
  run_for(20s);
  read(claim(lease()), Claim::kOpen);
  run_for(11s);
  EXPECT_TRUE(evictable());
}

TEST_F(ReadCounts, ALeaseThatIsGivenBackCountsNothingWheneverItsClaimComes) {
  store_as_head({.reads = 1});
  const lease::Token early = claim(lease());
  const lease::Token late = lease();
  const lease::Token kept = claim(lease(), Claim::kWithdrawn);
  for (const lease::Token& token : {early, late}) release(token);
  for (const lease::Token& token : {early, late, kept}) claim(token);
  run_for(1min);
  EXPECT_EQ(tally(), Tally{});
}

TEST_F(ReadCounts, ALeaseCountsOnceThroughRenewalsWhoseRepliesAndReleasesAreLost) {
  store_as_head({.reads = 9});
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
  store_as_head({.reads = 9});
  const lease::Token released = claim(lease());
  const lease::Token renewed = claim(lease());
  const lease::Token spent = claim(lease());
  while (tally() == Tally{}) run_for(100ms);
  claim(lease());
  read(released, Claim::kOpen);
  claim(renew(renewed).value());
  claim(spent, Claim::kSpent);
  run_for(1min);
  EXPECT_EQ(tally(), (Tally{4, 1, 1}));
}

TEST_F(ReadCounts, AReadThatWillNeverBeReleasedCountsOnce) {
  store_as_head({.reads = 2});
  const lease::Token token = claim(claim(claim(lease()), Claim::kSpent), Claim::kSpent);
  read(token, Claim::kOpen);
  run_for(1min);
  EXPECT_EQ(tally(), (Tally{1, 1, 1}));
}

TEST_F(ReadCounts, AnObjectIsKeptForAsLongAsAnotherCopySaysThatItsLeaseLasts) {
  store_as_last_copy({.reads = 1});
  hear_count(9, {1, 0, 0}, 2min);
  run_for(119s);
  EXPECT_FALSE(evictable());
  run_for(2s);
  EXPECT_TRUE(evictable());
}

// Its reader may have been unable to read, or to give it back.
TEST_F(ReadCounts, AClaimCountsNothingIfTheNodeStallsOrIsCutOffUnderIt) {
  store_as_head({.reads = 1});
  claim(lease());
  pass(5s);
  run_for(1min);
  claim(lease());
  engine_.serve_until(clock_.now());
  pass(100ms);
  run_for(1min);
  EXPECT_EQ(tally(), Tally{});
}

TEST_F(ReadCounts, AClaimThatLapsesInAStallCountsUnlessItsReleaseWasWaiting) {
  store_as_head({.reads = 9});
  const lease::Token before_the_timer = claim(lease());
  const lease::Token released = claim(lease());
  const lease::Token renewed = claim(lease());
  const lease::Token withdrawn = claim(lease());
  claim(lease());
  run_for(29s);
  clock_.advance(2s);
  release(before_the_timer);
  run_for(200ms);
  release(released);
  run_for(200ms);
  EXPECT_EQ(renew(renewed), std::nullopt);
  claim(withdrawn, Claim::kWithdrawn);
  run_for(1s);
  EXPECT_EQ(tally(), (Tally{1, 0}));
}

TEST_F(ReadCounts, AClaimCountsThoughTheNodePausesForAMomentUnderIt) {
  store_as_head({.reads = 1});
  claim(lease());
  engine_.serve_until(clock_.now());
  pass(1500ms);
  pass(100ms);
  run_for(1min);
  EXPECT_TRUE(evictable());
}

TEST_F(ReadCounts, OnlyAHeadThatCanReplicateTheCountGrants) {
  store_as_last_copy({.reads = 9});
  EXPECT_EQ(look_up(), Status::kAskHead);
  EXPECT_EQ(look_up({.head_is_damaged = true}), Status::kOk);
  EXPECT_EQ(contains(), Status::kOk);
  adopt(with_old_copy(2, {in_sync(0)}), 1);
  EXPECT_EQ(look_up(), Status::kBusy);
  EXPECT_EQ(complete(earlier_count(8, 9)), Status::kBusy);
}

TEST_F(ReadCounts, ACountIsAcknowledgedOnceTheNextCopyHasItAndTheLastIsARemove) {
  store_as_head({.reads = 2});
  for (const Kind kind : {Kind::kCount, Kind::kRemove}) {
    const auto answer = begin(count_of(lease()));
    EXPECT_EQ(sent_.kind, kind);
    EXPECT_EQ(sent_as_, Traffic::kUrgent);
    EXPECT_EQ(static_cast<bool>(entry()), kind == Kind::kCount);
    EXPECT_EQ(answer->status, std::nullopt);
    next_copy_answers(Status::kOk);
    EXPECT_EQ(answer->status, Status::kOk);
  }
}

TEST_F(ReadCounts, AnyNumberAreGrantedAndTheFirstCountsHaveTheReads) {
  store_as_head({.reads = 2});
  std::vector<wire::Count> counts;
  for (int i = 0; i < 5; ++i) counts.insert(counts.begin(), count_of(lease()));
  for (const bool is_retry : {false, true}) {
    for (size_t i = 0; i < counts.size(); ++i) {
      const wire::Count count = is_retry ? again(counts[i]) : counts[i];
      EXPECT_EQ(has_counted(count), i < 2) << i;
    }
  }
}

TEST_F(ReadCounts, ACountIsNotTooLateUntilTheLastReadHasReachedTheNextCopy) {
  store_as_head({.reads = 1});
  const lease::Token token = lease();
  const wire::Count late = count_of(token);
  begin(count_of(lease()));
  const auto answer = begin(late);
  EXPECT_EQ(answer->status, std::nullopt);
  next_copy_answers(Status::kOk);
  EXPECT_EQ(answer->status, Status::kTooLate);
  EXPECT_TRUE(is_freed(token));
}

TEST_F(ReadCounts, ALookupWaitsOnceTheCountsInLineWillUseTheObjectUp) {
  store_as_head({.reads = 3});
  for (int i = 0; i < 3; ++i) begin(count_of(lease()));
  EXPECT_EQ(look_up(), Status::kBusy);
  for (int i = 0; i < 3; ++i) next_copy_answers(Status::kOk);
  EXPECT_EQ(look_up(), Status::kAbsent);
}

// The miss would have the next copy drop the value, and never learn whose read it was.
TEST_F(ReadCounts, NoLookupPassesALastReadThatIsOnItsWayDownTheChain) {
  store_as_head({.reads = 1});
  const wire::Search has_waited{.waited_for = first_version(term_)};
  begin(count_of(lease()));
  EXPECT_EQ(look_up(has_waited), Status::kBusy);
  next_copy_answers(Status::kOk);
  EXPECT_EQ(look_up(has_waited), Status::kAbsent);
}

// Were the head then lost, that remove would find nothing, and no call would have taken the value.
TEST_F(ReadCounts, NorARemoveThatHasFoundTheValue) {
  store_as_head({.reads = 2});
  write({.kind = Kind::kRemove, .id = 8});
  EXPECT_EQ(look_up({.waited_for = first_version(term_)}), Status::kBusy);
}

TEST_F(ReadCounts, ANewHeadGrantsAtOnceAndTheOldHeadsReaderIsThenTooLate) {
  store_as_last_copy({.reads = 1});
  take_over();
  read(lease(), Claim::kNone);
  EXPECT_EQ(complete(again(earlier_count(8, 1))), Status::kTooLate);
}

TEST_F(ReadCounts, TheRemoveOfTheLastReadNamesEveryRead) {
  store_as_head({.reads = 3});
  for (const uint64_t id : {7, 8, 9}) complete(earlier_count(id, 3));
  EXPECT_EQ(sent_.id, 9U);
  ASSERT_EQ(sent_.tally.latest.size(), 3U);
  EXPECT_TRUE(sent_.tally.latest[1].is(7) && sent_.tally.latest[2].is(8));
}

TEST_F(ReadCounts, ASuccessorKnowsWhoHadTheReadsOfAnObjectThatHasGone) {
  store_as_last_copy({.reads = 2});
  write({.kind = Kind::kRemove,
         .origin = Origin::kChain,
         .id = 9,
         .version = kVersion + 2,
         .tally = {.latest = {{8 | AddedCount::kUnheard, kVersion + 1}}},
         .consumes = true});
  take_over();
  EXPECT_TRUE(has_counted(again(earlier_count(8, 2))));
  EXPECT_TRUE(has_counted(again(earlier_count(9, 2))));
  EXPECT_EQ(complete(again(earlier_count(10, 2))), Status::kTooLate);
}

TEST_F(ReadCounts, AReadThatMakesItsObjectEvictableOutlastsTheEviction) {
  store_as_head({.reads = 2});
  claim(lease());
  run_for(1min);
  const wire::Count count = count_of(lease());
  complete(count);
  ASSERT_TRUE(evictable());
  const store::Object victim = entry();
  store::Guard(*store_).lock(store::shard_of(key_.partition())).evict(victim);
  EXPECT_TRUE(has_counted(again(count)));
}

TEST_F(ReadCounts, AReadThatIsFoundInTheLogGoesDownTheChainAgain) {
  store_as_head({.reads = 1});
  complete(earlier_count(8, 1));
  sent_ = {};
  const auto answer = begin(again(earlier_count(8, 1)));
  EXPECT_EQ(answer->status, std::nullopt);
  EXPECT_TRUE(sent_.consumes && sent_.tally.latest.at(0).is(8));
}

TEST_F(ReadCounts, AHeadThatLoggedTheLastReadCanTellWhateverElseItsLogLacks) {
  store_as_head({.reads = 1});
  complete(earlier_count(8, 1));
  adopt({3, {}, {{in_sync(0), in_sync(1)}}});
  adopt({4, {in_sync(0), in_sync(1)}});
  EXPECT_EQ(complete(again(earlier_count(9, 1))), Status::kTooLate);
  EXPECT_TRUE(has_counted(again(earlier_count(8, 1))));
}

TEST_F(ReadCounts, AHeadThatJoinedLaterCanTellFromWhatItsFillBrought) {
  adopt({2, {in_sync(1), joining(0, 2)}});
  take_page({.is_last = true, .each = {{kVersion + 1, {consumption_of(kVersion), 8}}}});
  adopt({3, {in_sync(0, 2), in_sync(1)}});
  EXPECT_EQ(complete(again(earlier_count(9, 1))), Status::kTooLate);
  EXPECT_TRUE(has_counted(again(earlier_count(8, 1))));
}

// It has expired or been replaced, so its reader has lost nothing.
TEST_F(ReadCounts, AValueThatNoCopyConsumedHasNoReaderInDoubtAfterAMoveAndARestart) {
  adopt({2, {in_sync(1), joining(0, 2)}});
  take_page({.is_last = true});
  adopt({3, {}, {{in_sync(0, 2), in_sync(1)}}});
  adopt({4, {in_sync(0, 2), in_sync(1)}});
  EXPECT_EQ(complete(again(earlier_count(8, 1))), Status::kTooLate);
  Context here = context();
  const Locked at = engine_.replica.lock(here, key_);
  EXPECT_LT(at.state().horizon, kVersion);  // The next process goes by these two.
  EXPECT_EQ(at.state().whole_from(), 3U);
}

TEST_F(ReadCounts, AFillDropsWhatAnOldCopyNeverHadAcknowledged) {
  store_as_head({.reads = 1});
  begin(earlier_count(8, 1));
  adopt({.term = 3, .chain = {in_sync(1), joining(2, 3)}, .fallback = {.old_copies = {{0, 1}}}});
  adopt({.term = 4, .chain = {in_sync(1), joining(0, 4)}, .fallback = {.old_copies = {{0, 1}}}});
  EXPECT_EQ(take_page({.is_last = true})->status, Status::kOk);
  adopt({5, {in_sync(0, 4), in_sync(1)}});
  EXPECT_EQ(complete(again(earlier_count(8, 1))), Status::kTooLate);
}

TEST_F(ReadCounts, AFillEndsOnlyOnceItsJoinerHasTheConsumptions) {
  store_as_head({.reads = 2});
  for (const uint64_t id : {8, 9}) ASSERT_TRUE(has_counted(earlier_count(id, 2)));
  answers_pages_ = false;
  adopt({3, {in_sync(0), joining(2, 3)}});
  run_for(1s);
  EXPECT_TRUE(engine_.report().filled.empty());
  ASSERT_EQ(pages_.size(), 1U);
  ASSERT_EQ(pages_[0].each.size(), 1U);
  EXPECT_EQ(pages_[0].each[0].ids,
            (std::vector<uint64_t>{store::WriteLog::kept_of(consumption_of(kVersion)), 8, 9}));
  answers_pages_ = true;
  run_for(1s);
  EXPECT_EQ(engine_.report().filled.size(), 1U);
}

TEST_F(ReadCounts, ALayersConsumptionsPassDownTheWholeChain) {
  adopt(merging(4, {in_sync(0, 4), in_sync(1, 4)}));
  const auto answer =
      take_page({.origin = Origin::kRestore, .each = {{kVersion + 1, {consumption_of(7), 8}}}});
  EXPECT_EQ(answer->status, std::nullopt);
  ASSERT_EQ(pages_.size(), 1U);
  pass(20ms);
  EXPECT_EQ(answer->status, Status::kOk);
}

TEST_F(ReadCounts, ADepartingHeadFinishesItsCountsAndRefusesMore) {
  store_as_head({.reads = 3});
  const auto first = begin(earlier_count(8, 3));
  engine_.depart();
  EXPECT_EQ(begin(earlier_count(9, 3))->status, Status::kBusy);
  EXPECT_TRUE(engine_.is_counting());
  next_copy_answers(Status::kOk);
  EXPECT_EQ(first->status, Status::kOk);
  EXPECT_FALSE(engine_.is_counting());
}

TEST_F(ReadCounts, AStoppingHeadSaysWhichCountItHasBegun) {
  store_as_head({.reads = 3});
  const auto begun = begin(earlier_count(8, 3));
  const auto waiting = begin(earlier_count(9, 3));
  engine_.replica.stopping = true;
  engine_.replica.give_up_client_writes();
  EXPECT_EQ(begun->status, Status::kUnsure);
  next_copy_answers(Status::kOk);
  EXPECT_EQ(waiting->status, Status::kBusy);
}

TEST_F(ReadCounts, AHeadThatHasTheConsumptionCanTellThoughItsSourceHadForgottenOthers) {
  adopt({2, {in_sync(1), joining(0, 2)}});
  take_page({.horizon = kVersion + 5,
             .is_last = true,
             .each = {{kVersion + 6, {consumption_of(kVersion), 8}}}});
  adopt({3, {in_sync(0, 2), in_sync(1)}});
  EXPECT_EQ(complete(again(earlier_count(9, 1))), Status::kTooLate);
}

TEST_F(ReadCounts, AHeadWhoseSourceHadForgottenSaysHowFarBackItCanTell) {
  adopt({2, {in_sync(1), joining(0, 2)}});
  run_for(1min);
  take_page({.horizon = kVersion + 5, .reach = 10s, .is_last = true});
  adopt({3, {in_sync(0, 2), in_sync(1)}});
  run_for(10s);
  EXPECT_EQ(complete(earlier_count(8, 1)), Status::kTooLate);
  const auto answer = begin(again(earlier_count(8, 1)));
  ASSERT_EQ(answer->status, Status::kTooOld);
  EXPECT_TRUE(wire::RecentWrites::decode(answer->version).covers(15s));
  EXPECT_FALSE(wire::RecentWrites::decode(answer->version).covers(21s));
}

TEST_F(ReadCounts, SoDoesOneWhoseLogHasTurnedOver) {
  store_as_head({.reads = 1});
  complete(earlier_count(8, 1));
  run_for(1min);
  for (int half = 0; half < 3; ++half) {
    for (uint64_t i = 0; i < memory_.geometry().log_entries / 2; ++i) {
      Context here = context();
      const Locked at = engine_.replica.lock(here, key_);
      at.shard.log().add(at.id, ++ids_, engine_.replica.next_version(at));
    }
    run_for(10s);
  }
  const auto answer = begin(again(earlier_count(8, 1)));
  ASSERT_EQ(answer->status, Status::kTooOld);
  EXPECT_TRUE(wire::RecentWrites::decode(answer->version).covers(20s));
  EXPECT_FALSE(wire::RecentWrites::decode(answer->version).covers(31s));
}

// Its reader would otherwise return the value, though others may have had all of its reads.
TEST_F(ReadCounts, AStandInThatSawAValueReplacedCanTellThoughItsChainHasStopped) {
  adopt({2, {in_sync(1), joining(0, 2)}});
  run_for(20s);
  const Version value = first_version(2) + 7;
  write({.origin = Origin::kChain, .retention = {.reads = 1}, .version = value});
  write({.origin = Origin::kChain, .version = value + 1});
  adopt({3, {in_sync(0, 2), in_sync(2, 3)}, {{in_sync(1)}}});
  const auto retry = [&](Version granted) {
    return begin({{}, key_.text, granted, 1, granted, granted, ++ids_})->status;
  };
  EXPECT_EQ(retry(value), Status::kTooLate);
  EXPECT_EQ(retry(kVersion), Status::kUnknown);  // Until the layer has said if it consumed that.
}

TEST_F(ReadCounts, AReplacedValueGivesTheReadsThatItHadLeftAndNoMore) {
  store_as_head({.reads = 2});
  read(lease(), Claim::kNone);
  const wire::Count first = count_of(lease());
  const lease::Token token = lease();
  const wire::Count second = count_of(token);
  overwrite();
  EXPECT_EQ(complete(first), Status::kOk);
  EXPECT_EQ(complete(second), Status::kTooLate);
  EXPECT_TRUE(is_freed(token));
  EXPECT_EQ(complete(again(first)), Status::kOk);
  EXPECT_EQ(tally(), Tally{});
}

TEST_F(ReadCounts, AValueThatIsReplacedWhileItsCountWaitsStillGivesItsRead) {
  store_as_head({.reads = 1});
  const lease::Token token = lease();
  write({.id = 2});
  const auto answer = begin(count_of(token));
  next_copy_answers(Status::kOk);
  EXPECT_EQ(answer->status, Status::kOk);
  EXPECT_TRUE(is_freed(token));
}

TEST_F(ReadCounts, AReplacedValueGivesNoReadIfAnotherNodeHasBeenTheHead) {
  store_as_head({.reads = 1});
  const wire::Count count = count_of(lease());
  adopt({3, {in_sync(1), in_sync(0)}});
  take_over();
  overwrite();
  EXPECT_EQ(complete(count), Status::kTooLate);
}

TEST_F(ReadCounts, ACountCanLeaveItsLeaseInForceAndIsStillAddedOnce) {
  store_as_head({.reads = 2});
  const lease::Token token = claim(lease());
  wire::Count count = count_of(token);
  count.keeps_lease = true;
  count.claim = Claim::kOpen;
  for (const wire::Count& attempt : {count, again(count)})
    EXPECT_EQ(complete(attempt), Status::kOk);
  EXPECT_TRUE(renew(token));
  run_for(1min);
  EXPECT_EQ(tally(), (Tally{1, 1, 1}));
}

TEST_F(ReadCounts, ACountThatIsRepeatedOrComesAfterItsLeaseIsAddedOnce) {
  store_as_head({.reads = 9});
  const wire::Count prompt = count_of(lease());
  const wire::Count late = count_of(lease());
  complete(prompt);
  run_for(1min);
  for (const wire::Count& count : {prompt, late, late}) EXPECT_EQ(complete(count), Status::kOk);
  EXPECT_EQ(tally(), (Tally{2, 2, 2}));
}

TEST_F(ReadCounts, ASuccessorAddsOnlyTheCountsThatItsTallyLacks) {
  store_as_last_copy({.reads = 3});
  hear_count(8, {1, 1, 1, 0, 1, 0, {{8, kVersion + 1}}});
  take_over();
  for (const uint64_t id : {8, 9, 9}) EXPECT_EQ(complete(earlier_count(id, 3)), Status::kOk);
  EXPECT_EQ(tally(), (Tally{2, 2, 2}));
}

// One count is added and its answer is lost. Another is lost itself. A third comes again, late.
TEST_F(ReadCounts, ReadsCountOnceEachHoweverManyOthersComeBeforeTheyAreSentAgain) {
  constexpr uint32_t kAdded = Tally::kMostListed + 10;
  store_as_head({.reads = 9000});
  complete(earlier_count(1, 9000));
  for (uint64_t id = 2; id <= kAdded; ++id) {
    ASSERT_EQ(deliver(earlier_count(id, 9000)), Status::kOk);
    ASSERT_EQ(say_heard(id), Status::kOk);
  }
  EXPECT_EQ(deliver(earlier_count(1, 9000)), Status::kOk);
  EXPECT_EQ(complete(earlier_count(2, 9000)), Status::kStale);
  EXPECT_EQ(tally(), (Tally{kAdded, kAdded, kAdded}));
  for (int i = 0; i < 2; ++i) EXPECT_EQ(deliver(earlier_count(kAdded + 1, 9000)), Status::kOk);
  EXPECT_EQ(tally().verified, kAdded + 1);
}

TEST_F(ReadCounts, AReadWaitsWhileNoListedReaderHasHeard) {
  constexpr uint32_t kAdded = Tally::kMostListed;
  store_as_head({.reads = 9000});
  lease();
  EXPECT_TRUE(grant_.wants_heard);
  for (uint64_t id = 1; id <= kAdded; ++id) complete(earlier_count(id, 9000));
  EXPECT_EQ(deliver(earlier_count(kAdded + 1, 9000)), Status::kBusy);
  say_heard(77);
  for (const uint64_t id : {kAdded + 1, 1U, 78U})
    EXPECT_EQ(deliver(earlier_count(id, 9000)), Status::kOk);
  EXPECT_EQ(tally().verified, kAdded + 1);
}

TEST_F(ReadCounts, AReadThatHasWaitedTakesThePlaceOfSilentReadersWhoAreNotAddedAgain) {
  constexpr uint32_t kAdded = Tally::kMostListed;
  store_as_head({.reads = 9000});
  for (uint64_t id = 1; id <= kAdded; ++id) complete(earlier_count(id, 9000));
  ids_ = kAdded;
  for (int i = 0; i < 10; ++i) {
    wire::Count count = count_of(lease());
    count.reads_left = 9000;
    count.has_waited = i == 0;
    EXPECT_EQ(complete(count), Status::kOk);
  }
  for (const uint64_t id : {1U, 77U, kAdded}) {
    const std::optional<Status> status = deliver(again(earlier_count(id, 9000)));
    EXPECT_EQ(status, id == 1 ? Status::kTooOld : id == 77 ? Status::kOk : Status::kTooOld);
  }
  EXPECT_EQ(tally().verified, kAdded + 10);
}

TEST_F(ReadCounts, AnObjectNeedsNoMoreOfTheTableToListAllItsReads) {
  store_as_head({.reads = Tally::kMostListed});
  const uint64_t size = entry().record_size();
  for (uint64_t id = 2; id <= Tally::kMostListed; ++id)
    complete(earlier_count(id, Tally::kMostListed));
  EXPECT_EQ(entry().record_size(), size);
  EXPECT_EQ(complete(earlier_count(1, Tally::kMostListed)), Status::kOk);
  EXPECT_FALSE(entry());
}

TEST_F(ReadCounts, AnEarlierReleasesObjectCountsEachReadOnceInAFullTable) {
  store_as_head({.reads = 1});
  entry().change_terms([](store::Terms& terms) { terms.reads = 3; });
  for (uint32_t number = 0; const size_t size : {1000, 100, 8}) {
    for (bool fits = true; fits;) {
      Context here = context();
      std::optional<store::Room> room = engine_.replica.store().reserve(0, here.evictor);
      const std::string text = fmt::format("{:0{}}", ++number, size);
      const Locked at = engine_.replica.lock(here, key_);
      fits = bool(at.shard.stage({text, key_.hash}, {.key = text}, room.value(), 0, true));
    }
  }
  for (const uint64_t id : {1, 2, 1, 2}) EXPECT_EQ(deliver(earlier_count(id, 3)), Status::kOk);
  ASSERT_TRUE(entry());
  EXPECT_FALSE(entry().has_ledger());
  EXPECT_EQ(deliver(earlier_count(3, 3)), Status::kOk);
  EXPECT_FALSE(entry());
}

// All were granted at once. Each head has only what the one before sent it, and no answer arrives.
// The version changes so that nothing which this one node remembers can help it.
TEST_F(ReadCounts, OverlappingReadsCountOnceEachThoughTheObjectMovesAfterEveryOne) {
  for (const uint32_t reads : {2, 9, 40, 300}) {
    Tally passed_on;
    for (uint32_t id = 1; id <= reads; ++id) {
      adopt({term_ + 1, {in_sync(1), in_sync(2)}});
      ASSERT_FALSE(entry());
      const Term since = term_ + 1;
      adopt({since, {in_sync(1), joining(0, since)}});
      write({.origin = Origin::kFill,
             .retention = {.reads = reads},
             .version = kVersion + id,
             .tally = passed_on});
      adopt({term_ + 1, {in_sync(0, since), in_sync(1)}});
      for (const uint32_t sent : {std::max(id / 2, 1U), std::max(id - 1, 1U), id}) {
        wire::Count count = earlier_count(sent, reads);
        count.version += id;
        ASSERT_EQ(complete(count), Status::kOk);
      }
      passed_on = sent_.tally;
      ASSERT_EQ(static_cast<bool>(entry()), id < reads) << id << " of " << reads;
    }
  }
}

TEST_F(ReadCounts, SpentLeasesOfAGranterThatHasDiedCountOnceEach) {
  store_as_head({.reads = 3});
  for (const uint64_t id : {7, 8, 7, 8, 9}) {
    wire::Count count = earlier_count(id, 3);
    count.verified = false;
    count.claim = Claim::kOpen;
    complete(count);
    EXPECT_EQ(tally().ended, id == 9 ? 3U : 0U);
  }
}

TEST_F(ReadCounts, ALongRunOfOverlappingReadsIsCountedExactly) {
  store_as_head({.reads = 1000});
  wire::Count earlier = count_of(lease());
  for (uint32_t reads = 1; reads < 1000; ++reads) {
    const wire::Count count = std::exchange(earlier, count_of(lease()));
    complete(count);
    complete(count);
    ASSERT_EQ(tally(), (Tally{reads, reads, reads}));
  }
  complete(earlier);
  EXPECT_FALSE(entry());
}

TEST_F(ReadCounts, ARefusedCountUsesNoRead) {
  store_as_last_copy({.reads = 1});
  EXPECT_EQ(begin(earlier_count(8, 1))->status, Status::kWrongNode);
  take_over();
  run_for(1min);
  EXPECT_EQ(tally(), Tally{});
}

TEST_F(ReadCounts, ALeaseThatIsGivenBackAfterItsCountWasRefusedCountsNothing) {
  store_as_head({.reads = 1});
  const lease::Token token = claim(lease());
  wire::Count count = count_of(token);
  count.claim = Claim::kOpen;
  engine_.serve_until(clock_.now());
  EXPECT_EQ(complete(count), Status::kBusy);
  release(token);
  run_for(2min);
  EXPECT_EQ(tally(), Tally{});
}

TEST_F(ReadCounts, ARefusedCountsReaderHasATtlToSendItAgainOnceTheOutageHasEnded) {
  store_as_head({.reads = 1});
  wire::Count count = count_of(claim(lease()));
  count.claim = Claim::kOpen;
  adopt(with_old_copy(3, {in_sync(0)}), 1);
  ASSERT_EQ(complete(count), Status::kBusy);
  run_for(1min);
  take_over();
  run_for(29s);
  EXPECT_FALSE(evictable());
  run_for(3s);
  EXPECT_TRUE(evictable());
}

TEST_F(ReadCounts, SoHasOneThatSendsItsCountElsewhereAsItsLeaseEnds) {
  store_as_head({.reads = 1});
  const lease::Token token = claim(lease());
  run_for(29s);
  claim(token, Claim::kSpent);
  run_for(29s);
  EXPECT_FALSE(evictable());
  run_for(3s);
  EXPECT_TRUE(evictable());
}

TEST_F(ReadCounts, ARefusedCountThatIsSentAgainCountsOnce) {
  store_as_last_copy({.reads = 2});
  begin(earlier_count(8, 2));
  take_over();
  complete(earlier_count(8, 2));
  run_for(200ms);
  EXPECT_EQ(tally(), (Tally{1, 1, 1}));
}

TEST_F(ReadCounts, ALastReadFreesThatVersionAndNoOther) {
  store_as_head({.reads = 1});
  const wire::Count count = count_of(lease());
  write({.id = 2, .retention = {.reads = 1}});
  next_copy_answers(Status::kOk);
  EXPECT_EQ(complete(count), Status::kOk);
  EXPECT_EQ(look_up(), Status::kOk);
}

TEST_F(ReadCounts, AStandInThatLacksTheValueAddsItsReadsToAFillThatTheyPassed) {
  note_a_read();
  write({.origin = Origin::kFill, .retention = {.reads = 3}, .version = kVersion});
  EXPECT_EQ(tally(), (Tally{1, 1, 1}));
}

TEST_F(ReadCounts, SoDoesOneThatHeadsTheMergeOfAnOldCopy) {
  note_a_read();
  adopt(merging(3, {in_sync(0, 2), in_sync(3, 3)}));
  write({.origin = Origin::kRestore, .retention = {.reads = 3}, .version = kVersion});
  EXPECT_EQ(numbers_of(sent_.tally), (Tally{1, 1, 1}));
}

TEST_F(ReadCounts, AStandInAsksForTheValueOfATallyThatNotesCannotStandFor) {
  adopt(with_old_copy(2, {in_sync(2), joining(0, 2)}), 1);
  EXPECT_EQ(hear_count(8, {.ended = 1, .spent = 1}), Status::kNoCopy);
}

TEST_F(ReadCounts, ARepeatCostsAWriteOnlyIfTheCountWasNeverAcknowledged) {
  store_as_head({.reads = 9});
  const wire::Count count = count_of(lease());
  begin(count);
  next_copy_answers(Status::kFull);
  const auto repeat = begin(again(count));
  EXPECT_EQ(repeat->status, std::nullopt);
  next_copy_answers(Status::kOk);
  const wire::Count next = count_of(lease());
  EXPECT_EQ(complete(next), Status::kOk);
  EXPECT_EQ(begin(again(next))->status, Status::kOk);
  EXPECT_EQ(tally(), (Tally{2, 2, 2}));
}

TEST_F(ReadCounts, ACountIsNotAcknowledgedUntilTheStandInHasTheValue) {
  store_as_head({.reads = 2});
  adopt(with_old_copy(3, {in_sync(0), joining(2, 3)}), 1);
  next_copy_answers(Status::kFull);  // To the fill.
  const wire::Count count = count_of(lease());
  for (const Status status : {Status::kFull, Status::kOk}) {
    const auto answer = begin(count);
    next_copy_answers(Status::kNoCopy);
    EXPECT_EQ(sent_.kind, Kind::kPut);
    EXPECT_EQ(numbers_of(sent_.tally), (Tally{1, 1, 1}));
    next_copy_answers(status);
    EXPECT_EQ(answer->status, status == Status::kOk ? status : Status::kUnsure);
  }
}

TEST_F(ReadCounts, ACountWaitsForTheMergeThatBringsItsValueAndItsTally) {
  store_as_head({.reads = 3});
  adopt(merging(3, {in_sync(0), in_sync(1)}));
  EXPECT_EQ(complete(earlier_count(8, 3)), Status::kUnknown);
  write({.origin = Origin::kRestore,
         .retention = {.reads = 3},
         .version = kVersion,
         .tally = {2, 2, 2}});
  EXPECT_EQ(tally(), (Tally{2, 2, 2}));
  EXPECT_EQ(sent_.tally, tally());
}

// The head takes a last read that reaches no other copy, and then heads a merge.
class RivalReads : public ReadCounts {
 protected:
  static constexpr Version kLater = first_version(3) + 1;
  static constexpr uint64_t kUnheard = AddedCount::kUnheard;

  void consume_alone(uint32_t reads) {
    store_as_head({.reads = reads});
    for (uint64_t id = 1; id < reads; ++id) ASSERT_TRUE(has_counted(earlier_count(id, reads)));
    begin(earlier_count(reads, reads));
    adopt(merging(4, {in_sync(0)}));
  }
  std::optional<Status> layer_says(const wire::Consumption& consumption) {
    return take_page({.origin = Origin::kRestore, .each = {consumption}})->status;
  }
  void end_merge() { adopt({5, {in_sync(0), in_sync(2, 5)}}); }
  bool wins(uint64_t id) { return has_counted(again(earlier_count(id, 1))); }
};

TEST_F(RivalReads, TheReaderOfTheLaterChainHasTheValue) {
  consume_alone(1);
  EXPECT_EQ(layer_says({kLater, {consumption_of(kVersion), 9}}), Status::kOk);
  end_merge();
  EXPECT_EQ(complete(again(earlier_count(1, 1))), Status::kTooLate);
  EXPECT_TRUE(wins(9));
}

TEST_F(RivalReads, AReaderThatBothChainsCountedKeepsItsRead) {
  consume_alone(2);
  layer_says({kLater, {consumption_of(kVersion), 1, 9}});
  end_merge();
  EXPECT_TRUE(wins(1));
  EXPECT_FALSE(wins(2));
}

TEST_F(RivalReads, AnotherValuesConsumptionOverrulesNothing) {
  consume_alone(1);
  layer_says({kLater, {consumption_of(kVersion + 1), 9}});
  end_merge();
  EXPECT_TRUE(wins(1));
}

TEST_F(RivalReads, ThoseWhoWaitedShareWhatALaterTallyLeaves) {
  consume_alone(4);
  write({.origin = Origin::kRestore,
         .retention = {.reads = 4},
         .version = kVersion,
         .tally = {.verified = 3,
                   .known = 3,
                   .latest = {{1 | kUnheard, kVersion + 1},
                              {2 | kUnheard, kVersion + 2},
                              {9 | kUnheard, kLater}}}});
  end_merge();
  EXPECT_TRUE(wins(1) && wins(2) && wins(9));
  EXPECT_NE(wins(3), wins(4));
}

TEST_F(RivalReads, AnEarlierLayersConsumptionYieldsToTheHeadsLaterTally) {
  store_as_head({.reads = 3});
  for (const uint64_t id : {1, 9}) ASSERT_TRUE(has_counted(earlier_count(id, 3)));
  adopt(merging(4, {in_sync(0)}));
  layer_says({kVersion + 3, {consumption_of(kVersion), 1, 2, 3}});
  write({.kind = Kind::kRemove, .origin = Origin::kRestore, .id = 77, .version = kVersion + 3});
  end_merge();
  EXPECT_TRUE(wins(1) && wins(9));
  EXPECT_NE(wins(2), wins(3));
}

TEST_F(RivalReads, ALayerSendsItsConsumptionsBeforeAnyKey) {
  store_as_head({.reads = 1});
  ASSERT_TRUE(has_counted(earlier_count(1, 1)));
  put_another_key({.keep = true});
  answers_pages_ = false;
  sent_header_ = {};
  adopt({.term = 4, .chain = {in_sync(2)}, .dormant = {{in_sync(0)}}, .fallback = {.merging = 4}});
  run_for(500ms);
  ASSERT_EQ(pages_.size(), 1U);
  EXPECT_EQ(sent_header_.id, 0U);
  answers_pages_ = true;
  run_for(1s);
  EXPECT_EQ(sent_header_.type, wire::Type::kCopyValue);
}

TEST_F(ReadCounts, ACopyDropsWhatItsHeadHasLost) {
  store_as_last_copy({.reads = 1});
  EXPECT_EQ(look_up({.gone_up_to = kVersion - 1}), Status::kAskHead);
  EXPECT_EQ(look_up({.gone_up_to = kVersion}), Status::kAbsent);
}

TEST_F(ReadCounts, AClaimedLeaseCountsThoughItsHeadHasMovedUnderIt) {
  store_as_head({.reads = 1});
  claim(lease());
  adopt({3, {in_sync(1), in_sync(0)}});
  run_for(31s);
  ASSERT_EQ(noticed_, What::kLeasesEnded);
  take_over();
  hear(What::kLeasesEnded, kVersion, term_, notice_number_);
  EXPECT_TRUE(evictable());
}

TEST_F(ReadCounts, ReadsThatAnEarlierReleaseLeftOnOneCopyAreToldAndAreNotAddedAgain) {
  store_as_last_copy({.reads = 3});
  hear_count(8, {0, 0, 2});
  hear_count(9, {1, 1, 1});
  EXPECT_EQ(tally(), (Tally{1, 1, 2}));
  run_for(200ms);
  EXPECT_EQ(noticed_, What::kReadsLeft);
  EXPECT_EQ(notice_number_, 1U);
}

// Its reader sends it again, and must not find that it has lost to itself.
TEST_F(ReadCounts, AReadThatOneCopyAloneHasListedIsDropped) {
  store_as_last_copy({.reads = 2});
  hear_count(8, {1, 1, 1, 0, 1, 0, {{8, kVersion + 1}}});
  hear_count(9, {});
  run_for(200ms);
  EXPECT_EQ(tally(), Tally{});
  EXPECT_EQ(noticed_, std::nullopt);
}

TEST_F(ReadCounts, TheNotesOfAStandInOfAnEarlierReleaseAreToldToTheHead) {
  const leasehold::Partition partition = with_old_copy(2, {in_sync(2), joining(0, 2)});
  adopt(partition, 1);
  for (const uint32_t lease : {5, 6}) {
    std::string note(kNoteTag);
    wire::Encoder{note}(key_.hash, kVersion, lease, uint32_t{3}, true, key_.text,
                        std::string_view());
    Context here = context();
    engine_.replica.lock(here, key_).shard.remove(Key(note), 1, 0);
  }
  Engine next(*store_, clock_, {});
  next.adopt(map_with(partition, 1));
  next.serve_until(kNever);
  clock_.advance(200ms);
  Context here = context();
  next.tick(here);
  EXPECT_EQ(noticed_, What::kReadsLeft);
  EXPECT_EQ(notice_number_, 1U);
}

}  // namespace
}  // namespace leasehold::cluster
