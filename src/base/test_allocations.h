// For tests: counts the calling thread's allocations. One file of a program may include it. Under a
// sanitizer, which has its own operator new, the count stays 0.
#pragma once

#include <absl/base/config.h>

#include <cstdlib>
#include <new>

namespace leasehold {
inline thread_local size_t allocations = 0;
}

#if !defined(ABSL_HAVE_ADDRESS_SANITIZER) && !defined(ABSL_HAVE_THREAD_SANITIZER)
// NOLINTBEGIN
[[gnu::noinline]] void* operator new(size_t size) {
  ++leasehold::allocations;
  if (void* memory = std::malloc(size)) return memory;
  throw std::bad_alloc();
}
[[gnu::noinline]] void operator delete(void* memory) noexcept { std::free(memory); }
[[gnu::noinline]] void operator delete(void* memory, size_t) noexcept { std::free(memory); }
// NOLINTEND
#endif
