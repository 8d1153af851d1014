// For tests only: a store on a manual clock, driven by key as a node would drive it.
#pragma once

#include <functional>
#include <string>

#include "../../tests/support/sanitized.h"
#include "../../tests/support/value.h"
#include "base/error.h"
#include "store/store.h"

namespace leasehold::store {

struct TestLease {
  uint32_t shard = 0;
  uint32_t id = 0;
  uint32_t stamp = 0;
  uint64_t sequence = 0;
  uint64_t stamp_offset = 0;
  uint64_t size = 0;
  Extents extents;
};

// Memory that a forked child shares with its parent.
class SharedMemory final : public segment::Memory {
 public:
  explicit SharedMemory(segment::Geometry geometry = segment::Geometry::for_memory(kMiB, 1))
      : geometry_(geometry) {}

  std::byte* base() const override { return mapping_.get(); }
  const segment::Geometry& geometry() const override { return geometry_; }
  bool reserve(uint64_t /*offset*/, uint64_t /*length*/) override { return true; }

 private:
  segment::Geometry geometry_;
  Mapping mapping_ = map_memory(geometry_.total(), PROT_READ | PROT_WRITE,
                                MAP_SHARED | MAP_ANONYMOUS | MAP_NORESERVE);
};

// The store reads its clock between the steps of a search for room, where a thread may be
// overtaken.
struct InterruptingClock final : Clock {
  Time now() const override {
    if (interruption) std::exchange(interruption, nullptr)();
    return time.now();
  }

  ManualClock time;
  mutable std::function<void()> interruption;
};

class TestStore {
 public:
  TestStore(std::unique_ptr<segment::Memory> memory, Options options)
      : memory_(std::move(memory)), options_(std::move(options)) {
    LH_CHECK(restart().ok());
  }
  explicit TestStore(uint64_t size, Options options = {}, uint64_t max_objects = 0)
      : TestStore(std::make_unique<segment::PrivateMemory>(
                      segment::Geometry::for_memory(size, max_objects)),
                  std::move(options)) {}

  Store* operator->() const { return store_.get(); }
  Store& operator*() const { return *store_; }
  segment::Memory& memory() const { return *memory_; }
  Time now() const { return clock_.now(); }

  // A snapshot walks every timer, and those pile up in a test that only steps the clock.
  uint64_t count(Counter counter) const {
    if (counter >= kExpiredLeases) return store_->counters()[counter];
    uint64_t total = 0;
    for (uint32_t shard = 0; shard < kShards; ++shard)
      total += Guard(*store_).lock(shard).counters()[counter];
    return total;
  }

  // Forgets all that is not in the segment.
  Result<> restart() {
    store_.reset();
    evictor_ = {};
    Result<std::unique_ptr<Store>> opened = Store::open(*memory_, clock_, options_);
    LH_TRY(opened);
    store_ = *std::move(opened);
    return {};
  }

  void step_clock(Duration time) { clock_.time.advance(time); }
  void at_next_reading_of_the_clock(std::function<void()> action) {
    clock_.interruption = std::move(action);
  }
  void pass(Duration time) {
    step_clock(time);
    store_->expire();
  }

  bool put(std::string_view key, std::string_view value, Retention retention = {}) {
    return put_size(key, value.size(), retention, value);
  }

  // With no `value` it touches no byte of the arena, so a simulated arena costs no memory.
  bool put_size(std::string_view name, uint64_t size, Retention retention = {},
                std::string_view value = {}) {
    return put_with(evictor_, name, size, retention, value);
  }

  // Threads that put at once each bring their own evictor.
  bool put_with(Evictor& evictor, std::string_view name, uint64_t size, Retention retention = {},
                std::string_view value = {}) {
    std::optional<Room> room = store_->reserve(size, evictor);
    if (!room) return false;
    std::vector<uint32_t> checksums(chunk_count(size));
    for (size_t i = 0; i * kChunkSize < value.size(); ++i)
      checksums[i] = crc32c(as_bytes(value.substr(i * kChunkSize, kChunkSize)));
    for (const Extent& extent : room->extents()) {
      value.remove_prefix(value.copy(memory_->at<char>(extent.offset), extent.length));
    }
    const Key key(name);
    const bool has_terms = retention.reads > 0 || retention.ttl > 0s;
    Guard guard(*store_);
    Shard& shard = lock(guard, key);
    const Description description{
        .key = name,
        .version = next_version(key),
        .flags = static_cast<uint8_t>((retention.keep ? kKeep : 0) | (has_terms ? kHasTerms : 0)),
        .terms = {.reads = retention.reads,
                  .deadline = retention.ttl > 0s ? (now() + retention.ttl).count() : 0},
        .checksums = checksums};
    const Object staged = shard.stage(key, description, *room, description.version);
    if (staged) shard.publish(key, staged);
    return static_cast<bool>(staged);
  }

  bool remove(std::string_view name) {
    const Key key(name);
    Guard guard(*store_);
    Shard& shard = lock(guard, key);
    return shard.remove(key, next_version(key), next_version(key));
  }

  // The key's address, without a lease.
  std::optional<TestLease> find(std::string_view name) const { return look_up(name, false); }
  std::optional<TestLease> lease(std::string_view name) { return look_up(name, true); }

  void release(const TestLease& lease) {
    Guard guard(*store_);
    Shard& shard = guard.lock(lease.shard);
    if (const Object object = shard.holder_of(lease.id, lease.stamp)) {
      shard.release(object, lease.sequence);
    }
  }

  // Leases and releases. False on a miss.
  bool touch(std::string_view name) {
    const std::optional<TestLease> held = lease(name);
    if (held) release(*held);
    return held.has_value();
  }

  // What a one-sided read gives: nothing if the stamp has changed.
  std::optional<std::string> read(const std::optional<TestLease>& lease) const {
    if (!lease || *memory_->at<uint32_t>(lease->stamp_offset) != lease->stamp) return std::nullopt;
    std::string value;
    for (const Extent& extent : lease->extents) {
      value.append(memory_->at<char>(extent.offset), extent.length);
    }
    value.resize(lease->size);
    return value;
  }

 private:
  Shard& lock(Guard& guard, const Key& key) const {
    return guard.lock(shard_of(store_->partition_of(key.hash)));
  }

  Version next_version(const Key& key) const {
    return store_->state().partitions[store_->partition_of(key.hash)].last_version + 1;
  }

  std::optional<TestLease> look_up(std::string_view name, bool grant) const {
    const Key key(name);
    Guard guard(*store_);
    Shard& shard = lock(guard, key);
    const Object object = shard.find(key);
    if (!shard.readable(object)) return std::nullopt;
    TestLease found{.shard = shard.number(),
                    .id = object.id(),
                    .stamp = object.slot().stamp,
                    .sequence = grant ? shard.grant(object) : 0,
                    .stamp_offset = shard.table().stamp_offset(object.id()),
                    .size = object.size()};
    for (const PackedExtent& extent : object.extents()) {
      found.extents.push_back(extent.unpack(shard.table().arena_offset()));
    }
    return found;
  }

  std::unique_ptr<segment::Memory> memory_;
  Options options_;
  InterruptingClock clock_;
  Evictor evictor_;
  std::unique_ptr<Store> store_;
};

}  // namespace leasehold::store
