// How many pieces some objects have, by their sizes. Each counts as the mean of its object's,
// rounded down to a power of two. One thread at a time may change it, while others read.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>

#include "base/prefetch.h"
#include "store/arena.h"

namespace leasehold::store {

class alignas(kCacheLine) PieceSizes {
 public:
  void add(int64_t sign, uint64_t length, uint64_t pieces) {
    if (pieces == 0) return;
    const uint64_t granules = (pieces == 1 ? length : length / pieces) / kGranule;
    add_to(std::min<size_t>(std::bit_width(granules / 2), kSizes - 1), sign * pieces);
  }
  void add(const PieceSizes& others) {
    for (size_t size = 0; size < kSizes; ++size) add_to(size, others.count(size));
  }

  // The most that it can take to make up so many bytes.
  uint64_t most_for(uint64_t bytes) const {
    uint64_t pieces = 0;
    for (size_t size = 0; size < kSizes; ++size) {
      const uint64_t taken = std::min(count(size), divide_up(bytes, kGranule << size));
      pieces += taken;
      bytes -= std::min(bytes, taken * (kGranule << size));
    }
    return pieces;
  }

 private:
  static constexpr size_t kSizes = 16;

  uint64_t count(size_t size) const { return counts_[size].load(std::memory_order_relaxed); }
  void add_to(size_t size, uint64_t change) {
    counts_[size].store(static_cast<uint32_t>(count(size) + change), std::memory_order_relaxed);
  }

  std::array<std::atomic<uint32_t>, kSizes> counts_{};
};

}  // namespace leasehold::store
