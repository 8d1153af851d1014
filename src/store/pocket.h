// Free bytes that one thread has taken, to cut small values from without touching a cache line that
// another thread uses. Any thread may empty it, so nothing in it is ever lost to a put that needs
// it.
//
// Invariant: all the pieces of a value come from one patch, which is one hole or the holes of one
// block. So the objects that a sweep evicts together leave holes that join up again.
#pragma once

#include <atomic>

#include "base/mutex.h"
#include "store/arena.h"

namespace leasehold::store {

class alignas(kCacheLine) Pocket {
 public:
  // The most that it takes at a time. It holds three at most.
  static uint64_t helping(const Arena& arena);

  // Its owner holds this through a sweep too, so that an emptier also waits for those bytes.
  Mutex mutex;

  // Empty if no patch is large enough.
  Extents cut(uint64_t length) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex);
  // What it has no space for goes to the arena.
  void add_patch(std::span<const Extent> holes, Arena& arena) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex);
  void empty(Arena& arena) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex);
  // Empties it unless it has been cut from since the last call.
  void empty_if_idle(Arena& arena) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex);
  uint64_t bytes() const { return bytes_.load(std::memory_order_relaxed); }

 private:
  static constexpr size_t kPatches = 8;

  struct Patch {
    uint64_t bytes = 0;
    absl::InlinedVector<Extent, 1> holes;
  };

  void give_back_oldest(Arena& arena) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex);
  void set_bytes(uint64_t bytes) { bytes_.store(bytes, std::memory_order_relaxed); }

  std::atomic<uint64_t> bytes_{0};
  bool used_ ABSL_GUARDED_BY(mutex) = false;
  absl::InlinedVector<Patch, kPatches> patches_ ABSL_GUARDED_BY(mutex);
};

}  // namespace leasehold::store
