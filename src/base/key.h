// Where a key lives. The hash is part of the wire protocol and of the segment format.
#pragma once

#include <string_view>

#include "leasehold/result.h"
#include "leasehold/types.h"

#ifndef LEASEHOLD_PARTITIONS  // Only the simulator sets it.
#define LEASEHOLD_PARTITIONS 4096
#endif

namespace leasehold {

using PartitionId = uint16_t;
inline constexpr uint32_t kPartitions = LEASEHOLD_PARTITIONS;

Result<> check_key(std::string_view key);

// XXH3-64 with seed 0.
uint64_t hash_key(std::string_view key);

constexpr PartitionId partition_of(uint64_t hash) { return hash % kPartitions; }

// The key's place within its partition. Listings and repair walk a partition in this order.
constexpr uint32_t position_of(uint64_t hash) { return hash >> 32; }
inline constexpr uint64_t kEndPosition = uint64_t{1} << 32;

struct Key {
  explicit Key(std::string_view name) : text(name), hash(hash_key(name)) {}
  Key(std::string_view name, uint64_t known_hash) : text(name), hash(known_hash) {}
  PartitionId partition() const { return partition_of(hash); }

  std::string_view text;
  uint64_t hash;
};

}  // namespace leasehold
