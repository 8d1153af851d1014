// One shard's slots and records in the segment. Both grow in small steps, up to the geometry's
// bounds. The free lists are not stored: a restart works them out from the slots.
#pragma once

#include <vector>

#include "leasehold/result.h"
#include "segment/memory.h"
#include "store/node_state.h"
#include "store/record_heap.h"
#include "store/vacancy.h"

namespace leasehold::store {

// A new value needs a slot before the old one gives up its own. So no new key gets the last few.
inline constexpr uint64_t kSlotsForOverwrites = 32;
// So many markers take their slots from those, so that a full table can still be cleared or loaded.
inline constexpr uint64_t kSlotsForMarkers = 8;

inline constexpr int kEvictionsForASlot = 64;  // The most, for one entry.

// How far an entry may go into a table that is nearly full.
enum class Need : uint8_t {
  kNewKey,
  kBesideReaders,  // The value that it replaces is leased, and so may keep its slot for long.
  kTombstone,      // It may have the slots for overwrites.
  kUrgent,         // It replaces other entries, or they cannot go without it. It may have all.
};

// `old` is the key's entry, if it has one.
inline Need need_beside(Object old, Time now) {
  if (!old) return Need::kNewKey;
  return old.slot().lease.held(now) ? Need::kBesideReaders : Need::kUrgent;
}

inline uint64_t record_size(const Description& description, uint64_t size, size_t extents) {
  return round_up(description.key.size(), 4) +
         ((description.flags & kHasTerms) != 0 ? sizeof(Terms) : 0) + 4 * chunk_count(size) +
         extents * sizeof(PackedExtent) + Ledger::size_for(description.ledger_capacity());
}

class Table {
 public:
  Table(segment::Memory& memory, uint32_t shard);

  // Migrates an older table, frees each slot that fails its seal, and rebuilds the free lists.
  Result<> recover();

  Object at(uint32_t id) const { return {id, slots_ + id, seals_ + id, heap_, sum_}; }
  void prefetch(uint32_t id) const {
    prefetch_to_write(slots_ + id);
    prefetch_to_read(seals_ + id);
  }
  uint32_t slots_used() const { return slots_used_; }
  uint64_t stamp_offset(uint32_t id) const { return slots_offset_ + id * sizeof(Slot); }
  std::atomic<uint32_t>& seal_copy(uint32_t id) const { return seals_[id]; }
  const std::byte* base() const { return memory_.base(); }
  uint64_t arena_offset() const { return arena_offset_; }
  const segment::Geometry& geometry() const { return geometry_; }
  uint64_t bytes() const {
    return slots_used() * (sizeof(Slot) + segment::kSealSize) + heap_used();
  }

  // These three trust nothing in a slot that is in use, or in its record.
  bool within_bounds(Object object) const;
  bool intact(Object object) const;
  uint64_t apparent_record_size(Object object) const;
  void note_damage() const;  // See NodeState::is_damaged().

  uint64_t free_slots() const { return geometry().slots - slots_taken_; }
  uint64_t heap_used() const { return records_.used(); }
  uint64_t record_bytes() const { return records_.taken(); }  // Of those that are in use.
  // Only urgent entries have records beyond this.
  uint64_t end_of_open_heap() const { return std::min(heap_used(), records_.reserve_start()); }

  // In a cluster, tombstones go only once the pages of a checkpoint are stored beside them.
  void keep_room_for_pages() { keeps_room_for_pages_ = true; }
  // For a put of that key, whose entry is `old` if it has one.
  Need need_of(std::string_view key, Object old, Time now) const {
    return is_marker_key(key) && markers_ < kSlotsForMarkers ? Need::kUrgent
                                                             : need_beside(old, now);
  }
  // Whether an entry with a record of that size leaves what more urgent ones need.
  bool has_room(Need need, uint64_t record, uint64_t freed_slots = 0) const;
  // Whether create() would find these. They grow the table, if its file system lets them.
  bool has_free_slot() { return first_free_ != 0 || grow_slots(); }
  bool has_hole(Need need, uint64_t record);
  bool can_grow_by(uint64_t record) const {
    return heap_used() + record <= records_.reserve_start();
  }
  uint64_t slots_for_new_keys() const;

  double share_of(TableRoom entries) const;  // Of the room for new keys.
  double share_of(uint64_t entries) const;   // The same for so many of the usual size.
  // What is left of that room. It is below zero if urgent entries have taken more.
  TableRoom room_for_new_keys() const;

  // Starts fetching what create() will write, and gives the slot that it is likely to take.
  uint32_t prefetch_for_create(uint64_t record) const {
    const uint32_t id = std::max(first_free_, 1U) - 1;
    prefetch(id);
    records_.prefetch(record);
    return id;
  }
  // Fills in a slot and its record, and leaves its state kFree. Null if the table has no room.
  Object create(const Description& description, uint64_t size, std::span<const Extent> extents,
                Need need = Need::kUrgent);
  // Moves the record to where its ledger can list so many counts. Gives the size of the record if
  // it found no room, and otherwise 0. Unless it `must`, it takes only what the table has to spare.
  uint64_t grow_ledger(Object object, size_t counts, bool must);
  void destroy(Object object);

 private:
  bool reserve_slots(uint32_t first, uint64_t count);
  bool grow_slots();
  std::optional<uint64_t> allocate_record(Need need, uint64_t record);
  uint64_t apparent_ledger_size(Object object, uint64_t at) const;
  void check_sum();
  void drop_damaged(Object object) const;
  Result<> check_marks();
  Result<> migrate();
  bool migrate_slot(uint32_t id);
  Error invalid_slot(uint32_t id) const;

  segment::Memory& memory_;
  segment::Geometry geometry_ = memory_.geometry();
  uint32_t shard_;
  ShardState& state_;
  uint64_t slots_offset_;
  uint64_t heap_offset_;
  uint64_t arena_offset_;
  Slot* slots_;
  std::atomic<uint32_t>* seals_;
  std::byte* heap_;
  segment::SealSum* sum_ = memory_.seal_sum(shard_);
  // One more than its id. Free slots are chained through `links.next`.
  uint32_t first_free_ = 0;
  uint32_t slots_taken_ = 0;
  uint32_t slots_used_ = state_.slots_used;  // The segment's count is read only at a start.
  uint64_t pages_ = 0;
  uint64_t markers_ = 0;  // With their tombstones.
  bool keeps_room_for_pages_ = false;
  RecordHeap records_;
};

}  // namespace leasehold::store
