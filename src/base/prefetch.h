// Starts fetching memory early. Lines that other cores wrote take hundreds of nanoseconds each to
// arrive, and this lets those waits overlap. The address need not be valid.
#pragma once

#include <cstddef>
#include <cstdint>

namespace leasehold {

inline constexpr size_t kCacheLine = 64;

// Adding to a null pointer is undefined, and adding to a number is not.
inline const void* offset_by(const void* start, size_t bytes) {
  // NOLINTNEXTLINE(performance-no-int-to-ptr)
  return reinterpret_cast<const void*>(reinterpret_cast<uintptr_t>(start) + bytes);
}

inline void prefetch_to_read(const void* start, size_t size = 1) {
  for (size_t at = 0; at < size; at += kCacheLine) __builtin_prefetch(offset_by(start, at));
}

inline void prefetch_to_write(const void* start, size_t size = 1) {
  for (size_t at = 0; at < size; at += kCacheLine) {
#ifdef __x86_64__
    // The builtin gives a plain prefetch here, unless the whole build asks for a newer processor.
    asm volatile("prefetchw (%0)" : : "r"(offset_by(start, at)));
#else
    __builtin_prefetch(offset_by(start, at), 1);
#endif
  }
}

}  // namespace leasehold
