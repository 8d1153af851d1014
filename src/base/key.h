// Where a key lives. The hash is part of the wire protocol and of the segment format.
#pragma once

#include <bit>
#include <string_view>

#include "leasehold/result.h"
#include "leasehold/types.h"

#ifndef LEASEHOLD_PARTITIONS  // Only the simulator sets it.
#define LEASEHOLD_PARTITIONS 4096
#endif

namespace leasehold {

using PartitionId = uint16_t;
inline constexpr uint32_t kPartitions = LEASEHOLD_PARTITIONS;
static_assert(std::has_single_bit(kPartitions));

// After those come as many single partitions, which keep one copy. No key hashes to one: only the
// keys of base/single_keys.h are there. A map has them only once some client has used one.
inline constexpr uint32_t kAllPartitions = 2 * kPartitions;
constexpr bool is_single(size_t partition) { return partition >= kPartitions; }

Result<> check_key(std::string_view key);

// A key's hash tag, as in Redis Cluster: what lies between its first `{` and the next `}`. It is
// empty if the key names no group. Keys that begin with byte 0xff, as the cluster's own do, never
// do.
std::string_view group_of(std::string_view key);

// What a key's partition is worked out from. The partition map and each segment record it.
enum class Hashing : uint8_t {
  kWholeKey,  // Braces mean nothing, as in the releases that had no groups.
  kByGroup,
};

// XXH3-64, with seed 0 unless another is given.
uint64_t hash_bytes(std::string_view bytes);
uint64_t hash_bytes(std::string_view bytes, uint64_t seed);
// SipHash-2-4, for a hash that stands in for its bytes. Collisions of the others are easy to make.
uint64_t strong_hash(std::string_view bytes, uint64_t key);

// A key of this size, which no client can use, is a page of a checkpoint. It begins with its hash.
inline constexpr size_t kPageKeySize = 1048;
static_assert(kPageKeySize > kMaxKeySize);
constexpr bool is_page_key(std::string_view key) { return key.size() == kPageKeySize; }

// A key that begins with this is a node's note on another key, whose hash comes next.
inline constexpr std::string_view kNoteTag{"\xff\0leasehold-note", 16};
constexpr bool is_note_key(std::string_view key) {
  return key.size() >= kNoteTag.size() + sizeof(uint64_t) && key.starts_with(kNoteTag);
}

// The key's hash_bytes(), with a second partition in the middle, so that it serves either Hashing:
//
//  63         32 31    24 23                  12 11                     0
//  | position   |        | partition by group   | partition by whole key |
//
// For a single partition, bits 24 to 31 are set, and the last field is the other's complement.
uint64_t hash_key(std::string_view key);

inline constexpr uint64_t kSingleBits = 0xff00'0000;
constexpr bool is_single_hash(uint64_t hash) {
  return (hash & kSingleBits) == kSingleBits && ~(hash ^ hash / kPartitions) % kPartitions == 0;
}

// A hash that lies at that position of the partition, under either Hashing.
constexpr uint64_t hash_at(PartitionId partition, uint32_t position) {
  const uint64_t own = partition % kPartitions;
  return uint64_t{position} << 32 | own * kPartitions |
         (is_single(partition) ? kSingleBits | ~own % kPartitions : own);
}

constexpr PartitionId partition_of(uint64_t hash, Hashing hashing = Hashing::kByGroup) {
  if (is_single_hash(hash)) return kPartitions + hash / kPartitions % kPartitions;
  return (hashing == Hashing::kByGroup ? hash / kPartitions : hash) % kPartitions;
}

constexpr bool moved_by_grouping(uint64_t hash) {
  return partition_of(hash, Hashing::kByGroup) != partition_of(hash, Hashing::kWholeKey);
}

// The key's place within its partition. Listings and repair walk a partition in this order.
constexpr uint32_t position_of(uint64_t hash) { return hash >> 32; }
inline constexpr uint64_t kEndPosition = uint64_t{1} << 32;

struct Key {
  explicit Key(std::string_view name) : text(name), hash(hash_key(name)) {}
  Key(std::string_view name, uint64_t known_hash) : text(name), hash(known_hash) {}
  // By group. For a key that may have a tag, ask the store or the map, which know their Hashing.
  PartitionId partition() const { return partition_of(hash); }

  std::string_view text;
  uint64_t hash;
};

}  // namespace leasehold
