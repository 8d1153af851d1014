#include "queue/backlog.h"

#include <gtest/gtest.h>

namespace leasehold::queue {
namespace {

using wire::Return;

std::vector<wire::Passed> without_runs(std::vector<wire::Passed> passed) {
  std::erase_if(passed, [](const wire::Passed& each) { return each.from != 0; });
  return passed;
}

class OneItem : public testing::Test {
 protected:
  static constexpr ItemId kId{3, 1};

  OneItem() { backlog_.add(kId, {.custody = Custody::kOpen, .confirmed = true}); }

  // Gives the count of deliveries, or 0 if the item is not to be had.
  uint16_t take(uint64_t claim, Time now, uint16_t max_deliveries = 10) {
    backlog_.expire(now);
    const Backlog::Picks picks =
        backlog_.pick({.claim = claim, .max_deliveries = max_deliveries}, 1, now, 30s);
    if (picks.taken.empty()) return 0;
    EXPECT_TRUE(backlog_.commit(kId, claim, false));
    return picks.taken[0].item.deliveries;
  }
  void renew(uint64_t claim, uint16_t deliveries, Time now) {
    backlog_.hold({kId, claim, 30s, deliveries}, now);
  }
  void hand_back(uint64_t claim, uint16_t deliveries, Time now, Return why = Return::kFailed) {
    backlog_.hold({kId, claim, 0s, deliveries, why}, now);
  }
  void lead_again() {
    backlog_.lead(kId.partition);
    backlog_.open(kId.partition);
  }

  Backlog backlog_;
};

// Another thread may adopt a map while a take is between picking its items and sending them.
TEST(Backlog, PassesOnOnlyTheLeasesThatATakerIsToldOf) {
  constexpr PartitionId kPartition = 3;
  constexpr uint64_t kClaim = 7;
  const ItemId sent{kPartition, 1};
  const ItemId unsent{kPartition, 2};
  Backlog backlog;
  for (const ItemId id : {sent, unsent})
    backlog.add(id, {.custody = Custody::kOpen, .confirmed = true});
  ASSERT_EQ(backlog.pick({.claim = kClaim, .max_deliveries = 10}, 2, 1s, 30s).taken.size(), 2U);
  EXPECT_TRUE(backlog.commit(sent, kClaim, false));

  const std::vector<wire::Passed> passed = without_runs(backlog.resign(kPartition, 2s));
  ASSERT_EQ(passed.size(), 1U);
  EXPECT_EQ(passed[0].lease.item, sent);
  EXPECT_FALSE(backlog.commit(unsent, kClaim, false));
}

TEST(Backlog, TellsOfAWholeBacklogsConfirmationsInFewEntries) {
  constexpr Version kUnconfirmed = 500;
  Backlog head;
  Backlog next;
  for (Version version = 1; version < 1000; ++version) {
    head.add({3, version}, {.custody = Custody::kOpen, .confirmed = version != kUnconfirmed});
    next.add({3, version}, {});
  }
  const std::vector<wire::Passed> passed = head.resign(3, 1s);
  EXPECT_EQ(passed.size(), 2U);
  for (const wire::Passed& each : passed) next.inherit(each, 1s);
  next.lead(3);
  for (Version version = 1; version < 1000; ++version)
    ASSERT_EQ(next.find({3, version})->confirmed, version != kUnconfirmed);
}

// A walk over the held items for each claim would take minutes.
TEST(Backlog, AbandonsAClaimWithoutLookingAtOthers) {
  constexpr uint64_t kHeld = 100'000;
  Backlog backlog;
  for (uint64_t claim = 1; claim <= kHeld; ++claim) {
    backlog.add({3, claim}, {.custody = Custody::kOpen, .confirmed = true});
    backlog.pick({.claim = claim, .max_deliveries = 10}, 1, 1s, 30s);
  }
  const Time began = boot_time();
  for (uint64_t claim = kHeld; claim < 2 * kHeld; ++claim) {
    backlog.abandon(claim);
    ASSERT_LT(boot_time() - began, 20s);
  }
  EXPECT_EQ(backlog.ready(), 1U);
}

TEST_F(OneItem, ATakerThatWakesLateCannotHideAnothersDelivery) {
  take(7, 1s);
  ASSERT_EQ(take(8, 41s), 2);
  hand_back(8, 2, 42s);
  renew(7, 1, 43s);
  hand_back(7, 1, 44s, Return::kUnread);
  EXPECT_EQ(take(9, 45s), 3);
}

TEST_F(OneItem, ARenewalThatItsHandBackOvertookDoesNothing) {
  take(7, 1s);
  hand_back(7, 1, 2s, Return::kUnread);
  renew(7, 1, 3s);
  hand_back(7, 1, 3s, Return::kUnread);
  EXPECT_EQ(take(8, 4s), 1);
  EXPECT_FALSE(backlog_.find(kId)->inherited);
}

TEST_F(OneItem, AHeadThatReturnsHonoursALeaseWithFewerDeliveriesThanItRemembers) {
  backlog_.find(kId)->deliveries = 2;
  backlog_.resign(kId.partition, 1s);
  backlog_.lead(kId.partition);
  renew(7, 1, 2s);
  backlog_.open(kId.partition);
  EXPECT_EQ(take(8, 4s), 0);
}

TEST_F(OneItem, ACopyIgnoresATakersRenewal) {
  backlog_.resign(kId.partition, 1s);
  renew(7, 1, 2s);
  EXPECT_EQ(backlog_.stats(2s).taken, 0U);
  lead_again();
  EXPECT_NE(take(8, 3s), 0);
}

TEST_F(OneItem, ALeaseThatIsPassedOnAfterItsHandBackDoesNothing) {
  backlog_.resign(kId.partition, 1s);
  backlog_.lead(kId.partition);
  hand_back(7, 1, 2s);
  backlog_.inherit({{kId, 7, 30s, 1}, 10}, 3s);
  EXPECT_EQ(take(8, 3s), 0);
  backlog_.open(kId.partition);
  EXPECT_EQ(take(8, 4s), 2);
}

TEST_F(OneItem, ALeaseThatIsPassedOnIsNotShortenedByARenewal) {
  backlog_.inherit({{kId, 7, 100s, 1}, 10}, 1s);
  renew(7, 1, 2s);
  EXPECT_EQ(take(8, 100s), 0);
  EXPECT_EQ(take(8, 101s), 2);
}

TEST_F(OneItem, ADeliveryCanBeDeclinedAtAHeadThatKnowsOnlyTheCount) {
  backlog_.find(kId)->deliveries = 1;
  hand_back(7, 1, 1s, Return::kDeclined);
  EXPECT_EQ(take(8, 2s), 1);
}

TEST_F(OneItem, CountsAsDoneThoughItsLeaseEndsWhileThatIsUnderWay) {
  take(7, 1s);
  backlog_.find(kId)->fate = Item::Fate::kDone;
  backlog_.expire(40s);
  backlog_.remove(kId);
  EXPECT_EQ(backlog_.stats(40s).done, 1U);
  EXPECT_EQ(backlog_.stats(40s).expired, 0U);
}

TEST_F(OneItem, HasNotExpiredIfAnEarlierHeadsWriteRemovesIt) {
  backlog_.remove(kId);
  EXPECT_EQ(backlog_.stats(1s).expired, 0U);
}

TEST_F(OneItem, AHeadThatWithholdsItTellsItsCountOnlyToACopyThatKnowsNoBetter) {
  take(7, 1s, 1);
  backlog_.take_news(1s);
  backlog_.lead(kId.partition);
  backlog_.retell(kId.partition);
  const std::vector<wire::Passed> news = without_runs(backlog_.take_news(2s));
  ASSERT_EQ(news.size(), 1U);
  for (const bool knows_better : {false, true}) {
    Backlog copy;
    copy.add(kId, {});
    if (knows_better) copy.hold({kId, 7, 0s, 1, Return::kUnread}, 2s);
    copy.inherit(news[0], 2s);
    EXPECT_EQ(copy.find(kId)->deliveries, knows_better ? 0 : 1);
  }
}

TEST_F(OneItem, StaysAsideUnderItsNextHead) {
  take(7, 1s, 1);
  hand_back(7, 1, 2s);
  Backlog next;
  next.add(kId, {});
  next.inherit(backlog_.resign(kId.partition, 3s).at(0), 3s);
  next.lead(kId.partition);
  next.open(kId.partition);
  EXPECT_EQ(next.stats(4s).set_aside, 1U);
}

}  // namespace
}  // namespace leasehold::queue
