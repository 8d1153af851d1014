// An object as it lies in the segment: a fixed slot, and a record of its variable parts.
//
// Invariant: a slot's `state` is written last, in one store, so that a node killed at any instant
// leaves each object either whole or absent.
#pragma once

#include <atomic>
#include <span>
#include <string_view>

#include "base/checksum.h"
#include "lease/folded_lease.h"
#include "segment/layout.h"
#include "store/arena.h"

namespace leasehold::store {

enum class State : uint8_t {
  kFree,
  kStaged,     // Written here, and waiting for the other copies. A restart publishes it.
  kLive,       // The key's present value.
  kHidden,     // Overwritten or removed, and kept for its readers.
  kBuried,     // A tombstone whose bytes are still kept for readers.
  kTombstone,  // Says that the key has no value, where having no entry would not.
};

// Where an object waits. The first kQueues are the eviction queues.
enum class Place : uint8_t { kUnread, kRead, kHot, kLeased, kKept, kNowhere };
inline constexpr size_t kQueues = 3;
inline constexpr size_t kPlaces = 6;

constexpr bool is_queue(Place place) { return static_cast<size_t>(place) < kQueues; }

struct Links {
  uint32_t previous = 0;
  uint32_t next = 0;
};

inline constexpr uint8_t kKeep = 1;
inline constexpr uint8_t kHasTerms = 2;
inline constexpr uint8_t kMirror = 4;  // Another node's object, held for readers on this host.
inline constexpr uint8_t kMaxHeat = 3;
inline constexpr uint64_t kMaxValue = (uint64_t{1} << 40) - 1;

//  0       4        8         16      40      48         52       56         58      60
//  | stamp | record | version | lease | links | size_low | queued | key_size | check |
//
//  60          61      62      63                        64
//  | size_high | state | flags | place:3 heat:2 pinned:1 |
struct Slot {
  std::atomic<uint32_t> stamp;  // Changes before the object's bytes are reused.
  uint32_t record;              // In units of 4 bytes, within the shard's heap.
  Version version;
  lease::FoldedLease lease;
  Links links;
  uint32_t size_low;
  uint32_t queued;  // When it joined its eviction queue, or which timer it waits on.
  uint16_t key_size;
  uint16_t check;  // Of what never changes, to tell a damaged segment.
  uint8_t size_high;
  std::atomic<State> state;
  uint8_t flags;
  uint8_t place : 3;
  uint8_t heat : 2;    // How often it was leased, on any copy.
  uint8_t pinned : 1;  // Its bytes are being sent to another node.
};
static_assert(sizeof(Slot) == segment::kSlotSize);

// The retention of an object that has `reads` or a `ttl`.
struct [[gnu::packed, gnu::aligned(4)]] Terms {
  uint32_t reads = 0;
  uint32_t verified = 0;
  int32_t granted = 0;     // Leases on any copy, less those released without a whole read.
  int64_t deadline = 0;    // When the ttl ends, or 0.
  int64_t hold_until = 0;  // When the leases that other copies reported will have ended.
};

// An extent in 8 bytes: a 37-bit offset within the arena and a 27-bit length, both in granules.
struct [[gnu::packed, gnu::aligned(4)]] PackedExtent {
  uint64_t bits;

  static PackedExtent pack(Extent extent, uint64_t arena) {
    return {(extent.offset - arena) / kGranule << 27 | extent.length / kGranule};
  }
  Extent unpack(uint64_t arena) const {
    return {arena + (bits >> 27) * kGranule, (bits & ((1U << 27) - 1)) * kGranule};
  }
};

// A handle to a slot and its record:  | key, padded to 4 | Terms, if any | checksums | extents |
class Object {
 public:
  Object() = default;
  Object(uint32_t id, Slot* slot, std::byte* heap) : id_(id), slot_(slot), heap_(heap) {}

  explicit operator bool() const { return slot_ != nullptr; }
  uint32_t id() const { return id_; }  // Within its shard.
  Slot& slot() const { return *slot_; }
  State state() const { return slot_->state.load(std::memory_order_relaxed); }
  Place place() const { return static_cast<Place>(slot_->place); }
  Version version() const { return slot_->version; }
  uint64_t size() const { return uint64_t{slot_->size_high} << 32 | slot_->size_low; }
  bool has(uint8_t flag) const { return (slot_->flags & flag) != 0; }
  bool counted() const { return has(kHasTerms) && terms().reads > 0; }
  bool holds_bytes() const { return state() != State::kFree && state() != State::kTombstone; }

  std::byte* record() const { return heap_ + uint64_t{slot_->record} * 4; }
  std::string_view key() const { return as_text({record(), slot_->key_size}); }
  Terms& terms() const { return *reinterpret_cast<Terms*>(record() + terms_at()); }
  std::span<uint32_t> checksums() const {
    return {reinterpret_cast<uint32_t*>(record() + checksums_at()), chunk_count(size())};
  }
  uint64_t extents_at() const { return checksums_at() + 4 * chunk_count(size()); }
  // There are as many as it takes to cover the size.
  std::span<PackedExtent> extents() const {
    auto* first = reinterpret_cast<PackedExtent*>(record() + extents_at());
    size_t count = 0;
    for (uint64_t covered = 0; covered < size();) covered += first[count++].unpack(0).length;
    return {first, count};
  }
  uint64_t record_size() const { return extents_at() + extents().size_bytes(); }

  uint16_t compute_check() const {
    const std::array<uint64_t, 2> fixed{size(), slot_->flags};
    const Bytes rest(record() + checksums_at(), record_size() - checksums_at());
    return crc32c(rest, crc32c(as_bytes(key()), crc32c(std::as_bytes(std::span(fixed)))));
  }

 private:
  uint64_t terms_at() const { return round_up(slot_->key_size, 4); }
  uint64_t checksums_at() const { return terms_at() + (has(kHasTerms) ? sizeof(Terms) : 0); }

  uint32_t id_ = 0;
  Slot* slot_ = nullptr;
  std::byte* heap_ = nullptr;
};

// All that describes an object to be made, but its bytes.
struct Description {
  std::string_view key;
  Version version = 0;
  uint8_t flags = 0;
  uint8_t heat = 0;
  Terms terms;
  std::span<const uint32_t> checksums;
};

}  // namespace leasehold::store
