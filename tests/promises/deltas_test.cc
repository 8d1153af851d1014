// A publisher of deltas is stopped, or overtaken, ahead of each of its calls in turn.
#include "base/error.h"
#include "meddled.h"
#include "support/fixture.h"
#include "weights/delta/delta_writer.h"
#include "weights/holder.h"
#include "weights/publication.h"

namespace leasehold::support {
namespace {

using weights::delta::DeltaWriter;
using weights::delta::ShadowKeeper;

constexpr uint64_t kShard = 20000;
constexpr uint64_t kSize = 5 * kShard + 7;
constexpr uint64_t kDeltas = 2;

Result<> go_on(const Step& /*step*/) { return {}; }

// Does `action` ahead of call number `at`, and sets `reached`.
Meddler at_call(int at, bool& reached, const std::function<void()>& action) {
  reached = false;
  return [=, &reached, calls = std::make_shared<int>()](const Step&) {
    if ((*calls)++ == at) reached = true, action();
    return Result<>();
  };
}

class Deltas : public TcpNodeTest {
 protected:
  struct Trainer {
    std::string state = test_value(1, kSize);
    std::shared_ptr<ShadowKeeper> keeper = std::make_shared<ShadowKeeper>();
    std::unique_ptr<DeltaWriter> writer;
  };

  void SetUp() override { start(); }

  Result<> commit(Trainer& trainer, const Meddler& before = go_on) {
    for (size_t at = ++steps_ % 100; at < kSize; at += 997) ++trainer.state[at];
    const auto records = std::make_shared<Meddled>(*client_, before);
    weights::Publication draft(records, kName);
    states_[draft.set().id] = trainer.state;
    LH_TRY(draft.begin({{{kSize}}}, {.shard_bytes = kShard, .deltas = kDeltas}));
    trainer.writer = std::make_unique<DeltaWriter>(records, draft.set(), 0, 0s, trainer.keeper);
    must(trainer.writer->write({{as_bytes(trainer.state)}}));
    LH_TRY(draft.commit({{must(trainer.writer->receipt())}}));
    return {};
  }

  Result<> step(Trainer& trainer, const Meddler& before = go_on) {
    LH_TRY(commit(trainer, before));
    return trainer.writer->finish();
  }

  // Its next step gets a new base.
  Trainer trained() {
    Trainer trainer;
    for (uint64_t i = 0; i <= kDeltas; ++i) must(step(trainer));
    return trainer;
  }

  void expect_readable(const Meddler& before = go_on) {
    weights::Holder holder(std::make_shared<Meddled>(*client_, before), kName);
    ASSERT_TRUE(must(holder.hold({})));
    std::string bytes(kSize, '\0');
    must(holder.read({{std::as_writable_bytes(std::span(bytes))}}, 0));
    EXPECT_TRUE(bytes == states_.at(holder.contents().id));
  }

  size_t whole_shards() const {
    std::set<std::string> shards;
    for (const ObjectInfo& object : must(client_->list(kName)).objects) {
      if (object.size == kShard) shards.insert(object.key.substr(0, object.key.find('~')));
    }
    return shards.size();
  }

  void end_claims() const { must(client_->remove_prefix(kName + "/.writing/")); }

  size_t steps_ = 0;
  std::map<std::string, std::string> states_;  // By the id of each set.
};

TEST_F(Deltas, ACrashAtAnyCallLeavesAWholeSetAndRoomForTheNext) {
  for (int last = 0;; ++last) {
    SCOPED_TRACE(last);
    Trainer trainer = trained();
    int calls = 0;
    const auto crash = [&](const Step&) {
      return calls++ < last ? Result<>() : Error{Errc::kInterrupted, "crashed"};
    };
    if (step(trainer, crash).ok()) std::ignore = step(trainer, crash);
    end_claims();
    expect_readable();
    {
      const auto next = must(weights::Draft::begin(*client_, kName, {{{kSize}}}));
      EXPECT_EQ(whole_shards(), 5);
    }
    expect_readable();
    if (calls <= last) break;
  }
}

TEST_F(Deltas, ASetKeepsWhatItBuildsOnThoughAnotherIsPublishedMeanwhile) {
  bool reached = true;
  for (int at = 0; reached; ++at) {
    SCOPED_TRACE(at);
    Trainer trainer = trained();
    std::optional<weights::Publication> rival(std::in_place,
                                              std::make_shared<weights::Records>(*client_), kName);
    const std::string state = states_[rival->set().id] = test_value(2, kSize);
    const auto overtake = [&] {
      must(rival->begin({{{kSize}}}, {.shard_bytes = kShard}));
      auto writer = must(weights::Writer::open(*client_, kName, rival->set().encode(), 0));
      must(writer.write({{as_bytes(state)}}));
      must(rival->commit({{must(writer.receipt())}}));
      rival.reset();
    };
    std::ignore = step(trainer, at_call(at, reached, overtake));  // It may be taken for dead.
    expect_readable();
    must(step(trainer));
    expect_readable();
    EXPECT_EQ(whole_shards(), 5);
  }
}

TEST_F(Deltas, ASlowCollectorFreesNothingThatLaterSetsNeed) {
  for (const int steps : {1, 2, 4}) {
    bool reached = true;
    for (int at = 0; reached; ++at) {
      SCOPED_TRACE(at);
      Trainer trainer = trained();
      const auto train = [&] {
        for (int i = 0; i < steps; ++i) must(step(trainer));
      };
      Meddled records(*client_, at_call(at, reached, train));
      must(weights::Catalog(records, kName).collect());
      expect_readable();
    }
  }
}

TEST_F(Deltas, AReaderFindsTheNewBaseIfTheOldOneGoesUnderIt) {
  bool reached = true;
  for (int at = 0; reached; ++at) {
    Trainer trainer = trained();
    must(commit(trainer));
    expect_readable(at_call(at, reached, [&] { must(trainer.writer->finish()); }));
  }
  Trainer trainer = trained();
  must(commit(trainer));
  const auto choose = [&](const weights::Contents&) {
    must(trainer.writer->finish());
    return std::vector<weights::Range>{{0, {0, kSize}}};
  };
  std::string bytes(kSize, '\0');
  must(must(weights::Snapshot::hold(*client_, kName, {.choose = choose}))
           ->read({{std::as_writable_bytes(std::span(bytes))}}));
  EXPECT_TRUE(bytes == trainer.state);
}

TEST_F(Deltas, ABaseThatIsAlwaysCutShortIsStoredBeforeTheHistoryWouldEnd) {
  Trainer trainer = trained();
  trainer.keeper->is_wanted = true;
  for (uint64_t i = 0; i < 8 * kDeltas; ++i) {
    const Version last = must(weights::Snapshot::hold(*client_, kName))->version();
    must(step(trainer));
    EXPECT_TRUE(must(weights::Snapshot::hold(*client_, kName, {.in_buffers = last}))->patches());
    expect_readable();
    EXPECT_LE(must(client_->list(kName + "/.slots/")).objects.size(), 2 * kDeltas + 2);
  }
}

TEST_F(Deltas, ThePublicCallsPatchABufferInPlace) {
  const weights::Baseline baseline;
  std::string state = test_value(1, kSize);
  std::string own(kSize, '\0');
  Version version = 0;
  for (int i = 0; i < 8; ++i) {
    ++state[i];
    must(weights::publish(*client_, kName, {{as_bytes(state)}},
                          {.deltas = kDeltas, .baseline = &baseline}));
    const auto held = must(weights::Snapshot::hold(*client_, kName, {.in_buffers = version}));
    EXPECT_EQ(held->patches(), i > 0);
    must(held->read({{std::as_writable_bytes(std::span(own))}}));
    EXPECT_TRUE(own == state);
    version = held->version();
  }
}

}  // namespace
}  // namespace leasehold::support
