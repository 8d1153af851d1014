#include <gtest/gtest.h>
#include <sys/wait.h>

#include <csignal>
#include <set>
#include <thread>

#include "store/test_kills.h"
#include "store/test_store.h"

namespace leasehold::store {
namespace {

constexpr segment::Geometry kSmallGeometry{
    .memory = 64 * kKiB, .slots = 512, .heap_bytes = 32 * kKiB, .log_entries = 8};

// Write number n goes to key n % kKeys, and every seventh is a removal.
constexpr uint64_t kKeys = 16;
std::string key_of(uint64_t write) { return std::to_string(write % kKeys); }
std::optional<std::string> value_of(uint64_t write) {
  if (write % 7 == 0) return std::nullopt;
  return test_value(write, write * 37 % 200);
}

void perform(TestStore& store, uint64_t write) {
  const std::optional<TestLease> lease = write % 3 == 0 ? store.lease(key_of(write)) : std::nullopt;
  if (const std::optional<std::string> value = value_of(write)) {
    LH_CHECK(store.put(key_of(write), *value, {.keep = write % 2 == 0}));
  } else {
    store.remove(key_of(write));
  }
  if (lease) store.release(*lease);
}

// The child does nothing but write, so nearly every kill lands inside the store's own code.
TEST(Recovery, AKillAtAnyInstantLeavesEachWriteWholeOrAbsent) {
  TestStore store(std::make_unique<SharedMemory>(), {});
  const Mapping page = map_memory(kPageSize, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS);
  auto& finished = *reinterpret_cast<std::atomic<uint64_t>*>(page.get());
  for (; finished < kKeys; ++finished) perform(store, finished);
  for (int kills = 0; kills < (kSanitized ? 30 : 300); ++kills) {
    const uint64_t before = finished;
    const pid_t child = fork();
    ASSERT_GE(child, 0);
    if (child == 0) {
      for (; finished < before + 100'000'000; ++finished) perform(store, finished);
      _exit(1);
    }
    for (const Time end = boot_time() + 10s; finished < before + 200 && boot_time() < end;) {
      std::this_thread::yield();
    }
    kill(child, SIGKILL);
    int status = 0;
    waitpid(child, &status, 0);
    ASSERT_EQ(WTERMSIG(status), SIGKILL);

    const Result<> restarted = store.restart();
    ASSERT_TRUE(restarted.ok()) << restarted.error().message;
    for (uint64_t write = finished - kKeys; write < finished; ++write) {
      const std::optional<std::string> value = store.read(store.find(key_of(write)));
      const bool in_flight = write + kKeys == finished && value == value_of(finished);
      ASSERT_TRUE(value == value_of(write) || in_flight) << "write " << write;
    }
    store.pass(1min);
    ASSERT_EQ(store->usage().writing + store->usage().leased, 0U);
  }
}

TEST(Recovery, AHiddenVersionOutlivesARestartUntilItsLeaseExpires) {
  TestStore store(64 * kKiB);
  ASSERT_TRUE(store.put("key", test_value(1, 40 * kKiB)));
  const std::optional<TestLease> view = store.lease("key");
  store.remove("key");
  ASSERT_TRUE(store.restart().ok());
  store.pass(30s);
  EXPECT_FALSE(store.find("key"));
  EXPECT_FALSE(store.put("other", test_value(2, 40 * kKiB)));
  EXPECT_TRUE(store.read(view) == test_value(1, 40 * kKiB));
  store.pass(1s);
  EXPECT_TRUE(store.put("other", test_value(2, 40 * kKiB)));
}

TEST(Recovery, TheOldestObjectsAreStillEvictedFirst) {
  constexpr int kFit = 256;
  TestStore store(kFit * kKiB);
  int next = 0;
  const auto put_more = [&](int count) {
    for (; count > 0; --count) {
      ASSERT_TRUE(store.put_size("key" + std::to_string(next++), kKiB));
      store.step_clock(1ms);
    }
  };
  put_more(3 * kFit);
  ASSERT_TRUE(store.restart().ok());
  put_more(kFit / 2);
  for (int i = 0; i < next; ++i) {
    EXPECT_EQ(store.find("key" + std::to_string(i)).has_value(), i >= next - kFit) << i;
  }
}

// Flips each bit of one object's slot and record in turn.
TEST(Recovery, ADamagedSlotOrRecordIsNoticedOrDoesNoHarm) {
  TestStore store(64 * kKiB);
  ASSERT_TRUE(store.put("key", "value", {.keep = true}));
  const TestLease found = *store.find("key");
  char* slot = store.memory().at<char>(found.stamp_offset);
  char* record = store.memory().at<char>(store.memory().geometry().heap_offset(found.shard));
  const std::string good_slot(slot, sizeof(Slot));
  const std::string good_record(record, 16);
  auto& seal_copy =
      *store.memory().at<uint32_t>(store.memory().geometry().seals_offset(found.shard));
  const uint32_t good_seal = seal_copy;
  int noticed = 0;
  for (uint64_t bit = 0; bit < 8 * (good_slot.size() + good_record.size()); ++bit) {
    const uint64_t at = bit / 8;
    good_slot.copy(slot, good_slot.size());
    good_record.copy(record, good_record.size());
    seal_copy = good_seal;
    (at < sizeof(Slot) ? slot[at] : record[at - sizeof(Slot)]) ^= static_cast<char>(1 << bit % 8);
    store->state().set_damaged(found.shard, false);
    ASSERT_TRUE(store.restart().ok()) << "bit " << bit;
    if (store->state().is_damaged(found.shard)) {
      ++noticed;
      continue;
    }
    ASSERT_EQ(store.read(store.find("key")), "value") << "bit " << bit;
    store.pass(1min);
    ASSERT_EQ(store->usage().kept, kGranule) << "bit " << bit;
  }
  EXPECT_GT(noticed, 200);
}

// All that a restart must bring back of a key, unless it notices damage.
std::string describe(TestStore& store, std::string_view name) {
  const Key key(name);
  const std::optional<std::string> value = store.read(store.find(name));
  Guard guard(*store);
  const Object entry = guard.lock(shard_of(key.partition())).find(key);
  if (!entry) return "absent";
  const Terms terms = entry.has(kHasTerms) ? entry.terms() : Terms{};
  return fmt::format("{} state {} version {} confirmed {} keep {} terms {}", value.value_or("none"),
                     static_cast<int>(entry.state()), entry.version(), entry.confirmed(),
                     entry.has(kKeep), printable(as_text(std::as_bytes(std::span(&terms, 1)))));
}

// The kill falls after each instruction in turn, which random kills would take hours to do.
TEST(Recovery, AKillAtAnyInstructionIsNeverTakenForDamage) {
  if (kSanitized) GTEST_SKIP() << "too many instructions";
  TestStore store(std::make_unique<SharedMemory>(kSmallGeometry), {});
  const Key key("key");
  const uint32_t number = shard_of(key.partition());
  const auto work = [&] {
    store.put("key", "first", {.reads = 5, .ttl = 1h});
    store.touch("key");
    const std::optional<TestLease> held = store.lease("key");
    {
      Guard guard(*store);
      Shard& shard = guard.lock(number);
      shard.set_tally(shard.find(key), {2, 1, 1}, shard.now());
      shard.keep_tombstones(key.partition(), true);
    }
    store.put("key", "second");
    store.release(*held);
    store.remove("key");
    store.remove("key");
  };
  std::set<std::string> outcomes;
  kill_at_each_instruction(store.memory(), number, work, [&](const Remains& remains) {
    TestStore next(std::make_unique<segment::PrivateMemory>(kSmallGeometry), {});
    remains.copy_to(next.memory());
    const Result<> restarted = next.restart();
    ASSERT_TRUE(restarted.ok()) << restarted.error().message;
    // Nothing here confirms a write, so none may come back as if other nodes had it.
    const Object entry = Guard(*next).lock(number).find(key);
    EXPECT_TRUE(!entry || entry.state() != State::kLive || !entry.confirmed());
    outcomes.insert(next.read(next.find("key")).value_or("none"));
  });
  EXPECT_EQ(outcomes, (std::set<std::string>{"none", "first", "second"}));
}

// The sixteenth moves the record.
TEST(Recovery, AKillAtAnyInstructionLeavesEachCountListedAndAddedOrNeither) {
  if (kSanitized) GTEST_SKIP() << "too many instructions";
  TestStore store(std::make_unique<SharedMemory>(kSmallGeometry), {});
  const Key key("key");
  const uint32_t number = shard_of(key.partition());
  const auto counts_up_to = [](uint32_t last) {
    std::vector<AddedCount> counts;
    for (uint64_t id = 1; id <= last; ++id) counts.push_back({id, 100 + id});
    return counts;
  };
  const auto count_to = [&](uint32_t last) {
    Guard guard(*store);
    Shard& shard = guard.lock(number);
    shard.set_tally(shard.find(key), {.verified = last, .latest = counts_up_to(last)}, shard.now());
  };
  store.put("key", "value", {.reads = 9999});
  count_to(8);  // That makes room for 15.
  count_to(14);
  std::set<uint32_t> outcomes;
  const auto work = [&] {
    for (const uint32_t last : {15, 16, 17}) count_to(last);
  };
  kill_at_each_instruction(store.memory(), number, work, [&](const Remains& remains) {
    TestStore next(std::make_unique<segment::PrivateMemory>(kSmallGeometry), {});
    remains.copy_to(next.memory());
    ASSERT_TRUE(next.restart().ok());
    ASSERT_EQ(next.read(next.find("key")), "value");
    const Tally tally = Guard(*next).lock(number).find(key).tally();
    EXPECT_TRUE(tally.latest == counts_up_to(tally.verified));
    EXPECT_EQ(tally.horizon, 0U);
    outcomes.insert(tally.verified);
  });
  EXPECT_EQ(outcomes, (std::set<uint32_t>{14, 15, 16, 17}));
}

// Only the seventh reader has heard, so the first takes its place.
TEST(Recovery, AKillAtAnyInstructionDropsNoCountThatMustStay) {
  if (kSanitized) GTEST_SKIP() << "too many instructions";
  TestStore store(std::make_unique<SharedMemory>(kSmallGeometry), {});
  const Key key("key");
  const uint32_t number = shard_of(key.partition());
  store.put("key", "value", {.reads = 16});
  Tally tally;
  const auto add = [&] {
    ++tally.verified;
    tally.latest.push_back({tally.verified | AddedCount::kUnheard, uint64_t{100} + tally.verified});
  };
  const auto write = [&] { Guard(*store).lock(number).find(key).set_tally(tally, {}); };
  while (tally.verified < 15) add();
  tally.note_heard(7);
  write();
  add();
  ASSERT_TRUE(tally.shorten_to(15));
  std::set<uint32_t> outcomes;
  kill_at_each_instruction(store.memory(), number, write, [&](const Remains& remains) {
    TestStore next(std::make_unique<segment::PrivateMemory>(kSmallGeometry), {});
    remains.copy_to(next.memory());
    ASSERT_TRUE(next.restart().ok());
    const Tally left = Guard(*next).lock(number).find(key).tally();
    for (uint64_t id = 1; id <= 16; ++id) {
      EXPECT_EQ(left.has(id, id == 7 ? 0 : UINT64_MAX).value_or(true), id <= left.verified) << id;
    }
    outcomes.insert(left.verified);
  });
  EXPECT_EQ(outcomes, (std::set<uint32_t>{15, 16}));
}

// A store whose one key has the first slot and record of its shard.
class Damage : public testing::TestWithParam<State> {
 protected:
  void SetUp() override {
    ASSERT_TRUE(store_.put("key", "value", {.keep = true, .reads = 3, .ttl = 24h}));
    if (GetParam() == State::kHidden || GetParam() == State::kBuried) store_.lease("key");
    if (GetParam() == State::kBuried || GetParam() == State::kTombstone)
      Guard(*store_).lock(shard_).keep_tombstones(Key("key").partition(), true);
    if (GetParam() != State::kLive) store_.remove("key");
    ASSERT_EQ(Guard(*store_).lock(shard_).table().at(0).state(), GetParam());
    expected_ = describe(store_, "key");
    for (const std::span<char> part : {slot_, record_, marks_, seal_copy_})
      good_.emplace_back(part, std::string(part.begin(), part.end()));
  }

  // Undoes the last damage, does this one, and restarts. True if that was refused, or marked the
  // shard.
  bool noticed_after(const std::function<void()>& damage) {
    for (const auto& [part, bytes] : good_) bytes.copy(part.data(), part.size());
    state_.set_damaged(shard_, false);
    damage();
    if (!store_.restart().ok() || state_.is_damaged(shard_)) return true;
    EXPECT_EQ(describe(store_, "key"), expected_);
    store_.pass(0s);
    EXPECT_EQ(store_->usage().writing, 0U);
    return false;
  }

  TestStore store_{std::make_unique<segment::PrivateMemory>(kSmallGeometry), {}};
  NodeState& state_ = store_->state();
  uint32_t shard_ = shard_of(Key("key").partition());
  std::span<char> slot_{store_.memory().at<char>(kSmallGeometry.slots_offset(shard_)),
                        sizeof(Slot)};
  std::span<char> record_{store_.memory().at<char>(kSmallGeometry.heap_offset(shard_)), 44};
  std::span<char> seal_copy_{store_.memory().at<char>(kSmallGeometry.seals_offset(shard_)),
                             segment::kSealSize};
  std::span<char> marks_{reinterpret_cast<char*>(&store_->state().shards[shard_]),
                         sizeof(ShardState)};
  std::vector<std::pair<std::span<char>, std::string>> good_;
  std::string expected_;
};

INSTANTIATE_TEST_SUITE_P(InEachState, Damage,
                         testing::Values(State::kFree, State::kLive, State::kHidden, State::kBuried,
                                         State::kTombstone));

TEST_P(Damage, ToAnyByteOfASlotOrRecordIsNoticedOrChangesNothing) {
  ASSERT_FALSE(noticed_after([] {}));
  for (const std::span<char> part : {slot_, record_, marks_, seal_copy_}) {
    for (size_t at = 0; at < part.size(); ++at) {
      for (const int bits : {1, 2, 3, 4, 8, 16, 32, 64, 128, 255, int{part[at]}}) {
        noticed_after([&] { part[at] = static_cast<char>(part[at] ^ bits); });
        ASSERT_FALSE(HasFailure()) << "byte " << at << " of " << part.size() << ", bits " << bits;
      }
    }
  }
}

TEST(Recovery, AnEarlierReleasesMarkOfAnUnconfirmedWriteIsKept) {
  TestStore store(64 * kKiB);
  const Key key("key");
  const auto entry = [&] { return Guard(*store).lock(shard_of(key.partition())).find(key); };
  ASSERT_TRUE(store.put(key.text, "value"));
  entry().confirm();
  entry().slot().old_mark = 1;
  ASSERT_TRUE(store.restart().ok());
  EXPECT_FALSE(entry().confirmed());
  entry().confirm();
  ASSERT_TRUE(store.restart().ok());
  EXPECT_TRUE(entry().confirmed());
}

TEST_P(Damage, ThatClearsASlotIsNoticed) {
  EXPECT_TRUE(noticed_after([&] { std::fill(slot_.begin(), slot_.end(), 0); }));
}

TEST_P(Damage, ThatClearsTheMarksOfATableInUseIsNoticed) {
  EXPECT_EQ(noticed_after([&] { std::fill(marks_.begin(), marks_.end(), 0); }),
            GetParam() != State::kFree);
}

}  // namespace
}  // namespace leasehold::store
