// What repair does to the order of eviction and to the object table, on one scripted node.
#include <set>

#include "cluster/test_node.h"
#include "replication/comparisons.h"
#include "wire/item_key.h"

namespace leasehold::cluster {
namespace {

class Repairs : public OneNode {
 protected:
  std::optional<Status> fill(Duration idle, Retention retention = {}) {
    key_ = Key(keys_in_order_.emplace_back(next_key()));
    return write({.origin = Origin::kFill,
                  .retention = retention,
                  .version = first_version(1) + keys_,
                  .idle = idle})
        ->status;
  }

  void expect_evictions(const std::vector<size_t>& order) {
    for (const size_t i : order) {
      key_ = Key(keys_in_order_[i]);
      ASSERT_EQ(entry().state(), store::State::kLive);
      store::Guard(*store_).lock(store::shard_of(key_.partition())).evict(store::Place::kUnread);
      ASSERT_TRUE(!entry() || entry().state() != store::State::kLive) << i;
    }
  }

  std::deque<std::string> keys_in_order_;
};

TEST_F(Repairs, AJoinerEvictsWhatItWasFilledWithInTheOrderOfLastUse) {
  adopt({2, {in_sync(1), joining(0, 2)}});
  for (const Duration idle : {2s, 0s, 5s, 1s, 3s}) ASSERT_EQ(fill(idle), Status::kOk);
  expect_evictions({2, 4, 0, 3, 1});
}

TEST_F(Repairs, ASenderKeepsItsOrderAndTellsEachValuesAge) {
  adopt({1, {in_sync(0), in_sync(1)}});
  for (uint64_t id = 1; id <= 8; ++id, pass(1s)) {
    key_ = Key(keys_in_order_.emplace_back(next_key()));
    write({.id = id});
    next_copy_answers(Status::kOk);
  }
  adopt(with_old_copy(2, {in_sync(0), joining(2, 2)}));
  EXPECT_GE(sent_.idle, 1s);
  for (int i = 0; i < 8; ++i, sent_header_.id -= kAllPartitions) next_copy_answers(Status::kOk);
  expect_evictions({0, 1, 2, 3, 4, 5, 6, 7});
}

TEST_F(Repairs, AFullJoinerIsSentOneValueAtATimeUntilItTakesOne) {
  adopt({1, {in_sync(0), in_sync(1)}});
  for (uint64_t id = 1; id <= 8; ++id) {
    key_ = Key(keys_in_order_.emplace_back(next_key()));
    write({.id = id});
    next_copy_answers(Status::kOk);
  }
  const auto in_flight = [&] {
    Context here = context();
    return engine_.replica.lock(here, key_).partition.repair.outstanding;
  };
  adopt(with_old_copy(2, {in_sync(0), joining(2, 2)}));
  ASSERT_EQ(in_flight(), 8);
  for (int i = 0; i < 8; ++i, sent_header_.id -= kAllPartitions) next_copy_answers(Status::kFull);
  for (const Status answer : {Status::kFull, Status::kOk}) {
    pass(1100ms);
    ASSERT_EQ(in_flight(), 1);
    next_copy_answers(answer);
  }
  pass(20ms);
  EXPECT_EQ(in_flight(), 7);
}

TEST_F(Repairs, PagesOfAComparisonHaveEachValueOnceAndMatchOnlyWhatIsHeld) {
  constexpr size_t kValues = 5000;
  adopt({1, {in_sync(0), in_sync(1)}});
  for (uint64_t id = 1; id <= kValues; ++id) {
    key_ = Key(keys_in_order_.emplace_back("{key}" + std::to_string(id)));
    write({.id = id});
    next_copy_answers(Status::kOk);
  }
  Context here = context();
  const Locked at = engine_.replica.lock(here, key_);
  std::vector<uint64_t> listed;
  for (replication::RepairJob& job = at.partition.repair; job.cursor < kEndPosition;) {
    replication::compare_page(at, at.role().next);
    wire::Compare page = std::exchange(job.comparison, std::nullopt).value().request;
    ASSERT_LT(page.fingerprints.size(), kValues);
    std::ranges::copy(page.fingerprints, std::back_inserter(listed));
    page.fingerprints.push_back(first_version(2));
    const wire::Matches matches = replication::answer_comparison(at, page).value();
    EXPECT_EQ(std::ranges::count(matches.held, 0), 1);
    EXPECT_EQ(matches.held.back(), 0);
  }
  EXPECT_EQ(listed.size(), kValues);
  EXPECT_EQ(std::set(listed.begin(), listed.end()).size(), kValues);
}

TEST_F(Repairs, ARecordBeyondMendingEndsTheNodeBeforeTheFill) {
  adopt({1, {in_sync(1), in_sync(0)}});
  ASSERT_EQ(write({.origin = Origin::kChain, .version = first_version(1) + 1})->status,
            Status::kOk);
  entry().record()[1] ^= std::byte{0xff};
  const leasehold::Partition moving{2, {in_sync(1), in_sync(0), joining(2, 2)}};
  EXPECT_EXIT(adopt(moving), testing::ExitedWithCode(store::kDamageExitCode), "MEMORY DAMAGED");
}

TEST_F(Repairs, AFillLeavesSlotsForNewKeys) {
  adopt({1, {in_sync(1), in_sync(0)}});
  adopt({2, {in_sync(1), joining(0, 2)}});
  while (fill(0s, {.keep = true}) == Status::kOk) {
  }
  const uint64_t slots = memory_.geometry().slots;
  EXPECT_GT(keys_in_order_.size(), slots * 85 / 100);
  for (uint64_t i = 0; i < slots / 20; ++i) ASSERT_EQ(put_another_key({.keep = true}), Status::kOk);
}

TEST_F(Repairs, AFillOfAFullTableWaitsForACheckpointAndEvictsLittle) {
  adopt({1, {in_sync(1), in_sync(0)}});
  const uint64_t slots = memory_.geometry().slots;
  for (uint64_t i = 0; i < slots; ++i) ASSERT_EQ(put_another_key(), Status::kOk);
  adopt({.term = 3,
         .chain = {in_sync(1), joining(0, 3)},
         .fallback = {.margin = 1, .old_copies = {{0, 1}, {2, 2}}}});
  for (int i = 0; i < 100; ++i) ASSERT_EQ(fill(0s, {.keep = i % 2 == 0}), Status::kBusy);
  EXPECT_LT(store::Guard(*store_).lock(store::shard_of(key_.partition())).tombstones(), slots / 64);
  pass(20ms);
  EXPECT_EQ(noticed_, What::kCrowded);
}

using QueueItems = OneNode;

TEST_F(QueueItems, AreCopiedWithTheirDeliveries) {
  const std::string text = wire::ItemKey{.queue = "q"}.in(key_.partition(), Hashing::kByGroup);
  key_ = Key(text);
  adopt({1, {in_sync(1), in_sync(0), in_sync(2)}});
  write({.origin = Origin::kChain,
         .retention = {.keep = true},
         .version = first_version(1) + 10,
         .deliveries = {3, 4}});
  next_copy_answers(Status::kOk);
  EXPECT_EQ(terms().verified & UINT16_MAX, 3);
  EXPECT_EQ(sent_.deliveries.count, 3);
  EXPECT_EQ(sent_.deliveries.limit, 4);
}

TEST_F(OneNode, AFullNodeEvictsForItsCopiesUntilClientsHavePutAsMuch) {
  adopt({2, {in_sync(1), in_sync(2), joining(0, 2)}});
  Version version = first_version(2);
  const auto evicts_after = [&](Origin origin) {
    EXPECT_EQ(write({.origin = origin, .version = ++version})->status, Status::kOk);
    pass(20ms);
    return engine_.report().evicts_for_copies;
  };
  EXPECT_FALSE(evicts_after(Origin::kFill));
  const std::optional<store::Room> most = store_->reserve(1000 * kKiB, evictor_);
  ASSERT_TRUE(most);
  EXPECT_TRUE(evicts_after(Origin::kFill));
  EXPECT_FALSE(evicts_after(Origin::kChain));
}

TEST_F(OneNode, AnObjectWithReadsCountsAsKeptWhileRepairSendsIt) {
  adopt({1, {in_sync(1), in_sync(0)}});
  {
    Upload put{.op = {.origin = Origin::kChain,
                      .term = 1,
                      .key = key_.text,
                      .size = kKiB,
                      .retention = {.reads = 1},
                      .version = first_version(1) + 1},
               .hash = key_.hash,
               .room = store_->reserve(kKiB, evictor_)};
    put.chunker.add(as_bytes(std::string(kKiB, '\0')));
    Context here = context();
    submit(engine_.replica.lock(here, key_), std::move(put));
  }
  adopt({2, {in_sync(0), joining(2, 2)}});
  ASSERT_EQ(sent_.origin, Origin::kFill);
  EXPECT_EQ(engine_.replica.kept_bytes(), kKiB);
}

}  // namespace
}  // namespace leasehold::cluster
