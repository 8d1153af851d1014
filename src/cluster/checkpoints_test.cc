// Checkpoints on one scripted node.
#include "cluster/test_node.h"
#include "replication/crowding.h"

namespace leasehold::cluster {
namespace {

using replication::CheckpointPage;

constexpr Version kOld = first_version(1) + 10;

class Checkpoints : public OneNode {
 protected:
  // Of the whole partition. It lists the key at that version, or not at all.
  std::string page(Term term, std::optional<Version> listed) const {
    CheckpointPage page{.hash = key_.hash | uint64_t{UINT32_MAX} << 32,
                        .version = first_version(term) + 1,
                        .count = listed.has_value(),
                        .exhaustive = 1};
    page.values[0] = {page.id_of(key_.text), listed.value_or(0)};
    return wire::encode(page);
  }

  std::optional<Status> bring(const std::string& page, Kind kind, Origin origin) {
    const Key usual = std::exchange(key_, Key(page));
    const auto answer = write({.kind = kind, .origin = origin, .version = first_version(2) + 2});
    key_ = usual;
    return answer->status;
  }
  void hear_page(const std::string& page) { bring(page, Kind::kRecordMiss, Origin::kChain); }
  auto restore(const std::string& page) { return bring(page, Kind::kRemove, Origin::kRestore); }

  // Whether a merge takes a value of a new key, after a page that lists it at that version.
  bool merges(std::optional<Version> listed, Version version, bool was_if_absent = false) {
    key_ = Key(text_ = next_key());
    adopt({.term = term_ + 1, .chain = {in_sync(0, term_ + 1)}});
    adopt(merging(term_ + 1, {in_sync(0, term_)}));
    restore(page(2, listed));
    write({.origin = Origin::kRestore, .was_if_absent = was_if_absent, .version = version});
    const bool taken = entry().state() == store::State::kLive;
    adopt({.term = term_ + 1, .chain = {in_sync(1)}});
    return taken;
  }

  // The node has a value from a term in which the partition was whole, and heads a repair.
  void head_a_repair() {
    adopt({1, {in_sync(0), in_sync(1)}});
    write({});
    next_copy_answers(Status::kOk);
    adopt(with_old_copy(2, {in_sync(0), joining(2, 2)}));
    next_copy_answers(Status::kOk);
  }

  void evict() {
    ASSERT_TRUE(store::Guard(*store_).lock(shard_number()).evict(store::Place::kUnread));
  }

  // As a write that has found no slot asks.
  bool expects_room() {
    Context here = context();
    return ask_for_slots(engine_.replica.lock(here, key_));
  }

  uint32_t shard_number() const { return store::shard_of(key_.partition()); }
  uint64_t tombstones() { return store::Guard(*store_).lock(shard_number()).tombstones(); }
  uint64_t pages() { return store::Guard(*store_).lock(shard_number()).pages(); }
  uint64_t limit() const { return memory_.geometry().slots / 4; }

  std::string text_;
};

TEST_F(Checkpoints, MissesTakeNoMoreRoomOnceEveryCopyHasOne) {
  head_a_repair();
  EXPECT_EQ(misses_until_refused(2 * limit()), 2 * limit() + 1);
  EXPECT_EQ(tombstones(), 0);
  EXPECT_EQ(contains(), Status::kOk);
  EXPECT_FALSE(survey().holders_outside);
}

TEST_F(Checkpoints, EachReplacesTheTombstonesMarksAndPagesBeforeIt) {
  adopt(with_old_copy(2, {in_sync(2), joining(0, 2)}));
  const PartitionId id = key_.partition();
  for (Term term = 2; term < 5; ++term) {
    adopt(with_old_copy(term + 1, {in_sync(2), joining(0, 2)}));
    bring(wire::PrefixMark::of("k", 2).keys_in({id})[id], Kind::kRemove, Origin::kChain);
    remove_other_keys(limit() / 2);
    EXPECT_EQ(std::exchange(noticed_, {}), What::kCrowded);
    hear_page(page(term_, {}));
    EXPECT_EQ(tombstones(), 0);
    EXPECT_EQ(pages(), 1);
  }
}

TEST_F(Checkpoints, PassAPositionWithMoreValuesThanAPageHolds) {
  // XXH3 multiplies the last 8 bytes by zero.
  const auto name = [](int number) {
    return "________________\xde\xd4\x6d\xe9\x83\x90\x97\xdb" + std::to_string(10000000 + number);
  };
  key_ = Key(text_ = name(0));
  ASSERT_EQ(key_.hash, hash_key(name(1)));
  adopt(with_old_copy(2, {in_sync(0), joining(2, 2)}));
  std::vector<Version> versions;
  for (int i = 0; i < 400; ++i) {
    key_ = Key(text_ = name(i));
    write({.id = ++keys_});
    next_copy_answers(Status::kOk);
    versions.push_back(entry().version());
    if (i % 2 == 0) continue;
    write({.kind = Kind::kRemove, .id = ++keys_});
    next_copy_answers(Status::kOk);
  }
  for (int round = 0; round < 2; ++round) {
    hear(What::kCrowded, 0, 0);
    next_copy_answers(Status::kOk);  // For the positions before.
    std::vector<int> voided(versions.size());
    for (int slice = 0; slice < 4; ++slice) {
      const CheckpointPage sent = CheckpointPage::in(sent_.key).value_or(CheckpointPage{});
      for (int i = 0; i < 400; ++i)
        voided[i] += sent.remove_for(name(i), versions[i], false) != 0 ? 1 : 0;
      next_copy_answers(Status::kOk);
    }
    next_copy_answers(Status::kOk);  // For those after.
    for (int i = 0; i < 400; ++i) ASSERT_EQ(voided[i], i % 2) << i;
    EXPECT_EQ(tombstones(), 0);
    EXPECT_EQ(pages(), 6);
  }
}

TEST_F(Checkpoints, NoBurstOfTombstonesRefusesAPutWhilePagesCome) {
  adopt(with_old_copy(2, {in_sync(2), joining(0, 2)}));
  remove_other_keys(2 * limit());
  ASSERT_EQ(put_another_key(), Status::kFull);
  CheckpointPage first = CheckpointPage::in(page(2, {})).value();
  first.hash &= UINT32_MAX;
  hear_page(wire::encode(first));
  pass(20ms);
  EXPECT_EQ(put_another_key(), Status::kOk);
}

// The head repeats a page that it has no room for, and that is older than the joiner's tombstones.
TEST_F(Checkpoints, AFillWaitsForNoPagesThatComeAgainAndFreeNothing) {
  adopt(with_old_copy(2, {in_sync(2), joining(0, 2)}));
  hear_page(page(2, {}));
  const auto put_of = [&](Origin origin, Kind kind) {
    key_ = Key(text_ = next_key());
    const Version version = first_version(2) + 10 + keys_;
    return write({.kind = kind, .origin = origin, .retention = {.keep = true}, .version = version})
        ->status;
  };
  for (int i = 0; i < 10; ++i) put_of(Origin::kChain, Kind::kRemove);
  while (put_of(Origin::kChain, Kind::kPut) == Status::kOk) {
  }
  ASSERT_TRUE(expects_room());
  for (int i = 0; i < 20; ++i, pass(200ms)) {
    expects_room();
    hear_page(page(2, {}));
  }
  EXPECT_FALSE(expects_room());
  EXPECT_EQ(put_of(Origin::kFill, Kind::kPut), Status::kFull);
}

TEST_F(Checkpoints, APageOfAnEarlierTermReplacesNothing) {
  adopt(with_old_copy(3, {in_sync(2), joining(0, 3)}));
  remove_other_keys(1);
  hear_page(page(2, {}));
  EXPECT_EQ(tombstones(), 1);
}

TEST_F(Checkpoints, ATombstoneStaysIfItIsNewerThanTheValueThatThePageLists) {
  adopt(with_old_copy(2, {in_sync(2), joining(0, 2)}));
  write({.kind = Kind::kRemove, .origin = Origin::kChain, .version = kOld + 1});
  hear_page(page(2, kOld));
  EXPECT_EQ(tombstones(), 1);
  hear_page(page(2, kOld + 1));
  EXPECT_EQ(tombstones(), 0);
}

TEST_F(Checkpoints, AMissIsRecordedIfTheValueWentAfterItsPageWasMade) {
  head_a_repair();
  hear(What::kCrowded, 0, 0);
  evict();
  next_copy_answers(Status::kOk);
  ASSERT_EQ(pages(), 1);
  EXPECT_TRUE(survey().holders_outside);
  EXPECT_EQ(contains(), Status::kBusy);
  next_copy_answers(Status::kOk);
  EXPECT_EQ(contains(), Status::kAbsent);
}

TEST_F(Checkpoints, APageIsOfNoUseToAMissInTheNextTerm) {
  adopt(with_old_copy(2, {in_sync(0), joining(2, 2)}));
  hear(What::kCrowded, 0, 0);
  next_copy_answers(Status::kOk);
  EXPECT_EQ(contains(), Status::kAbsent);
  adopt(with_old_copy(3, {in_sync(0), joining(3, 3)}));
  EXPECT_EQ(contains(), Status::kBusy);
}

TEST_F(Checkpoints, APageListsAPutThatIsOnItsWay) {
  adopt(with_old_copy(2, {in_sync(0), joining(2, 2)}));
  write({});
  const Version staged = sent_.version;
  hear(What::kCrowded, 0, 0);
  EXPECT_EQ(CheckpointPage::in(sent_.key).value().version_of("key"), staged);
}

TEST_F(Checkpoints, APageWaitsForAValueThatOnlyTheHeadMayHave) {
  adopt({1, {in_sync(0), in_sync(1)}});
  write({.retention = {.keep = true}});
  adopt(with_old_copy(2, {in_sync(0), joining(2, 2)}));
  for (int i = 0; i < 2; ++i) {
    hear(What::kCrowded, 0, 0);
    pass(1s);
    ASSERT_EQ(sent_.key.view(), "key");
    next_copy_answers(Status::kNoCopy);
  }
  pass(1s);
  next_copy_answers(Status::kOk);
  pass(1s);
  EXPECT_TRUE(is_page_key(sent_.key));
}

TEST_F(Checkpoints, AMergeDropsOnlyWhatThePageRulesOut) {
  term_ = 2;
  EXPECT_FALSE(merges({}, kOld));
  EXPECT_TRUE(merges({}, first_version(2) + 3));
  EXPECT_FALSE(merges(kOld, kOld - 1));
  EXPECT_TRUE(merges(kOld, kOld, true));
  EXPECT_TRUE(merges(kOld, kOld + 1));  // Its copy has lost the listed value to it.
  EXPECT_FALSE(merges(kOld, kOld + 1, true));
  EXPECT_TRUE(merges(kOld, first_version(2) + 3, true));
}

TEST_F(Checkpoints, AMergeTakesAPageOnlyOnceTheWholeChainHasDroppedWhatItCovers) {
  adopt(merging(4, {in_sync(0), in_sync(1)}));
  write({.origin = Origin::kRestore, .version = kOld - 1});
  next_copy_answers(Status::kOk);
  evict();  // The next copy still has it.
  for (int tries = 0; tries < 2; ++tries) EXPECT_EQ(restore(page(2, kOld)), Status::kBusy);
  ASSERT_EQ(sent_.key.view(), "key");
  ASSERT_EQ(sent_.kind, Kind::kRemove);
  next_copy_answers(Status::kOk);
  restore(page(2, kOld));
  EXPECT_TRUE(is_page_key(sent_.key));
}

TEST_F(Checkpoints, ARetriedPutIfAbsentFindsItsKeyOnceTheNextCopyHasAPageForIt) {
  head_a_repair();
  const Operation retry{.id = 2, .first_floor = first_version(1) + 1000, .if_absent = true};
  for (int tries = 0; tries < 2; ++tries, pass(20ms))
    EXPECT_EQ(write(retry)->status, Status::kUnsure);
  EXPECT_EQ(CheckpointPage::in(sent_.key).value().version_of("key"), entry().version());
  next_copy_answers(Status::kOk);
  EXPECT_EQ(write(retry)->status, Status::kExists);
}

TEST_F(Checkpoints, AReturnedJoinerDropsItsOwnPutIfAbsentThatThePageRulesOut) {
  adopt({1, {in_sync(0), in_sync(1)}});
  write({.if_absent = true});
  adopt({.term = 2, .chain = {in_sync(1)}, .fallback = {.margin = 1, .old_copies = {{0, 1}}}});
  adopt({.term = 3,
         .chain = {in_sync(1), joining(0, 3)},
         .fallback = {.margin = 1, .old_copies = {{0, 1}}}});
  const Version staged = entry().version();
  hear_page(page(3, staged - 1));
  EXPECT_FALSE(entry());
}

TEST_F(Checkpoints, AFullTableNeedsNoneWhileItEvictsWhatTheOldCopyHas) {
  adopt({1, {in_sync(0), in_sync(1)}});
  const uint64_t slots = memory_.geometry().slots;
  for (uint64_t i = 0; i < slots; ++i) ASSERT_EQ(put_another_key(), Status::kOk);
  adopt(with_old_copy(2, {in_sync(0), in_sync(2)}));
  for (uint64_t i = 0; i < slots / 2; ++i) ASSERT_EQ(put_another_key(), Status::kOk);
  EXPECT_EQ(tombstones(), 0);
}

TEST_F(Checkpoints, AFullTableTakesEveryPutOfARepairThatWaitsForOne) {
  adopt({1, {in_sync(0), in_sync(1)}});
  const uint64_t slots = memory_.geometry().slots;
  for (uint64_t i = 0; i < slots; ++i) ASSERT_EQ(put_another_key(), Status::kOk);
  // After a time with no margin, every victim leaves a tombstone.
  adopt({.term = 2, .chain = {in_sync(0), in_sync(2)}, .fallback = {.old_copies = {{1, 1}}}});
  adopt(with_old_copy(2, {in_sync(0), in_sync(2)}));
  for (uint64_t i = 0; i < 8; ++i) {
    // Puts evict until their victims' tombstones are worth a checkpoint, and then only wait.
    for (int tries = 0; tries < 100; ++tries) put_another_key();
    ASSERT_EQ(put_another_key(), Status::kBusy);
    ASSERT_LT(tombstones(), slots / 64);
    pass(20ms);
    for (uint32_t last = 0; std::exchange(last, sent_header_.id) != sent_header_.id;)
      next_copy_answers(Status::kOk);
    ASSERT_EQ(tombstones(), 0);
    uint64_t stored = 0;
    while (put_another_key() == Status::kOk) ++stored;
    ASSERT_GT(stored, slots / 256);
  }
}

TEST_F(Checkpoints, ATableThatIsFullOfKeptObjectsStillHasRoomForOne) {
  adopt({1, {in_sync(0), in_sync(1)}});
  while (put_another_key({.keep = true}) == Status::kOk) {
  }
  adopt(with_old_copy(2, {in_sync(0), in_sync(2)}));
  EXPECT_EQ(put_another_key(), Status::kFull);
  hear(What::kCrowded, 0, 0);
  for (uint32_t last = 0; std::exchange(last, sent_header_.id) != sent_header_.id;)
    next_copy_answers(Status::kOk);
  EXPECT_FALSE(survey().holders_outside);
}

TEST_F(Checkpoints, APutThatTheNextCopyHasNoSlotForYetIsTakenBackAndWaits) {
  head_a_repair();
  key_ = Key(text_ = next_key());
  const auto answer = write({.id = 2});
  next_copy_answers(Status::kCrowded);
  EXPECT_EQ(answer->status, Status::kBusy);
  EXPECT_FALSE(entry());
}

TEST_F(Checkpoints, AListingWaitsForOneAndNamesWhatHasGoneSince) {
  head_a_repair();
  survey(true, Status::kBusy);
  ASSERT_TRUE(is_page_key(sent_.key));
  next_copy_answers(Status::kOk);
  EXPECT_EQ(survey(true).listing.objects.size(), 1);
  evict();
  EXPECT_EQ(survey(true).unsettled, std::vector<std::string>{"key"});
  contains();
  next_copy_answers(Status::kOk);
  EXPECT_TRUE(survey(true).unsettled.empty());
  EXPECT_FALSE(survey(true).partial);
}

TEST_F(Checkpoints, AListingGoesOnlyAsFarAsItsPagesHaveCome) {
  adopt({1, {in_sync(0), in_sync(1)}});
  for (size_t i = 0; i < 2 * CheckpointPage::kCapacity; ++i) {
    key_ = Key(text_ = next_key());
    write({});
    next_copy_answers(Status::kOk);
  }
  adopt(with_old_copy(2, {in_sync(0), in_sync(2, 2)}));
  survey(true, Status::kBusy);
  const CheckpointPage first = CheckpointPage::in(sent_.key).value();
  ASSERT_LT(first.to(), kEndPosition);
  next_copy_answers(Status::kOk);
  EXPECT_GT(survey(true).listing.next, first.to() / 2);
  EXPECT_LE(survey(true).listing.next, first.to());
  next_copy_answers(Status::kOk);
  EXPECT_EQ(survey(true).listing.next, kEndPosition);
}

TEST_F(Checkpoints, AListingIsPartialWhereTooFewNodesAreUpToHoldOne) {
  adopt(with_old_copy(2, {in_sync(0)}));
  EXPECT_TRUE(survey(true).partial);
}

// XXH3 multiplies by 0 where a word of its input is that of its secret plus the seed, and so loses
// the next word.
std::array<std::string, 2> colliding_keys(uint64_t seed) {
  const std::string start = wire::encode(uint64_t{0xbe4ba423396cfeb8} + seed);
  return {start + std::string(24, 'a'), start + std::string(8, 'b') + std::string(16, 'a')};
}

TEST(Hashes, APageTellsApartKeysThatWereMadeToCollide) {
  const auto [live, dead] = colliding_keys(1);
  ASSERT_EQ(hash_bytes(live, 1), hash_bytes(dead, 1));
  CheckpointPage page{.version = first_version(2), .count = 1, .exhaustive = 1};
  page.values[0] = {page.id_of(live), kOld};
  EXPECT_EQ(page.remove_for(live, kOld, false), 0);
  EXPECT_NE(page.remove_for(dead, kOld + 1, false), 0);
}

TEST(Hashes, AMarkTellsApartPrefixesThatWereMadeToCollide) {
  const auto [removed, other] = colliding_keys(0);
  ASSERT_EQ(hash_bytes(removed), hash_bytes(other));
  const auto mark = wire::PrefixMark::in(wire::PrefixMark::of(removed, 2).keys_in({0})[0]).value();
  EXPECT_TRUE(mark.matches(removed + "/key"));
  EXPECT_FALSE(mark.matches(other + "/key"));
}

TEST(Hashes, ThePagesAndMarksOfEarlierReleasesKeepTheirMeaning) {
  std::string page = wire::encode(uint64_t{0}) + wire::encode(first_version(2)) +
                     wire::encode(uint32_t{0}) + wire::encode(std::array<uint16_t, 2>{1, 1}) +
                     wire::encode(hash_bytes("key", 1)) + wire::encode(kOld);
  page.resize(kPageKeySize);
  EXPECT_EQ(CheckpointPage::in(page).value().remove_for("key", kOld, false), 0);
  EXPECT_NE(CheckpointPage::in(page).value().remove_for("other", kOld, false), 0);
  const std::string mark = std::string("\xff\0leasehold-mark", 16) +
                           wire::encode(hash_bytes("job/")) +
                           wire::encode(std::array<uint32_t, 3>{4, 2, 0});
  EXPECT_TRUE(wire::PrefixMark::in(mark).value().matches("job/key"));
}

}  // namespace
}  // namespace leasehold::cluster
