#pragma once

#include <cstring>
#include <string>

#include "base/checksum.h"

namespace leasehold {

// Bytes that differ with `seed`, and along their length.
inline std::string test_value(uint64_t seed, size_t size) {
  std::string value(round_up(size, 8), '\0');
  for (size_t at = 0; at < size; at += 8) {
    const uint64_t word = (seed + 1) * 0x9e3779b97f4a7c15 + at;
    std::memcpy(&value[at], &word, 8);
  }
  value.resize(size);
  return value;
}

inline uint32_t digest_of_text(std::string_view value) {
  Chunker chunker;
  chunker.add(as_bytes(value));
  return chunker.digest();
}

}  // namespace leasehold
