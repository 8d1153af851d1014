// The vocabulary shared by the client and its leases.
#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <span>
#include <string_view>

namespace leasehold {

using Duration = std::chrono::nanoseconds;
using Bytes = std::span<const std::byte>;
using MutableBytes = std::span<std::byte>;

// Orders the writes of one key. A cluster never uses a version twice.
using Version = uint64_t;

inline constexpr size_t kMaxKeySize = 1024;

// A run of bytes in a node's segment.
struct Extent {
  uint64_t offset = 0;
  uint64_t length = 0;
  bool operator==(const Extent&) const = default;
};

// How long an object stays. The default is an ordinary evictable object.
struct Retention {
  bool keep = false;   // Never evicted.
  uint32_t reads = 0;  // Kept until this many verified whole reads are released, then freed.
  Duration ttl{0};     // Removed after this long, whatever else is set. Zero means no limit.
};

inline Bytes as_bytes(std::string_view text) { return std::as_bytes(std::span(text)); }

inline std::string_view as_text(Bytes bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

}  // namespace leasehold
