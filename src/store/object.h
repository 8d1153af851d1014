// An object as it lies in the segment: a fixed slot, and a record of its variable parts.
//
// Invariant: a slot's state and its check are one word, the seal, which is written last and in one
// store. So a node killed at any instant leaves each object either whole or absent, and with a seal
// that matches. All that the seal covers is changed through Object, and nowhere else.
//
// A seal shows that a slot was valid at some place and time. Its copy, in another part of the
// segment, shows that it is this slot's, and the latest.
#pragma once

#include <atomic>
#include <span>
#include <string_view>

#include "base/checksum.h"
#include "base/key_kind.h"
#include "base/tally.h"
#include "lease/folded_lease.h"
#include "segment/layout.h"
#include "segment/witness.h"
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
enum class Place : uint8_t { kUnread, kRead, kLeased, kKept, kNowhere };
inline constexpr size_t kQueues = 2;
inline constexpr size_t kPlaces = 5;

constexpr bool is_queue(Place place) { return static_cast<size_t>(place) < kQueues; }

struct Links {
  uint32_t previous = 0;
  uint32_t next = 0;
};

inline constexpr uint8_t kKeep = 1;
inline constexpr uint8_t kHasTerms = 2;
inline constexpr uint8_t kMirror = 4;    // Another node's object, held for readers on this host.
inline constexpr uint8_t kIfAbsent = 8;  // It was put on that condition.
inline constexpr uint8_t kMaxHeat = 3;
inline constexpr uint64_t kMaxValue = (uint64_t{1} << 40) - 1;

//  0       4        8         16      40      48         52       56
//  | stamp | record | version | lease | links | size_low | queued |
//
//  56                    58          59                                      60     64
//  | key_size:11 flags:5 | size_high | place:3 heat:2 pinned:1 old_mark:1    | seal |
struct Slot {
  std::atomic<uint32_t> stamp;  // Changes before the object's bytes are reused.
  uint32_t record;              // In units of 4 bytes, within the shard's heap.
  Version version;
  lease::FoldedLease lease;
  Links links;
  uint32_t size_low;
  uint32_t queued;  // When it joined its eviction queue, or which timer it waits on.
  uint16_t key_size : 11;
  uint16_t flags : 5;
  uint8_t size_high;
  uint8_t place : 3;
  uint8_t heat : 2;      // How often it was leased, on any copy.
  uint8_t pinned : 1;    // Its bytes are being sent to another node.
  uint8_t old_mark : 1;  // Where releases up to 0.2.0 had kUnconfirmedBit.
  std::atomic<uint32_t> seal;
};
static_assert(sizeof(Slot) == segment::kSlotSize && offsetof(Slot, seal) == 60);

// A seal's second byte is | state:3 kind:3 unconfirmed:1 sealed:1 |, and the others are the check.
inline constexpr uint32_t kCheckBits = 0xffff00ff;
inline constexpr uint32_t kSealedBit = 0x8000;
inline constexpr uint32_t kUnconfirmedBit = 0x4000;
inline constexpr uint32_t kUnconfirmed =
    0xc3960069 | kUnconfirmedBit;  // With its share of the check.
inline constexpr uint32_t kAmending =
    0x5aa5003c;  // Stands in for the sum of what is being changed.

// The whole seal of a free slot, and the state's share in that of any other.
constexpr uint32_t seal_of(State state) {
  const auto number = static_cast<uint32_t>(state);
  return ((number + 1) * 0x9e3779b1 & kCheckBits) | kSealedBit | number << 8;
}

// The kind's share in a seal.
constexpr uint32_t seal_of(KeyKind kind) {
  const auto number = static_cast<uint32_t>(kind);
  return (number * 0x85ebca6b & kCheckBits) | number << 11;
}

// The retention of an object that has `reads` or a `ttl`.
struct [[gnu::packed, gnu::aligned(4)]] Terms {
  uint32_t reads : 31 = 0;
  uint32_t has_ledger : 1 = 0;
  uint32_t verified = 0;
  uint32_t ended = 0;         // For these two, see Tally.
  int64_t deadline = 0;       // When the ttl ends, or 0.
  uint64_t unadded : 16 = 0;  // Its `known`, less `verified`.
  uint64_t hold : 48 = 0;

  uint32_t known() const { return verified + static_cast<uint32_t>(unadded); }
  // When the leases in `ended` that were never released will have expired.
  Time hold_until() const { return Time(uint64_t{hold} << 16); }
  void set_hold_until(Time time) { hold = std::max(time, Time(0)).count() >> 16; }
  // A queue's item has no reads, and keeps this in place of those last two.
  uint64_t claim() const { return uint64_t{hold} << 16 | unadded; }
  void set_claim(uint64_t claim) {
    hold = claim >> 16;
    unadded = claim & UINT16_MAX;
  }
};
static_assert(sizeof(Terms) == 28);
inline constexpr uint32_t kMostUnadded = UINT16_MAX;

// The rest of the Tally of an object with several reads. See object_tally.cc.
struct [[gnu::packed, gnu::aligned(4)]] Ledger {
  uint32_t capacity = 0;  // So many AddedCounts follow. One of them is spare.
  uint32_t spent = 0;
  uint32_t callers = 0;
  Version horizon = 0;

  AddedCount& at(uint32_t n) { return reinterpret_cast<AddedCount*>(this + 1)[n % capacity]; }
  static uint64_t size_for(uint32_t capacity) {
    return capacity == 0 ? 0 : sizeof(Ledger) + uint64_t{capacity} * sizeof(AddedCount);
  }
};
static_assert(sizeof(Ledger) == 20);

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

// A handle to a slot and its record:
//
//  | key, padded to 4 | Terms, if any | checksums | extents | Ledger, if any |
class Object {
 public:
  Object() = default;
  Object(uint32_t id, Slot* slot, std::atomic<uint32_t>* seal_copy, std::byte* heap,
         segment::SealSum* sum = nullptr)
      : id_(id), slot_(slot), seal_copy_(seal_copy), heap_(heap), sum_(sum) {}

  explicit operator bool() const { return slot_ != nullptr; }
  uint32_t id() const { return id_; }  // Within its shard.
  Slot& slot() const { return *slot_; }
  State state() const { return static_cast<State>(seal() >> 8 & 7); }
  KeyKind kind() const { return static_cast<KeyKind>(seal() >> 11 & 7); }
  // Whether it is known to have reached `copies` nodes.
  bool confirmed() const { return (seal() & kUnconfirmedBit) == 0; }
  Place place() const { return static_cast<Place>(slot_->place); }
  Version version() const { return slot_->version; }
  uint64_t size() const { return uint64_t{slot_->size_high} << 32 | slot_->size_low; }
  bool has(uint8_t flag) const { return (slot_->flags & flag) != 0; }
  bool counted() const { return has(kHasTerms) && terms().reads > 0; }
  // Unlike the state, it is not true of an object with a flipped bit.
  bool is_vacant() const { return seal() == seal_of(State::kFree) && seal() == seal_copy(); }
  bool is_plain() const { return !has(kKeep) && !counted(); }
  bool holds_bytes() const { return state() != State::kFree && state() != State::kTombstone; }

  std::byte* record(uint32_t at) const { return heap_ + uint64_t{at} * 4; }
  std::byte* record() const { return record(slot_->record); }
  void prefetch_record() const { prefetch_to_read(record(), kCacheLine + 1); }
  std::string_view key() const { return as_text({record(), slot_->key_size}); }
  const Terms& terms() const { return own_terms(); }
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
  uint64_t ledger_at() const { return extents_at() + extents().size_bytes(); }
  bool has_ledger() const { return has(kHasTerms) && terms().has_ledger != 0; }
  uint32_t ledger_capacity() const { return has_ledger() ? ledger().capacity : 0; }
  uint64_t record_size() const { return ledger_at() + Ledger::size_for(ledger_capacity()); }
  Tally tally() const;

  // Leaving kFree seals the object as it then is, and as unconfirmed.
  void set_state(State next) const {
    if (next == State::kFree) return set_seals(seal_of(next), seal_of(next));
    const State last = state();
    set_seal(seal_of(next) ^ (last == State::kFree ? seal_of(kind_of(key())) ^ fixed_sum() ^
                                                         changing_sum() ^ kUnconfirmed
                                                   : seal() ^ seal_of(last)));
  }
  void confirm() const { set_seal(seal() ^ mark()); }
  void set_version(Version version) const {
    amend([&] { slot_->version = version; });
  }
  template <typename Change>
  void change_terms(Change change) const {
    amend([&] { change(own_terms()); });
  }
  void set_tally(const Tally& tally, Time hold_until) const {
    amend([&] {
      own_terms().set_hold_until(std::max(terms().hold_until(), hold_until));
      write_tally(tally);
    });
  }

  // These three need a record that is known to be within bounds.
  bool matches_seal() const {
    return seal() == seal_copy() && seal() == (lasting_seal() ^ changing_sum());
  }
  // For a restart. It finishes what a kill has cut short, and takes in an earlier release's mark.
  bool check_seal() const {
    if (seal() != seal_copy()) return false;
    const uint32_t rest = lasting_seal();
    if (seal() == (rest ^ kAmending)) set_seal(rest ^ changing_sum());
    if (seal() != (rest ^ changing_sum())) return false;
    if (slot_->old_mark != 0) set_seal(seal() ^ mark() ^ kUnconfirmed);
    slot_->old_mark = 0;
    return true;
  }
  uint32_t fixed_crc() const {
    const std::array<uint64_t, 2> fixed{size(), slot_->flags};
    const Bytes rest(record() + checksums_at(), ledger_at() - checksums_at());
    return short_crc32c(
        rest, short_crc32c(as_bytes(key()), short_crc32c(std::as_bytes(std::span(fixed)))));
  }

 private:
  friend class Table;

  uint32_t seal() const { return slot_->seal.load(std::memory_order_relaxed); }
  uint32_t seal_copy() const { return seal_copy_->load(std::memory_order_relaxed); }
  // If the copy differed, it still does.
  void set_seal(uint32_t next) const { set_seals(next, next ^ seal() ^ seal_copy()); }
  // A kill falls between instructions, so only the compiler has to be kept in order.
  void set_seals(uint32_t seal, uint32_t copy) const {
    if (sum_ != nullptr) sum_->begin_change(share_of_sum(seal) - share_of_sum(this->seal()));
    seal_copy_->store(kAmending, std::memory_order_release);
    slot_->seal.store(seal, std::memory_order_release);
    seal_copy_->store(copy, std::memory_order_release);
    if (sum_ != nullptr) sum_->end_change();
    std::atomic_signal_fence(std::memory_order_seq_cst);
  }
  uint64_t share_of_sum(uint32_t seal) const {
    return seal == 0 || seal == seal_of(State::kFree) ? 0 : segment::SealSum::term_of(id_, seal);
  }
  uint32_t mark() const { return confirmed() ? 0 : kUnconfirmed; }
  uint32_t lasting_seal() const {
    return seal_of(state()) ^ seal_of(kind()) ^ fixed_sum() ^ mark();
  }
  uint32_t fixed_sum() const { return fixed_crc() & kCheckBits; }
  uint32_t changing_sum() const {
    uint32_t crc = short_crc32c(std::as_bytes(std::span(&slot_->version, 1)));
    if (has(kHasTerms)) crc = short_crc32c(std::as_bytes(std::span(&terms(), 1)), crc);
    if (has_ledger())
      crc = short_crc32c({record() + ledger_at(), Ledger::size_for(ledger().capacity)}, crc);
    return crc & kCheckBits;
  }
  // The seal is adjusted and not made anew, so that earlier damage still shows.
  template <typename Change>
  void amend(Change change) const {
    const uint32_t rest = seal() ^ changing_sum();
    set_seal(rest ^ kAmending);
    change();
    set_seal(rest ^ changing_sum());
  }

  void write_tally(const Tally& tally) const;
  Ledger& ledger() const { return *reinterpret_cast<Ledger*>(record() + ledger_at()); }
  Terms& own_terms() const { return *reinterpret_cast<Terms*>(record() + terms_at()); }
  uint64_t terms_at() const { return round_up(slot_->key_size, 4); }
  uint64_t checksums_at() const { return terms_at() + (has(kHasTerms) ? sizeof(Terms) : 0); }

  uint32_t id_ = 0;
  Slot* slot_ = nullptr;
  std::atomic<uint32_t>* seal_copy_ = nullptr;
  std::byte* heap_ = nullptr;
  segment::SealSum* sum_ = nullptr;
};

// All that describes an object to be made, but its bytes.
struct Description {
  std::string_view key;
  Version version = 0;
  uint8_t flags = 0;
  uint8_t heat = 0;
  Terms terms;
  std::span<const uint32_t> checksums;
  const Tally* tally = nullptr;  // Of a copy of an object with `reads`.

  // Reads that can all be listed have their room from the start, so a full table refuses the put.
  // Any more take turns in a few places, which grow if the table has room.
  uint32_t ledger_capacity() const {
    const uint32_t reads = terms.reads;
    constexpr uint32_t kFewPlaces = 16;
    const uint32_t least = reads <= 1 ? 0 : reads <= Tally::kMostListed ? reads : kFewPlaces;
    if (tally == nullptr || tally->latest.empty()) return least;
    return std::clamp<size_t>(tally->latest.size() + 1, least, Tally::kMostListed + 1);
  }
};

}  // namespace leasehold::store
