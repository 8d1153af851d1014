// Faults go between the calls by which publishers and collectors keep their records.
#include "leasehold/weights.h"

#include <set>

#include "meddled.h"
#include "support/fixture.h"
#include "weights/holder.h"
#include "weights/publication.h"

namespace leasehold::support {
namespace {

using weights::Snapshot;

constexpr uint64_t kShard = 1000;

class Weights : public TcpNodeTest {
 protected:
  struct Fetched {
    Version version = 0;
    int step = 0;  // 0 if there is no set.
  };

  void SetUp() override { start(); }

  static std::string state_of(int step) { return test_value(step, 8 * kShard + 7); }

  Version publish(int step) const {
    const std::string state = state_of(step);
    return must(weights::publish(*client_, kName, {{as_bytes(state)}}, {.shard_bytes = kShard}));
  }

  Result<Version> publish(int step, const Meddler& before, Duration ttl = 0s) const {
    const std::string state = state_of(step);
    weights::Publication draft(std::make_shared<Meddled>(*client_, before), kName);
    Result<> going = draft.begin({{{state.size()}}}, {as_bytes("index"), ttl, 0s, kShard});
    if (going.ok()) going = before({"write"});
    if (!going.ok()) return going.error();
    auto writer = must(weights::Writer::open(*client_, kName, draft.set().encode(), 0));
    must(writer.write({{as_bytes(state)}}));
    return draft.commit({{must(writer.receipt())}});
  }

  static std::string read(const Snapshot& held, uint64_t size, size_t range = 0) {
    std::string bytes(size, '\0');
    must(held.read({{std::as_writable_bytes(std::span(bytes))}}, range));
    return bytes;
  }

  Fetched fetch(Version newer_than = 0) const {
    const std::optional<Snapshot> held = must(Snapshot::hold(*client_, kName, {newer_than}));
    if (!held) return {};
    const std::string state = read(*held, held->contents().sizes.at(0));
    for (int step = 1; step < 10; ++step) {
      if (state == state_of(step)) return {held->version(), step};
    }
    throw std::runtime_error("the set is no one step's");
  }

  void collect(const Meddler& before = [](const Step&) { return Result<>(); }) const {
    Meddled records(*client_, before);
    must(weights::Catalog(records, kName).collect());
  }

  // Does `action` ahead of the first such call on a key with that prefix.
  static Meddler once_before(const std::string& call, const std::string& prefix,
                             const std::function<void()>& action) {
    return [=, done = std::make_shared<bool>()](const Step& step) {
      if (step.call == call && step.key.starts_with(prefix) && !std::exchange(*done, true))
        action();
      return Result<>();
    };
  }

  std::vector<std::string> keys(const std::string& prefix) const {
    return must(weights::Records(*client_).list(prefix)).keys;
  }

  size_t sets() const {
    const std::string prefix = kName + "/.sets/";
    std::set<std::string> ids;
    for (const std::string& key : keys(prefix)) ids.insert(key.substr(0, key.rfind('/')));
    return ids.size();
  }

  void end_claims() const { must(client_->remove_prefix(kName + "/.writing/")); }
};

TEST_F(Weights, APublishGoesOnThoughTheNodesForgetWhatAnyOfItsPutsDid) {
  for (const bool took_effect : {false, true}) {
    for (int at = 0, puts = 1; puts > at; ++at) {
      SCOPED_TRACE(testing::Message() << took_effect << " at " << at);
      publish(1);
      puts = 0;
      const auto forget = [&](const Step& step) -> Result<> {
        if (step.call != "put" || puts++ != at) return {};
        if (took_effect) must(client_->put(step.key, as_bytes(step.value), {{.keep = true}}));
        return Error{Errc::kUnavailable, "forgotten", Reason::kForgotten};
      };
      const Version version = must(publish(2, forget));
      EXPECT_EQ(fetch().version, version);
      EXPECT_EQ(fetch().step, 2);
    }
  }
}

TEST_F(Weights, AForgottenManifestIsNotPutAgainOverANewerOne) {
  publish(1);
  const auto overtake = [&](const Step& step) -> Result<> {
    if (!step.puts_manifest()) return {};
    must(client_->put(kName, as_bytes(step.value), {{.keep = true}}));
    publish(3);
    return Error{Errc::kUnavailable, "forgotten", Reason::kForgotten};
  };
  EXPECT_EQ(error_code(publish(2, overtake)), Errc::kUnavailable);
  EXPECT_EQ(fetch().step, 3);
}

TEST_F(Weights, SeveralWritersFillASetInPartsOfAnySize) {
  const std::array<std::string, 3> values{test_value(1, 5 * kShard), "", test_value(2, 2345)};
  const std::string index = test_value(3, 2500);
  std::vector<weights::Stream> streams;
  streams.reserve(values.size());
  for (const std::string& value : values) streams.push_back({value.size(), weights::this_host()});
  auto draft =
      must(weights::Draft::begin(*client_, kName, streams, {as_bytes(index), 0s, 0s, kShard}));
  std::vector<std::string> receipts;
  for (size_t i = 0; i < values.size(); ++i) {
    EXPECT_EQ(error_code(draft.commit(receipts)), Errc::kInvalidArgument);
    auto writer = must(weights::Writer::open(connect(), kName, draft.ticket(), i));
    EXPECT_EQ(writer.receipt().ok(), values[i].empty());
    std::vector<Bytes> parts;
    for (size_t at = 0, size = 0; at < values[i].size();
         at += size, size = (size * 7 + 90) % 1300) {
      parts.push_back(as_bytes(std::string_view(values[i]).substr(at, size)));
      if (size % 4 == 1) must(writer.write(std::exchange(parts, {})));
    }
    must(writer.write(parts));
    receipts.push_back(must(writer.receipt()));
    EXPECT_EQ(error_code(writer.write({{as_bytes("x")}})), Errc::kInvalidArgument);
  }
  EXPECT_EQ(fetch().step, 0);
  EXPECT_FALSE(draft.commit({{receipts[2], receipts[1], receipts[0]}}).ok());
  const Version version = must(draft.commit(receipts));
  EXPECT_EQ(error_code(draft.commit(receipts)), Errc::kInvalidArgument);

  const Snapshot held = must(Snapshot::hold(*client_, kName)).value();
  EXPECT_EQ(held.version(), version);
  EXPECT_TRUE(held.contents().index == index);
  for (size_t i = 0; i < values.size(); ++i)
    EXPECT_TRUE(read(held, values[i].size(), i) == values[i]);
}

TEST_F(Weights, AnOpenSetEndsWhereItsWriterStopsAndIsFreedLikeAnyOther) {
  const std::string state = state_of(2);
  for (const bool commits : {false, true}) {
    auto draft = must(
        weights::Draft::begin(*client_, kName, {{{weights::kOpenSize}}}, {.shard_bytes = kShard}));
    auto writer = must(weights::Writer::open(*client_, kName, draft.ticket(), 0));
    for (size_t at = 0; at < state.size(); at += 700)
      must(writer.write({{as_bytes(state.substr(at, 700))}}));
    std::string back(state.size() - 5, '\0');
    must(writer.read(5, std::as_writable_bytes(std::span(back))));
    EXPECT_EQ(back, state.substr(5));
    EXPECT_FALSE(writer.read(6, std::as_writable_bytes(std::span(back))).ok());
    if (commits) must(draft.commit({{must(writer.receipt())}}, as_bytes("late")));
  }
  EXPECT_EQ(must(client_->list(kName + "/.sets/")).objects.size(), 10);
  EXPECT_EQ(must(Snapshot::hold(*client_, kName))->contents().index, "late");
  // Behind a manifest that has lost, a reader has only the slot and the verdict to go by.
  const weights::Manifest loser{.set = {kName, "gone", kShard, {0, 0}}};
  must(client_->put(kName, as_bytes(loser.encode())));
  EXPECT_EQ(fetch().step, 2);
  must(weights::remove(*client_, kName));
  EXPECT_TRUE(must(client_->list(kName + "/.sets/")).objects.empty());
}

TEST_F(Weights, BadRangesBuffersAndTicketsAreRefused) {
  publish(1);
  const uint64_t size = state_of(1).size();
  for (const weights::Range& range : std::vector<weights::Range>{
           {1, {0, 1}}, {0, {-1, 2}}, {0, {1, size}}, {0, {0, 4, 2, 2}}, {0, {0, 1, size, 2}}}) {
    const auto choose = [&](const weights::Contents&) { return std::vector{range}; };
    EXPECT_EQ(error_code(Snapshot::hold(*client_, kName, {.choose = choose})),
              Errc::kInvalidArgument);
  }
  const Snapshot held = must(Snapshot::hold(*client_, kName)).value();
  EXPECT_THROW(read(held, size - 1), std::runtime_error);
  EXPECT_THROW(read(held, size, 1), std::runtime_error);
  const auto draft = must(weights::Draft::begin(*client_, kName, {{{1}}}));
  const std::string ticket = draft.ticket();
  EXPECT_EQ(error_code(weights::Writer::open(*client_, kName, ticket, 1)), Errc::kInvalidArgument);
  for (size_t cut = 0; cut < ticket.size(); ++cut)
    EXPECT_FALSE(weights::Writer::open(*client_, kName, ticket.substr(0, cut), 0).ok());
}

TEST_F(Weights, TwoRangesAreNotReadIntoOneMemory) {
  publish(1);
  const auto choose = [](const weights::Contents&) {
    return std::vector<weights::Range>{{0, {0, 4}}, {0, {4, 4}}};
  };
  const Snapshot held = must(Snapshot::hold(*client_, kName, {.choose = choose})).value();
  std::array<std::byte, 8> memory{};
  const MutableBytes bytes(memory);
  EXPECT_EQ(error_code(held.read({{bytes.subspan(3, 4), bytes.first(4)}})), Errc::kInvalidArgument);
  must(held.read({{bytes.last(4), bytes.first(4)}}));
}

TEST_F(Weights, AReceiptForNoStreamIsRefused) {
  auto draft = must(weights::Draft::begin(*client_, kName, {{{0}}}));
  const std::string receipt =
      must(must(weights::Writer::open(*client_, kName, draft.ticket(), 0)).receipt());
  EXPECT_EQ(error_code(draft.commit({{receipt, receipt}})), Errc::kInvalidArgument);
  must(draft.commit({{receipt}}));
}

TEST_F(Weights, AReaderThatIsOvertakenAtAnyStepGetsOneWholeSet) {
  int calls = 0;
  for (int overtaken_at = 1; calls >= overtaken_at - 1; ++overtaken_at) {
    publish(1);
    calls = 0;
    const Meddler count = [&](const Step&) {
      if (++calls == overtaken_at) publish(2);
      return Result<>();
    };
    const auto choose = [&](const weights::Contents& set) {
      must(count({}));
      return std::vector<weights::Range>{{0, {0, set.sizes[0]}}};
    };
    weights::Holder holder(std::make_shared<Meddled>(*client_, count), kName);
    ASSERT_TRUE(must(holder.hold({.choose = choose})));
    publish(3);
    std::string state = state_of(3);
    must(holder.read({{std::as_writable_bytes(std::span(state))}}, 0));
    EXPECT_TRUE(state == state_of(calls >= overtaken_at ? 2 : 1)) << overtaken_at;
  }
}

TEST_F(Weights, AReaderThatPlansMoreSlowlyThanSetsComeStillGetsOne) {
  for (const bool slow_choice : {false, true}) {
    int step = 1;
    publish(step);
    const auto choose = [&](const weights::Contents& set) {
      publish(++step);
      return std::vector<weights::Range>{{0, {0, set.sizes[0] - kShard}}};
    };
    const Snapshot held =
        must(Snapshot::hold(*client_, kName, {.choose = choose, .slow_choice = slow_choice}))
            .value();
    EXPECT_EQ(step, slow_choice ? 2 : 3);
    const std::string state = state_of(step - 1);
    EXPECT_TRUE(state.starts_with(read(held, state.size() - kShard)));
  }
}

TEST_F(Weights, APublisherThatOutstaysItsClaimPublishesNothing) {
  publish(1);
  const Result<Version> stalled = publish(2, [&](const Step& step) {
    if (!step.puts_manifest()) return Result<>();
    end_claims();
    collect();
    return Result<>();
  });
  EXPECT_EQ(error_code(stalled), Errc::kUnavailable);
  EXPECT_CONTAINS(error_text(stalled), "stalled");
  EXPECT_EQ(fetch().step, 1);
}

TEST_F(Weights, ASlowPublisherKeepsItsClaimWhileAnotherOvertakesIt) {
  must(publish(2, [&](const Step& step) {
    if (!step.puts_manifest()) return Result<>();
    const Time outlived = boot_time() + weights::kSilence + 500ms;
    EXPECT_TRUE(eventually([&] { return boot_time() > outlived; }));
    publish(1);
    return Result<>();
  }));
  EXPECT_EQ(fetch().step, 2);
}

TEST_F(Weights, ACollectorThatStallsSparesTheNextSet) {
  for (const char* before : {"/.sets/", "/.slots/", "/.verdict/"}) {
    publish(1);
    must(client_->remove(kName));
    collect(once_before("remove", kName + before, [&] { publish(2); }));
    EXPECT_EQ(fetch().step, 2) << before;
    publish(3);
    EXPECT_EQ(sets(), 1U) << before;
  }
}

TEST_F(Weights, AManifestThatLandsLateFindsItsShardsOrTheNextSets) {
  for (const bool replaced : {false, true}) {
    must(client_->remove_prefix(kName));
    std::string late;
    const Result<Version> unanswered = publish(1, [&](const Step& step) -> Result<> {
      if (!step.puts_manifest()) return {};
      late = step.value;
      return Error{Errc::kUnavailable, "no answer"};
    });
    EXPECT_EQ(error_code(unanswered), Errc::kUnavailable);
    if (replaced) publish(2);
    put(kName, late, {{.keep = true}});
    EXPECT_EQ(fetch().step, replaced ? 2 : 1);
  }
}

TEST_F(Weights, AReaderThatWaitsOutlastsAManifestThatCannotBeRead) {
  publish(1);
  int failures = 0;
  const auto records = std::make_shared<Meddled>(*client_, [&](const Step&) -> Result<> {
    if (failures-- <= 0) return {};
    return Error{Errc::kUnavailable, "a write to the key is in flight"};
  });
  failures = 1;
  EXPECT_EQ(error_code(weights::Holder(records, kName).hold({})), Errc::kUnavailable);
  failures = 4;
  EXPECT_TRUE(must(weights::Holder(records, kName).hold({.wait = kPatience})));
}

TEST_F(Weights, PublishingListsOnlyItsOwnRecordsAndShards) {
  std::set<std::string> prefixes;
  for (int step = 1; step <= 3; ++step) {
    must(publish(step, [&](const Step& each) {
      if (each.call == "list") prefixes.emplace(each.key);
      return Result<>();
    }));
  }
  const std::string shards = kName + "/.sets/";
  std::erase_if(prefixes,
                [&](const auto& each) { return each.starts_with(shards) && each != shards; });
  EXPECT_EQ(prefixes, (std::set{kName + "/.exists/", kName + "/.sets/", kName + "/.slots/",
                                kName + "/.writing/"}));
  EXPECT_EQ(sets(), 1U);
}

TEST_F(Weights, ASetWithNoRoomToBeConfirmedLeavesTheOldOne) {
  const Version version = publish(1);
  const Result<Version> cramped = publish(2, [&](const Step& step) -> Result<> {
    if (!step.key.starts_with(kName + "/.verdict/") || step.value.empty()) return {};
    return Error{Errc::kFull, "no room"};
  });
  EXPECT_EQ(error_code(cramped), Errc::kFull);
  EXPECT_EQ(fetch().version, version);
  EXPECT_EQ(fetch().step, 1);
  EXPECT_EQ(sets(), 1U);
}

TEST_F(Weights, ASetWithNoRoomForAnyVerdictIsInDoubtAndUnseenUntilItHasOne) {
  const Version version = publish(1);
  const Meddler no_room = [&](const Step& step) -> Result<> {
    if (step.call != "put" || !step.key.starts_with(kName + "/.verdict/")) return {};
    return Error{Errc::kFull, "no room"};
  };
  EXPECT_EQ(error_code(publish(2, no_room)), Errc::kUnavailable);
  weights::Holder holder(std::make_shared<Meddled>(*client_, no_room), kName);
  ASSERT_TRUE(must(holder.hold({})));
  EXPECT_EQ(holder.version(), version);
  EXPECT_EQ(fetch().step, 2);
}

TEST_F(Weights, TheTtlOfAPublisherThatLostDoesNotEndTheWinner) {
  constexpr Duration kTtl = 1s;
  const Meddler overtake = [&](const Step& step) {
    if (!step.puts_manifest()) return Result<>();
    must(client_->put(kName + "/.verdict/" + keys(kName + "/.slots/").at(0).substr(14), {}));
    publish(2);
    return Result<>();
  };
  EXPECT_FALSE(publish(1, overtake, kTtl).ok());
  put("timer", "", {{.ttl = kTtl}});
  EXPECT_TRUE(eventually([&] { return !must(client_->contains("timer")); }));
  collect();
  EXPECT_EQ(fetch().step, 2);
}

TEST_F(Weights, NoKeyOutlastsTheTtl) {
  publish(1);
  for (const int step : {2, 3})
    must(publish(
        step, [](const Step&) { return Result<>(); }, 1s));
  EXPECT_TRUE(eventually([&] { return keys(kName).empty(); }));
}

TEST_F(Weights, AReaderKeepsTheNameFromTheTtlOfALoserThatDied) {
  std::string late;
  const Meddler cut_off = [&](const Step& step) -> Result<> {
    if (step.puts_manifest()) late = step.value;
    return late.empty() ? Result<>() : Error{Errc::kUnavailable, "cut off"};
  };
  EXPECT_FALSE(publish(1, cut_off, 1h).ok());
  end_claims();
  publish(2);
  put(kName, late, {{.keep = true, .ttl = 1h}});
  EXPECT_EQ(fetch().step, 2);
  must(client_->remove(kName));  // As its ttl would.
  collect();
  EXPECT_EQ(fetch().step, 2);
  EXPECT_TRUE(must(weights::remove(*client_, kName)));
  EXPECT_EQ(fetch().step, 0);
  EXPECT_TRUE(eventually([&] { return keys(kName).empty(); }));
}

TEST_F(Weights, AnOlderSetThatWasNotFreedDoesNotOutliveTheNewersTtl) {
  publish(1);
  bool committed = false;
  const Meddler frees_nothing = [&](const Step& step) -> Result<> {
    committed |= step.puts_manifest();
    if (committed && step.call == "remove") return Error{Errc::kInterrupted, "dead"};
    return {};
  };
  must(publish(2, frees_nothing, 2s));
  EXPECT_TRUE(eventually([&] { return sets() == 1; }));
  EXPECT_EQ(fetch().step, 0);
  EXPECT_FALSE(must(weights::remove(*client_, kName)));
  EXPECT_EQ(sets(), 0U);
}

TEST_F(Weights, AWriterThatWithdrawsLateSparesTheStreamThatAnotherFinished) {
  const std::string state = state_of(1);
  auto draft =
      must(weights::Draft::begin(*client_, kName, {{{state.size()}}}, {.shard_bytes = kShard}));
  auto first = must(weights::Writer::open(*client_, kName, draft.ticket(), 0));
  auto second = must(weights::Writer::open(*client_, kName, draft.ticket(), 0));
  must(first.write({{as_bytes(state).first(2 * kShard)}}));
  must(second.write({{as_bytes(state)}}));
  must(draft.commit({{must(second.receipt())}}));
  must(first.withdraw());
  EXPECT_EQ(fetch().step, 1);
}

TEST_F(Weights, ShardsThatArePutAfterTheirDraftWasFreedGoWithTheNextPublishOrRemoval) {
  const std::string state = state_of(1);
  for (const bool removal : {false, true}) {
    const std::string ticket =
        must(weights::Draft::begin(*client_, kName, {{{state.size()}}})).ticket();
    must(must(weights::Writer::open(*client_, kName, ticket, 0)).write({{as_bytes(state)}}));
    removal ? void(must(weights::remove(*client_, kName))) : void(publish(2));
    EXPECT_EQ(sets(), removal ? 0U : 1U);
  }
}

TEST_F(Weights, ASetWhoseSlotIsLostStaysWhileItIsCurrentAndIsFreedLater) {
  publish(1);
  must(client_->remove_prefix(kName + "/.slots/"));
  must(publish(2, once_before("write", "", [&] { EXPECT_EQ(fetch().step, 1); })));
  publish(3);
  EXPECT_EQ(sets(), 1U);
  EXPECT_EQ(keys(kName + "/.exists/").size(), 1U);
}

TEST_F(Weights, SlotsThatAreOutOfReachAreNotTakenForMissing) {
  publish(1);
  const std::string replaced = must(client_->get(kName)).value();
  publish(2);
  put(kName, replaced, {{.keep = true}});
  const auto records = std::make_shared<Meddled>(*client_, [](const Step&) { return Result<>(); });
  records->copies_down = true;
  EXPECT_EQ(error_code(weights::Holder(records, kName).hold({})), Errc::kUnavailable);
  EXPECT_EQ(fetch().step, 2);
}

TEST_F(Weights, RemovalWaitsOutADeadPublishersClaim) {
  bool dead = false;
  const Meddler dies = [&](const Step& step) -> Result<> {
    dead |= step.puts_manifest();
    return dead ? Result<>(Error{Errc::kInterrupted, "dead"}) : Result<>();
  };
  EXPECT_FALSE(publish(1, dies).ok());
  EXPECT_FALSE(must(weights::remove(*client_, kName)));
  EXPECT_EQ(sets(), 0U);
}

TEST_F(Weights, AForeignKeyIsNotRemovedAndANameWithNoRoomForSpareKeysIsRefused) {
  put(kName, "something else");
  EXPECT_EQ(error_code(weights::remove(*client_, kName)), Errc::kInvalidArgument);
  EXPECT_EQ(must(client_->get(kName)), "something else");
  EXPECT_EQ(error_code(weights::publish(*client_, std::string(996, 'n'), {{as_bytes("x")}})),
            Errc::kInvalidArgument);
  EXPECT_TRUE(keys("n").empty());
}

// The publisher's own clock shows no stall here, as when a request is held up on its way.
class FrozenPublisher : public Weights {
 protected:
  // It publishes step 9. Before that call its claim runs out, and step 2 overtakes it. It dies
  // `lives` calls later, unless that is 0. False if it makes fewer calls.
  bool freeze_at(int call, int lives) {
    must(client_->remove_prefix(kName));
    publish(1);
    std::vector<Fetched> seen;
    int calls = 0;
    const Result<Version> version = publish(9, [&](const Step&) -> Result<> {
      if (++calls == call) {
        end_claims();
        seen.push_back(fetch());
        publish(2);
        seen.push_back(fetch());
      }
      if (lives == 0 || calls < call + lives) return {};
      return Error{Errc::kInterrupted, "dead"};
    });
    if (calls < call) return false;
    seen.push_back(fetch());
    collect();
    seen.push_back(fetch());
    for (const Fetched& each : seen)
      EXPECT_TRUE(each.step == 1 || each.step == 2 || each.step == 9);
    EXPECT_TRUE(std::ranges::is_sorted(seen, {}, &Fetched::version));
    EXPECT_NE(seen.back().step, 1);
    EXPECT_GE(seen.back().version, version.ok() ? *version : 0);
    EXPECT_EQ(fetch(seen.back().version).step, 0);
    if (lives == 0) expect_nothing_left();
    return true;
  }

  void expect_nothing_left() const {
    EXPECT_EQ(sets(), 1U);
    EXPECT_TRUE(must(weights::remove(*client_, kName)));
    for (const std::string& key : keys(kName)) EXPECT_CONTAINS(key, "/.after/");
  }
};

TEST_F(FrozenPublisher, LeavesTheWeightsReadableAtAnyStep) {
  for (int lives = 0; lives <= 6; ++lives) {
    int call = 1;
    for (; freeze_at(call, lives); ++call) ASSERT_FALSE(HasFailure()) << call << " " << lives;
    EXPECT_GT(call, 10);
  }
}

}  // namespace
}  // namespace leasehold::support
