#include "queue/backlog.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

namespace leasehold::queue {
namespace {

using wire::Return;

std::vector<wire::Passed> without_runs(std::vector<wire::Passed> passed) {
  std::erase_if(passed, [](const wire::Passed& each) { return each.from != 0; });
  return passed;
}

void catch_up(Backlog& backlog) {
  size_t budget = SIZE_MAX;
  backlog.catch_up(budget);
}

std::vector<wire::Passed> resign(Backlog& backlog, PartitionId partition, Time now) {
  backlog.resign(partition, now, 0, {.node = 1});
  catch_up(backlog);
  std::vector<wire::Passed> passed;
  for (const auto& [heir, legacy] : backlog.take_legacies()) passed.push_back(legacy);
  return passed;
}

class OneItem : public testing::Test {
 protected:
  static constexpr ItemId kId{3, 1};

  OneItem() { backlog_.add(kId, {.custody = Custody::kOpen, .confirmed = true}); }

  // Gives the count of deliveries, or 0 if the item is not to be had.
  uint16_t take(uint64_t claim, Time now, uint16_t max_deliveries = 10) {
    catch_up(backlog_);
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

  const std::vector<wire::Passed> passed = without_runs(resign(backlog, kPartition, 2s));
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
  const std::vector<wire::Passed> passed = resign(head, 3, 1s);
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
  resign(backlog_, kId.partition, 1s);
  backlog_.lead(kId.partition);
  renew(7, 1, 2s);
  backlog_.open(kId.partition);
  EXPECT_EQ(take(8, 4s), 0);
}

TEST_F(OneItem, ACopyIgnoresATakersRenewal) {
  resign(backlog_, kId.partition, 1s);
  renew(7, 1, 2s);
  EXPECT_EQ(backlog_.stats(2s).taken, 0U);
  lead_again();
  EXPECT_NE(take(8, 3s), 0);
}

TEST_F(OneItem, ALeaseThatIsPassedOnAfterItsHandBackDoesNothing) {
  resign(backlog_, kId.partition, 1s);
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
  catch_up(backlog_);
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
  next.inherit(resign(backlog_, kId.partition, 3s).at(0), 3s);
  next.lead(kId.partition);
  next.open(kId.partition);
  catch_up(next);
  EXPECT_EQ(next.stats(4s).set_aside, 1U);
}

// Each is given the same steps and calls. One catches up after each step, and one hardly ever.
TEST(Backlog, ItemsThatTakeTheirStepsLateEndUpAsIfTheyHadTakenThemAtOnce) {
  constexpr Version kItems = 30;
  for (uint64_t seed = 0; seed < 300; ++seed) {
    std::array<Backlog, 2> both;
    std::array<std::multiset<std::tuple<ItemId, uint64_t, uint16_t>>, 2> passed;
    for (size_t which = 0; which < 2; ++which) {
      std::mt19937_64 random(seed);
      Backlog& backlog = both[which];
      std::array<bool, 2> led{};
      for (Time now = 1s; now < 100s; now += 1s) {
        const ItemId id{static_cast<PartitionId>(random() % 2), 1 + random() % kItems};
        const uint64_t claim = 1 + random() % 3;
        switch (random() % 8) {
          case 0:
            std::exchange(led[id.partition], !led[id.partition])
                ? backlog.resign(id.partition, now, 0, {.node = 1})
                : backlog.lead(id.partition, now, claim == 1);
            break;
          case 1:
            backlog.open(id.partition, id.version);
            break;
          case 2:
            backlog.set_stalled(id.partition, id.version);
            break;
          case 3:
            backlog.hold({id, claim, claim == 1 ? 0s : 1h, 1}, now);
            break;
          case 4:
            claim == 1 ? backlog.remove(id) : void(backlog.abandon(claim));
            break;
          default:
            backlog.add(id, {.size = 1,
                             .custody = led[id.partition] ? Custody::kOpen : Custody::kCopy,
                             .confirmed = true});
        }
        size_t budget = which == 0 ? SIZE_MAX : claim - 1;
        backlog.catch_up(budget);
      }
      catch_up(backlog);
      for (const auto& [heir, each] : backlog.take_legacies()) {
        if (each.from == 0)
          passed[which].emplace(each.lease.item, each.lease.claim, each.lease.deliveries);
      }
    }
    const auto state = [](const Item& item) {
      return std::tuple(item.custody, item.state, item.seen, item.deliveries, item.claim.id,
                        item.claim.lease, item.stalled, item.held_until);
    };
    for (Version number = 0; number < 2 * kItems; ++number) {
      const ItemId id{static_cast<PartitionId>(number % 2), 1 + number / 2};
      ASSERT_EQ(both[0].find(id) == nullptr, both[1].find(id) == nullptr) << seed;
      if (const Item* item = both[0].find(id))
        ASSERT_EQ(state(*item), state(*both[1].find(id))) << seed;
    }
    ASSERT_EQ(both[0].bytes(), both[1].bytes()) << seed;
    ASSERT_EQ(passed[0], passed[1]) << seed;
  }
}

}  // namespace
}  // namespace leasehold::queue
