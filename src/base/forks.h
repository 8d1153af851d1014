// Lets a forked child tell what it has inherited from what it has made.
#pragma once

#include <pthread.h>

#include <atomic>
#include <cstdint>

namespace leasehold {

// The client makes its statics as it is loaded. One that was made at its first use could be half
// made at a fork, and the child would wait for it for ever.
inline constinit std::atomic<uint64_t> forks_counted{0};
inline const int kCountsForks = pthread_atfork(nullptr, nullptr, [] { ++forks_counted; });

// It is higher in a child than it was in the parent.
inline uint64_t forks_so_far() { return forks_counted.load(std::memory_order_relaxed); }

}  // namespace leasehold
