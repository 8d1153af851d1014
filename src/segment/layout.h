// Where everything lies in a segment. docs/reference/segment.md describes the format.
//
//   | header | node state | write logs | arena | slot tables | record heaps | notes | seals |
//
// The first four are reserved at start. The others are sparse, and are reserved as they grow.
#pragma once

#include <pthread.h>

#include <array>
#include <atomic>

#include "base/units.h"

#ifndef LEASEHOLD_SHARDS  // Only the simulator sets it.
#define LEASEHOLD_SHARDS 32
#endif

namespace leasehold::segment {

inline constexpr std::array<char, 8> kMagic{'L', 'E', 'A', 'S', 'H', 'O', 'L', 'D'};
inline constexpr uint32_t kFormat = 4;  // Not 3, of which one flipped bit would make 1 or 2.
inline constexpr uint32_t kShards = LEASEHOLD_SHARDS;
inline constexpr uint64_t kSlotSize = 64;  // A slot begins with its 32-bit stamp.
inline constexpr uint64_t kSealSize = 4;
inline constexpr uint64_t kLogEntrySize = 16;
inline constexpr uint64_t kStateOffset = 4 * kKiB;
inline constexpr uint64_t kStateSize = 124 * kKiB;
inline constexpr uint64_t kHugePage = 2 * kMiB;
inline constexpr uint64_t kNotesRoom = 16 * kMiB;  // For each of their two places.
inline constexpr uint64_t kLargestNotes = 4 * kMiB;
inline constexpr uint64_t kMemoRoom = kMiB;  // Each place goes on with one for each topic.
inline constexpr uint32_t kMemoTopics = 3;
// The rest of both places, but for the state of the single partitions at the end of the second. See
// replication/note_log.h.
inline constexpr uint64_t kNoteLogStart = kLargestNotes + kMemoTopics * kMemoRoom;
inline constexpr uint64_t kNoteLogRoom = 2 * (kNotesRoom - kNoteLogStart) - kStateSize;
inline constexpr uint64_t kMinMemory = 4 * kKiB;
inline constexpr uint64_t kMaxMemory = 2048 * kGiB;

// Sizes of the parts. All but `memory` are for one shard.
struct Geometry {
  uint64_t memory = 0;
  uint64_t slots = 0;
  uint64_t heap_bytes = 0;
  uint64_t log_entries = 0;

  // `max_objects` of 0 picks the default.
  static Geometry for_memory(uint64_t memory, uint64_t max_objects);

  uint64_t log_offset(uint32_t shard) const {
    return kStateOffset + kStateSize + shard * log_entries * kLogEntrySize;
  }
  uint64_t arena_offset() const { return round_up(log_offset(kShards), kHugePage); }
  uint64_t arena_end() const { return arena_offset() + memory; }
  uint64_t slots_offset(uint32_t shard) const {
    return round_up(arena_end(), kHugePage) + shard * slots * kSlotSize;
  }
  uint64_t heap_offset(uint32_t shard) const { return slots_offset(kShards) + shard * heap_bytes; }
  uint64_t notes_offset(uint32_t place) const { return heap_offset(kShards) + place * kNotesRoom; }
  uint64_t memo_offset(uint32_t place, uint32_t topic) const {
    return notes_offset(place) + kLargestNotes + topic * kMemoRoom;
  }
  uint64_t note_log_offset(uint64_t byte) const {
    return notes_offset(0) + byte + (byte < kNotesRoom - kNoteLogStart ? 1 : 2) * kNoteLogStart;
  }
  uint64_t single_state_offset() const { return notes_offset(2) - kStateSize; }
  uint64_t seals_offset(uint32_t shard) const {
    return notes_offset(2) + shard * slots * kSealSize;
  }
  // The file's length. Each format has added a part at its end.
  uint64_t total(uint32_t format = kFormat) const {
    return format == 1 ? notes_offset(0) : seals_offset(format == 2 ? 0 : kShards);
  }

  bool in_arena(uint64_t offset, uint64_t length) const {
    return offset >= arena_offset() && offset <= arena_end() && length <= arena_end() - offset;
  }
  bool is_stamp(uint64_t offset) const {
    return offset >= slots_offset(0) && offset < slots_offset(kShards) && offset % kSlotSize == 0;
  }

  bool operator==(const Geometry&) const = default;
};

// Says where the notes are. It is replaced in one store, once the new ones are whole.
struct alignas(8) NotesEntry {
  uint32_t size : 31;
  uint32_t place : 1;
  uint32_t check;  // Their CRC-32C.
};

struct Header {
  // Fixed when the segment is made. `check` is the CRC-32C of `geometry` and `node_id`.
  std::array<char, 8> magic;
  uint32_t format;
  uint32_t check;
  Geometry geometry;
  uint64_t node_id;

  uint64_t boots;
  std::atomic<uint64_t> incarnation;
  // A robust mutex that the node holds while it runs. The kernel marks it when the node dies.
  alignas(64) pthread_mutex_t liveness;
  std::atomic<uint32_t> formatted;    // 0 until the first start has reserved every page.
  std::array<char, 36> machine_boot;  // The kernel's boot_id when the segment was made.
  // Format 2 adds these.
  uint64_t boots_in_format_1;
  std::atomic<NotesEntry> notes;
  uint32_t edition;  // 0 if it was made by a release whose saves had format 1, or else 1.

  bool ever_used() const { return formatted != 0 || boots != 0; }
};
static_assert(offsetof(Header, incarnation) == 64 && offsetof(Header, liveness) == 128);

}  // namespace leasehold::segment
