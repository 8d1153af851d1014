// An item of a work queue is an ordinary kept object, whose key says what it is:
//
//   NAME/~queue/TAG STEP ID FORMAT          the item (without the spaces)
//   NAME/~queue/TAG TAG STEP ID FORMAT      a standby for it, in the first tag's partition
//
// A tag has 6 characters, and is chosen to put the key in a given partition. The other fields have
// 16, 16 and 2 hexadecimal digits.
//
// An item that is made of parts has a seal, which is an item whose FORMAT is "FF" in capitals, and
// these in the same partition. PARTS has 4 digits, and SIZE, which is that of ITEM, has 2. The
// highest bit of PARTS says that the seal's ID is a strong hash of ITEM.
//
//   NAME/~queue/TAG STEP PARTS FORMAT SIZE ITEM PART ~
//
// The next bit of PARTS says that the item has readers. It then has no seal, and PARTS may be 0.
// SIZE is followed by that of READERS, in 2 digits, and by an Addition's kind, in 1. Unless that is
// 0, the Addition's other fields come next, in 2, 16, 16 and 16. READERS stands before ITEM.
// The third bit of PARTS says that a load has counted them, and that no writer has said how many.
//
// A reader's ticket has the form of a seal in its lane, with its round as STEP. See reader_names.h.
// An end mark is stored in a short form, which takes no more of the table than its ticket. That has
// no READERS or ITEM. Its STEP is the item's hash, and after its reader come 4 digits of partition.
//
// A reservation is an empty kept object in its item's partition too. Its numbers have 16 digits.
//
//   NAME/~queue/TAG STEP SIZE ID ITEM ^
#pragma once

#include <optional>
#include <string>

#include "base/key.h"
#include "wire/codec.h"
#include "wire/reader_names.h"

namespace leasehold::wire {

inline constexpr size_t kMaxQueueName = 256;
inline constexpr uint64_t kNoStep = UINT64_MAX;  // Never below a taker's `min_step`.
inline constexpr uint32_t kMaxParts = 1024;
inline constexpr size_t kMaxPartName = 255;  // And that of its item.
inline constexpr uint64_t kMaxReservedSize = uint64_t{1} << 40;

Result<> check_queue_name(std::string_view name);

// What all of a queue's keys begin with.
std::string queue_prefix(std::string_view name);

struct ItemKey {
  std::string_view queue;
  uint64_t step = kNoStep;
  uint64_t id = 0;
  uint8_t format = 0;
  bool standby = false;
  bool seal = false;

  static std::optional<ItemKey> parse(std::string_view key);
  // The key of the item, which is no standby, in that partition.
  std::string in(PartitionId partition, Hashing hashing) const;
};

// Names an item that is made of parts, within its queue.
struct AssemblyId {
  PartitionId partition = 0;
  uint64_t hash = 0;  // Of the item's name. It is the ID of its seal.

  static AssemblyId of(std::string_view queue, std::string_view item, bool single = false);
  auto operator<=>(const AssemblyId&) const = default;
  LH_FIELDS(m.partition, m.hash)
};

// What a reader stores as its turn with an item ends. It is one part or several, and the last to be
// put says what becomes of the item. If the reader adds nothing, that part is empty and has no
// name.
struct Addition {
  enum class Kind : uint8_t { kNone, kStaged, kGoesOn, kDone, kDropped };

  Kind kind = Kind::kNone;  // So it is for a writer's part.
  uint8_t reader = 0;
  Version ticket = 0;  // That the reader was given.
  uint64_t claim = 0;  // If it is set, the lease under that must be live.
  uint64_t id = 0;     // The same in all of its parts, and in no others.

  explicit operator bool() const { return kind != Kind::kNone; }
  bool is_last() const { return kind > Kind::kStaged; }
};

struct PartKey {
  std::string_view queue;
  std::string_view item;
  std::string_view name;
  uint32_t parts = 0;  // Of the item, or of the addition.
  uint64_t step = kNoStep;
  uint8_t format = 0;
  bool weak_hash =
      false;  // An earlier release has begun its item, and other names may share its id.
  std::string_view readers;
  Addition addition;
  std::optional<AssemblyId> marked;  // Only in the short form of an end mark.
  bool single = false;               // Its item has one copy, and lies in that kind of partition.
  bool counted = false;              // `parts` is what a save had. Its writers may put more.

  static PartKey end_mark(std::string_view queue, AssemblyId item, Addition::Kind kind,
                          uint8_t reader);
  bool has_readers() const { return !readers.empty() || marked; }
  static std::optional<PartKey> parse(std::string_view key);
  std::string text() const;
  AssemblyId assembly() const;
};

struct ReservationKey {
  std::string_view queue;
  std::string_view item;
  uint64_t step = kNoStep;
  uint64_t size = 0;
  uint64_t id = 0;  // Each writer's is its own. It is never 0.
  bool single = false;

  static std::optional<ReservationKey> parse(std::string_view key);
  std::string text() const;
  AssemblyId assembly() const { return AssemblyId::of(queue, item, single); }
};

// Its head keeps the line of the writers that want a place in the queue.
PartitionId partition_of_line(std::string_view queue);

std::string seal_key(std::string_view queue, AssemblyId id);
bool is_seal(std::string_view key);  // Or a ticket.
std::string ticket_key(std::string_view queue, std::string_view reader, AssemblyId id,
                       uint64_t round);
bool is_ticket(std::string_view key);
// The empty part by which a reader that adds nothing is done, or has dropped the item.
bool is_end_mark(std::string_view key);
std::string standby_key(std::string_view item_key, PartitionId partition, Hashing hashing);
std::string item_key_of(std::string_view standby_key);

}  // namespace leasehold::wire
