// Free bytes that one thread has taken, to cut small values from without touching a cache line that
// another thread uses. Any thread may empty it, so nothing in it is ever lost to a put that needs
// it.
//
// It takes holes a patch at a time, and soon gives back what is left of each patch, so that those
// scraps can join their neighbours.
#pragma once

#include <atomic>

#include "base/mutex.h"
#include "store/arena.h"

namespace leasehold::store {

class alignas(kCacheLine) Pocket {
 public:
  // Its owner holds this while it sweeps a block or takes holes, so an emptier waits for the bytes.
  Mutex mutex;

  // From the smallest hole that fits, or if `fit` allows, in a few pieces. Empty if it cannot.
  Extents cut(uint64_t length, Fit fit) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex);
  // It keeps a helping of them at most, and three in all. The rest goes to the arena.
  void add_patch(std::span<const Extent> holes, Arena& arena) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex);
  void empty(Arena& arena) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex);
  // Empties it unless it has been cut from since the last call.
  void empty_if_idle(Arena& arena) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex);
  uint64_t bytes() const { return bytes_.load(std::memory_order_relaxed); }

 private:
  static constexpr size_t kPatches = 16;
  static constexpr size_t kHoles = 512;  // It takes no patch while it has more.

  struct Hole {
    uint64_t offset;
    uint32_t length;
    uint32_t patch;
  };
  using Holes = std::vector<Hole>;

  Holes::iterator first_that_fits(uint64_t length) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex);
  Extent cut_from(Holes::iterator hole, uint64_t length) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex);
  void give_back_oldest(Arena& arena) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex);
  void set_bytes(uint64_t bytes) { bytes_.store(bytes, std::memory_order_relaxed); }

  std::atomic<uint64_t> bytes_{0};
  bool used_ ABSL_GUARDED_BY(mutex) = false;
  // The numbers of its patches.
  uint32_t oldest_ ABSL_GUARDED_BY(mutex) = 0;
  uint32_t next_ ABSL_GUARDED_BY(mutex) = 0;
  Holes holes_ ABSL_GUARDED_BY(mutex);  // The shortest is first.
};

}  // namespace leasehold::store
