// One shard's slots and records in the segment. Both grow in small steps, up to the geometry's
// bounds. The free lists are not stored: a restart works them out from the slots.
#pragma once

#include <vector>

#include "leasehold/result.h"
#include "segment/memory.h"
#include "store/node_state.h"

namespace leasehold::store {

class Table {
 public:
  Table(segment::Memory& memory, uint32_t shard);

  // Migrates an older table, checks every slot and record, and rebuilds the free lists.
  Result<> recover();

  Object at(uint32_t id) const { return {id, slots_ + id, heap_}; }
  uint32_t slots_used() const { return state_.slots_used.load(std::memory_order_relaxed); }
  uint64_t stamp_offset(uint32_t id) const { return slots_offset_ + id * sizeof(Slot); }
  uint64_t arena_offset() const { return arena_offset_; }
  const segment::Geometry& geometry() const { return memory_.geometry(); }
  uint64_t bytes() const { return slots_used() * sizeof(Slot) + state_.heap_used; }

  uint64_t free_slots() const { return geometry().slots - slots_taken_; }
  uint64_t heap_used() const { return state_.heap_used; }
  uint64_t record_bytes() const { return record_bytes_; }  // Of those that are in use.

  // Fills in a slot and its record, and leaves its state kFree. Null if the table has no room.
  Object create(const Description& description, uint64_t size, std::span<const Extent> extents);
  void destroy(Object object);

 private:
  // Records of one size are freed and made again at about the same rate, so they skip the free
  // space.
  static constexpr size_t kCachedSizes = 64;
  static constexpr size_t kCachedRecords = 2048;

  bool grow_slots();
  std::optional<uint64_t> allocate_record(uint64_t size);
  bool uncache_records(uint64_t allowed);
  bool within_bounds(Object object) const;
  Result<> check_marks();
  Result<> migrate();
  bool migrate_slot(uint32_t id);
  Error invalid_slot(uint32_t id) const;

  segment::Memory& memory_;
  ShardState& state_;
  uint64_t slots_offset_;
  uint64_t heap_offset_;
  uint64_t arena_offset_;
  Slot* slots_;
  std::byte* heap_;
  // One more than its id. Free slots are chained through `links.next`.
  uint32_t first_free_ = 0;
  uint32_t slots_taken_ = 0;
  uint64_t record_bytes_ = 0;
  FreeSpace heap_space_;
  std::array<std::vector<uint32_t>, kCachedSizes> cached_records_;
};

}  // namespace leasehold::store
