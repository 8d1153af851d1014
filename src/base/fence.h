// Orders reads of memory that another process, or another mapping, writes.
#pragma once

#include <atomic>

namespace leasehold {

// No later read is made before an earlier one.
inline void read_fence() {
#ifndef __SANITIZE_THREAD__  // It rejects fences, and cannot see the writer.
  std::atomic_thread_fence(std::memory_order_acquire);
#endif
}

}  // namespace leasehold
