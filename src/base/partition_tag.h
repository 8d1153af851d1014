// Makes a key fall in a given partition, by a tag of printable characters within it. Stored keys
// have these tags, so the tag of a partition never changes.
#pragma once

#include <array>
#include <string>

#include "base/key.h"

namespace leasehold {

inline constexpr std::string_view kKeyDigits =
    "0123456789abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ-_";
inline constexpr size_t kPartitionTagSize = 6;
using PartitionTag = std::array<char, kPartitionTagSize>;

// A `{tag}` whose group is in that partition. For a single one, see single_keys.h.
const PartitionTag& group_tag_of(PartitionId partition);

// Overwrites the key's characters from `tag_at` with a tag. The key must have no `{` before it, and
// must not begin with byte 0xff.
void tag_for_partition(std::string& key, size_t tag_at, PartitionId partition, Hashing hashing);

}  // namespace leasehold
