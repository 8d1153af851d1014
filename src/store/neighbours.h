// Remembers which objects were lately put in each block of the arena, so that the evictor can free
// a block's worth of neighbours together. That leaves a few large holes in place of many small
// ones.
//
// It is only a hint, kept without a lock: an entry may be missing, or name a slot that has since
// been given to another object. It never names a slot that was never used, whose page may be
// missing.
#pragma once

#include <absl/container/inlined_vector.h>

#include <array>
#include <atomic>

#include "base/check.h"
#include "base/fd.h"
#include "base/prefetch.h"
#include "base/units.h"
#include "store/hole_lists.h"

namespace leasehold::store {

class Neighbours {
 public:
  static constexpr size_t kEntries = 255;

  using Slots = absl::InlinedVector<uint32_t, kEntries>;  // Numbered across all the shards.

  explicit Neighbours(Extent arena)
      : start_(arena.offset),
        bytes_(divide_up(arena.length, kBlock) * sizeof(Block)),
        blocks_(map_memory(bytes_, PROT_READ | PROT_WRITE,
                           MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE)) {
    LH_CHECK(blocks_);
  }

  // Times are queue_times.
  void add(uint64_t offset, uint32_t slot, uint32_t now) {
    Block& block = block_at(offset);
    const uint32_t next = block.next.load(kRelaxed);
    block.next.store((next + 1) % kEntries, kRelaxed);
    block.slots[next].store(slot, kRelaxed);
    block.times[next].store(coarse(now) | 1, std::memory_order_release);
  }

  // Gives and forgets those in the block at `offset` that were added at least `age` ago.
  Slots take(uint64_t offset, uint32_t now, uint32_t age) {
    Block& block = block_at(offset);
    prefetch_to_write(&block, sizeof block);
    const uint16_t least = coarse(std::min(age, kOldest));
    Slots taken;
    for (size_t i = 0; i < kEntries; ++i) {
      const uint16_t time = block.times[i].load(std::memory_order_acquire);
      if (time == 0 || static_cast<uint16_t>((coarse(now) | 1) - time) < least) continue;
      taken.push_back(block.slots[i].load(kRelaxed));
      block.times[i].store(0, kRelaxed);
    }
    return taken;
  }

  Extent block_of(uint64_t offset) const { return {offset - (offset - start_) % kBlock, kBlock}; }
  uint64_t bytes() const { return bytes_; }

 private:
  static constexpr auto kRelaxed = std::memory_order_relaxed;
  // Steps of 17 ms, which wrap after 18 minutes. Ages past two minutes count alike.
  static constexpr int kTimeShift = 8;
  static constexpr uint32_t kOldest = 8192 << kTimeShift;

  struct Block {
    std::atomic<uint16_t> next;
    std::array<std::atomic<uint16_t>, kEntries> times;  // Odd, or 0 where there is no entry.
    std::array<std::atomic<uint32_t>, kEntries> slots;
  };

  static uint16_t coarse(uint32_t time) { return time >> kTimeShift; }

  Block& block_at(uint64_t offset) {
    return reinterpret_cast<Block*>(blocks_.get())[(offset - start_) / kBlock];
  }

  uint64_t start_;
  uint64_t bytes_;
  Mapping blocks_;
};

}  // namespace leasehold::store
