// A list of holes for each block of the arena. A hole is added in a few steps, to memory that can
// be fetched beforehand, and is joined to its neighbours only when its block is taken from.
//
// Invariant: a block's rank is 0 only if its list is empty.
#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <array>
#include <atomic>
#include <span>
#include <vector>

#include "base/mutex.h"
#include "base/prefetch.h"
#include "base/units.h"
#include "leasehold/types.h"

namespace leasehold::store {

inline constexpr uint64_t kBlock = 2 * kMiB;
inline constexpr uint64_t kGoodPiece = 128 * kKiB;  // Of a large value.

class HoleLists {
 public:
  static constexpr size_t kMostFound = 8;
  using Blocks = absl::InlinedVector<uint64_t, kMostFound>;  // An offset in each.

  struct Search {
    uint64_t least = 0;   // Bytes in each block, give or take a few KiB.
    uint64_t enough = 0;  // Bytes in all. With 0, one block is.
    size_t reach = 1024;  // How many blocks to look at.
  };

  // Which of a block's holes to offer.
  enum class Pick : uint8_t {
    kAll,
    kNoDust,   // Those of at least half the mean length.
    kLongest,  // Of those, the good pieces and any that are at least half as long as the longest.
  };

  explicit HoleLists(Extent arena);

  // Each goes to the block in which it begins. None may be much longer than a block.
  void add(std::span<const Extent> holes);
  void prefetch(uint64_t offset) const;

  // A few blocks that have more bytes than those around them, from `hand` on, which it moves. It
  // starts fetching their lists.
  Blocks find(uint64_t& hand, Search search);
  // Offers up to `most` of a block's holes to `taker`, which says whether it took each. If there
  // are more, they are among the larger ones. The list stays locked meanwhile.
  void offer(uint64_t offset, size_t most, Pick pick, absl::FunctionRef<bool(Extent)> taker);
  // Whether the block has holes, and none has been added since the last call.
  bool rests(uint64_t offset);

  uint64_t metadata_bytes() const {
    return blocks_.size() * (sizeof(Block) + 1) + allotted_ * sizeof(Hole);
  }

 private:
  struct Hole {
    uint32_t offset;  // Within its block.
    uint32_t length;
  };

  struct alignas(kCacheLine) Block {
    Mutex mutex;
    uint32_t bytes ABSL_GUARDED_BY(mutex) = 0;
    uint32_t joined ABSL_GUARDED_BY(mutex) = 0;    // So many of `older` are in order, and apart.
    uint32_t allotted ABSL_GUARDED_BY(mutex) = 0;  // The capacity of `older`, as last counted.
    uint8_t count ABSL_GUARDED_BY(mutex) = 0;      // Of `newest`.
    bool changed ABSL_GUARDED_BY(mutex) = false;
    std::array<Hole, 14> newest ABSL_GUARDED_BY(mutex);
    std::vector<Hole> older ABSL_GUARDED_BY(mutex);
  };

  size_t index_of(uint64_t offset) const { return (offset - start_) / kBlock; }
  uint8_t rank(size_t index) const { return ranks_[index].load(std::memory_order_relaxed); }
  void account(Block& block, uint32_t bytes) ABSL_EXCLUSIVE_LOCKS_REQUIRED(block.mutex);
  static uint32_t shortest_offered(const Block& block, size_t most, Pick pick)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(block.mutex);
  static void spill(Block& block) ABSL_EXCLUSIVE_LOCKS_REQUIRED(block.mutex);
  static void join(Block& block) ABSL_EXCLUSIVE_LOCKS_REQUIRED(block.mutex);

  uint64_t start_;
  std::vector<Block> blocks_;
  std::vector<std::atomic<uint8_t>> ranks_;  // Each block's bytes, coarsely, to search by.
  alignas(kCacheLine) std::atomic<uint64_t> allotted_{0};  // The sum of the blocks'.
};

}  // namespace leasehold::store
