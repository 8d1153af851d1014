// Finds the 16-bit lanes in which two buffers differ.
#pragma once

#include <vector>

#include "leasehold/types.h"

namespace leasehold::weights::delta {

inline constexpr size_t kScanBytes = 32 << 10;            // At most, in one call.
inline constexpr size_t kScanRoom = kScanBytes / 2 + 32;  // Entries that it may write to each list.

// Makes `old` equal to `fresh`, whose size is even, and gives how many lanes that changed. It lists
// their numbers in `lanes`, and what was added to each of their bytes in `steps`. `fresh` is read
// once, so the lists are right even if it is changing.
using Scanner = size_t (*)(std::byte* old, Bytes fresh, uint16_t* lanes, uint16_t* steps);

std::vector<Scanner> scanners();  // Those that this processor has, fastest first.

}  // namespace leasehold::weights::delta
