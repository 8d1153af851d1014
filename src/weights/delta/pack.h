// The changes that one set makes to a group of a stream's shards. It is one object. No I/O.
#pragma once

#include <algorithm>

#include "weights/delta/codec.h"

namespace leasehold::weights::delta {

// A group is large enough that hosts pass its pack on, and so small that a set has many.
constexpr uint64_t shards_in_a_group(uint64_t shard_bytes) {
  return std::clamp<uint64_t>(16 * kMiB / shard_bytes, 1, 64);
}

struct Pack {
  // Makes `group` equal to the parts, end to end. It had `old_size` bytes in the set before.
  static Pack of_update(Codec& codec, MutableBytes group, uint64_t old_size,
                        std::span<const Bytes> parts, uint64_t shard_bytes);

  // A bit for each shard that the set stores whole instead. Followers read just these eight bytes.
  uint64_t whole = 0;
  std::vector<std::vector<Change>> shards;  // One for each block of the others.
  LH_FIELDS(m.whole, m.shards)
};

}  // namespace leasehold::weights::delta
