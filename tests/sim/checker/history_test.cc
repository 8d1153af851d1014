// The checker must excuse a second version of a put only where an operator has undone the first.
#include "../history.h"

#include <gtest/gtest.h>

#include "wire/partition_map.h"

namespace leasehold::sim {
namespace {

// A put is acknowledged with version 20, and its copies are lost at 5 s.
std::string verdict_on_read(Version version, Time at, bool recovered,
                            std::set<Version> survivors = {10}) {
  History history;
  KeyHistory& key = history.keys["k"];
  key.calls = {{Call::Kind::kPut, Call::Answer::kYes, 1s, 2s, 7, 20},
               {Call::Kind::kGet, Call::Answer::kYes, at, at + 1s, 7, version}};
  key.losses = {5s};
  if (recovered) key.reversions = {{5s, 30, std::move(survivors)}};
  World world(1, false);
  check(history, world);
  return world.violation().substr(0, 4);
}

// A put with reads=1 has been counted once, and a later get misses.
std::string verdict_on_readers(size_t told, size_t unconfirmed) {
  History history;
  KeyHistory& key = history.keys["k"];
  key.calls = {{Call::Kind::kPut, Call::Answer::kYes, 1s, 2s, 7, 20, {.reads = 1}},
               {Call::Kind::kGet, Call::Answer::kNo, 5s, 6s}};
  key.verified_reads.emplace(20, 4s);
  while (told-- > 0) key.whole_reads.emplace(20, 3s);
  while (unconfirmed-- > 0) key.unconfirmed_reads.emplace(20, 3s);
  World world(1, false);
  check(history, world);
  return world.violation().substr(0, world.violation().find(':'));
}

TEST(History, OnlyAReaderThatCouldNotBeToldMayBeOneTooMany) {
  EXPECT_EQ(verdict_on_readers(1, 0), "");
  EXPECT_EQ(verdict_on_readers(1, 1), "");
  EXPECT_EQ(verdict_on_readers(2, 0), "reads");
}

TEST(History, ACountWhoseReaderHasNoValueExcusesNoMiss) {
  EXPECT_EQ(verdict_on_readers(0, 1), "");
  EXPECT_EQ(verdict_on_readers(0, 0), "P6");
}

TEST(History, RecoverMayBringBackAnEarlierAttempt) { EXPECT_EQ(verdict_on_read(10, 6s, true), ""); }

TEST(History, NothingElseGivesAPutASecondVersion) {
  EXPECT_EQ(verdict_on_read(10, 6s, false), "once");
  EXPECT_EQ(verdict_on_read(10, 3s, true), "once");
  EXPECT_EQ(verdict_on_read(25, 6s, true), "once");
  EXPECT_EQ(verdict_on_read(40, 6s, true), "once");
}

TEST(History, RecoverUndoesOnlyWhatNoCopyHas) {
  EXPECT_EQ(verdict_on_read(10, 6s, true, {10, 20}), "once");
  EXPECT_EQ(verdict_on_read(10, 6s, true, {20}), "once");
}

TEST(History, RecoverBringsBackOnlyTheNewestVersionThatIsLeft) {
  EXPECT_EQ(verdict_on_read(10, 6s, true, {15}), "once");
  EXPECT_EQ(verdict_on_read(10, 6s, true, {}), "once");
}

TEST(History, AfterRecoverTheNewestVersionThatIsLeftWins) {
  for (const Version survivor : {10, 20}) {
    History history;
    KeyHistory& key = history.keys["k"];
    key.calls = {{Call::Kind::kPut, Call::Answer::kYes, 1s, 2s, 7, 10},
                 {Call::Kind::kPut, Call::Answer::kYes, 3s, 4s, 8, 20},
                 {Call::Kind::kGet, Call::Answer::kYes, 6s, 7s, 7, 10}};
    key.losses = {5s};
    key.reversions = {{5s, 30, {survivor}}};
    World world(1, false);
    check(history, world);
    EXPECT_EQ(world.violation().substr(0, 7), survivor == 10 ? "" : "recover");
  }
}

TEST(History, AChainMayWriteInItsOldTermAfterRecover) {
  const auto verdict = [](Time put_at, Version survivor) {
    History history;
    KeyHistory& key = history.keys["k"];
    key.calls = {{Call::Kind::kPut, Call::Answer::kYes, put_at, put_at + 2s, 7, 20},
                 {Call::Kind::kGet, Call::Answer::kYes, 9s, 10s, 7, 20}};
    key.losses = {5s};
    key.reversions = {{5s, 30, {survivor}}};
    World world(1, false);
    check(history, world);
    return world.violation().substr(0, 7);
  };
  EXPECT_EQ(verdict(6s, 10), "");
  EXPECT_EQ(verdict(4s, 10), "");
  EXPECT_EQ(verdict(2s, 10), "recover");
  EXPECT_EQ(verdict(6s, 25), "recover");
}

TEST(History, OnlyThatChainMayThenStoreAPutThatHadNoAnswer) {
  const auto verdict = [](Version read, Version survivor) {
    History history;
    KeyHistory& key = history.keys["k"];
    key.calls = {{Call::Kind::kPut, Call::Answer::kNone, 4s, 0s, 7, 0},
                 {Call::Kind::kGet, Call::Answer::kYes, 9s, 10s, 7, read}};
    key.losses = {5s};
    key.reversions = {{5s, first_version(3), {survivor}}};
    World world(1, false);
    check(history, world);
    return world.violation().substr(0, 7);
  };
  EXPECT_EQ(verdict(first_version(2) + 5, 10), "");
  EXPECT_EQ(verdict(first_version(1) + 5, 10), "recover");
  EXPECT_EQ(verdict(first_version(2) + 5, first_version(2) + 6), "recover");
}

TEST(History, APutThatWasReadBeforeRecoverWasNotStoredAfterIt) {
  const Version version = first_version(2) + 5;
  History history;
  KeyHistory& key = history.keys["k"];
  key.calls = {{Call::Kind::kPut, Call::Answer::kNone, 1s, kNever, 7, 0},
               {Call::Kind::kGet, Call::Answer::kYes, 2s, 3s, 7, version},
               {Call::Kind::kGet, Call::Answer::kYes, 9s, 10s, 7, version}};
  key.losses = {5s};
  key.reversions = {{5s, first_version(3), {10}}};
  World world(1, false);
  check(history, world);
  EXPECT_EQ(world.violation().substr(0, 7), "recover");
}

}  // namespace
}  // namespace leasehold::sim
