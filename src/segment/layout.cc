#include "segment/layout.h"

#include <algorithm>

namespace leasehold::segment {

Geometry Geometry::for_memory(uint64_t memory, uint64_t max_objects) {
  constexpr uint64_t kMillion = 1 << 20;
  // A key of about 100 bytes, and the ledger of 16 reads. The default has slots to spare, and their
  // records' room holds the ledgers.
  const uint64_t record = 128 + (max_objects == 0 ? 0 : 276);
  if (max_objects == 0) max_objects = std::clamp(memory / 64, kMillion / 4, 256 * kMillion);
  const uint64_t wanted = divide_up(std::min(max_objects, 2048 * kMillion), kShards);
  constexpr uint64_t kHugeSlots = kHugePage / kSlotSize;
  const uint64_t slots = round_up(wanted, wanted < kHugeSlots ? 1024 : kHugeSlots);
  // There is also room for one shard to describe the whole arena in small pieces.
  const uint64_t heap = round_up(slots * record + memory / 128 + 4 * kMiB, kHugePage);
  return {
      .memory = memory / 16 * 16,
      .slots = slots,
      .heap_bytes = std::min(heap, 16 * kGiB),
      .log_entries = round_up(std::clamp(memory / 2048, kMillion, 8 * kMillion) / kShards, 256)};
}

}  // namespace leasehold::segment
