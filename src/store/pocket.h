// A few holes that one thread has taken from the arena, to cut small values from without touching
// a cache line that another thread uses. Any thread may empty it, so nothing in it is ever lost to
// a put that needs it.
#pragma once

#include <absl/container/inlined_vector.h>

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

  std::optional<Extent> cut(uint64_t length) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex);
  void add(Extent hole, Arena& arena) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex);
  void empty(Arena& arena) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex);
  uint64_t bytes() const { return bytes_.load(std::memory_order_relaxed); }

 private:
  static constexpr size_t kHoles = 8;

  void set_bytes(uint64_t bytes) { bytes_.store(bytes, std::memory_order_relaxed); }

  absl::InlinedVector<Extent, kHoles> holes_ ABSL_GUARDED_BY(mutex);
  std::atomic<uint64_t> bytes_{0};
};

}  // namespace leasehold::store
