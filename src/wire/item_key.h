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
// A reservation is an empty kept object in its item's partition too. Its numbers have 16 digits.
//
//   NAME/~queue/TAG STEP SIZE ID ITEM ^
#pragma once

#include <optional>
#include <string>

#include "base/key.h"
#include "wire/codec.h"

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

  static AssemblyId of(std::string_view queue, std::string_view item);
  auto operator<=>(const AssemblyId&) const = default;
  LH_FIELDS(m.partition, m.hash)
};

struct PartKey {
  std::string_view queue;
  std::string_view item;
  std::string_view name;
  uint32_t parts = 0;
  uint64_t step = kNoStep;
  uint8_t format = 0;
  bool weak_hash =
      false;  // An earlier release has begun its item, and other names may share its id.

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

  static std::optional<ReservationKey> parse(std::string_view key);
  std::string text() const;
  AssemblyId assembly() const { return AssemblyId::of(queue, item); }
};

// Its head keeps the line of the writers that want a place in the queue.
PartitionId partition_of_line(std::string_view queue);

std::string seal_key(std::string_view queue, AssemblyId id);
bool is_seal(std::string_view key);
std::string standby_key(std::string_view item_key, PartitionId partition, Hashing hashing);
std::string item_key_of(std::string_view standby_key);

}  // namespace leasehold::wire
