// Packs an array's bytes into fewer, and back. docs/reference/formats.md has the format.
//
// Invariant: what is unpacked is exactly what was packed. Any other bytes give an error or some
// array, and touch nothing outside the two spans. No array is over kMostGrowth times as long as its
// packed form, so a reader can refuse a false size before it allocates.
#pragma once

#include <cstddef>
#include <optional>

#include "leasehold/result.h"
#include "leasehold/types.h"

namespace leasehold::pack {

constexpr size_t kMostGrowth = 256;
constexpr size_t kSmallest = 512;  // A shorter array would save less than its packing costs.

struct Method {
  size_t width = 0;  // Of the integers to narrow, in bytes, or 0 if the elements are not such.
  bool lz4 = false;
};

// A packed array cannot be viewed in place, so it must save a quarter.
constexpr size_t room_to_pack(size_t size) { return size - size / 4; }

// How much of `to` it has filled, or nothing if the array is better left as it is. `to` needs
// room_to_pack(array.size()) bytes.
std::optional<size_t> pack(Bytes array, Method method, MutableBytes to);

// It is an error unless `array` has the size of the one that was packed.
Result<> unpack(Bytes packed, MutableBytes array);

}  // namespace leasehold::pack
