#include <gtest/gtest.h>
#include <sys/wait.h>

#include <csignal>
#include <thread>

#include "store/test_store.h"

namespace leasehold::store {
namespace {

// Memory that a forked child shares with its parent.
class SharedMemory final : public segment::Memory {
 public:
  std::byte* base() const override { return mapping_.get(); }
  const segment::Geometry& geometry() const override { return geometry_; }
  bool reserve(uint64_t /*offset*/, uint64_t /*length*/) override { return true; }

 private:
  segment::Geometry geometry_ = segment::Geometry::for_memory(kMiB, 1);
  Mapping mapping_ = map_memory(geometry_.total(), PROT_READ | PROT_WRITE,
                                MAP_SHARED | MAP_ANONYMOUS | MAP_NORESERVE);
};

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
TEST(Recovery, ADamagedSlotOrRecordIsRefusedOrDoesNoHarm) {
  TestStore store(64 * kKiB);
  ASSERT_TRUE(store.put("key", "value", {.keep = true}));
  const TestLease found = *store.find("key");
  char* slot = store.memory().at<char>(found.stamp_offset);
  char* record = store.memory().at<char>(store.memory().geometry().heap_offset(found.shard));
  const std::string good_slot(slot, sizeof(Slot));
  const std::string good_record(record, 16);
  int refused = 0;
  for (uint64_t bit = 0; bit < 8 * (good_slot.size() + good_record.size()); ++bit) {
    const uint64_t at = bit / 8;
    // A state of "free" or "hidden" is all that a removal leaves, so nothing can tell it from one.
    if (at == offsetof(Slot, state)) continue;
    good_slot.copy(slot, good_slot.size());
    good_record.copy(record, good_record.size());
    (at < sizeof(Slot) ? slot[at] : record[at - sizeof(Slot)]) ^= static_cast<char>(1 << bit % 8);
    if (!store.restart().ok()) {
      ++refused;
      continue;
    }
    ASSERT_EQ(store.read(store.find("key")), "value") << "bit " << bit;
    store.pass(1min);
    ASSERT_EQ(store->usage().kept, kGranule) << "bit " << bit;
  }
  EXPECT_GT(refused, 200);
}

}  // namespace
}  // namespace leasehold::store
