// Lets a forked child tell what it has inherited from what it has made.
#pragma once

#include <pthread.h>

#include <atomic>
#include <cstdint>

namespace leasehold {

// It is higher in a child than it was in the parent.
inline uint64_t forks_so_far() {
  static std::atomic<uint64_t> forks{0};
  [[maybe_unused]] static const int registered = pthread_atfork(nullptr, nullptr, [] { ++forks; });
  return forks.load(std::memory_order_relaxed);
}

}  // namespace leasehold
