// A value has one CRC-32C for each chunk, so that any range of it can be verified.
#pragma once

#include <absl/container/inlined_vector.h>

#include <cstring>
#include <vector>

#include "base/units.h"
#include "leasehold/types.h"

namespace leasehold {

inline constexpr uint64_t kChunkSize = 64 * kKiB;

constexpr uint64_t chunk_count(uint64_t size) { return divide_up(size, kChunkSize); }

// The CRC-32C of the bytes that gave `crc`, followed by `bytes`. That of no bytes is 0.
uint32_t crc32c(Bytes bytes, uint32_t crc = 0);
uint32_t wide_crc32c(Bytes bytes, uint32_t crc);  // By the library alone.

// The same with no call, for a few bytes such as those of a seal. The library's wide loop takes
// longer to enter than this to run.
inline uint32_t short_crc32c(Bytes bytes, uint32_t crc = 0) {
#ifdef __x86_64__
  constexpr size_t kShort = 128;
  if (bytes.size() <= kShort && __builtin_cpu_supports("sse4.2")) {
    // The intrinsics could be used only in functions that are built for that processor.
    uint64_t state = ~crc;
    for (uint64_t word = 0; bytes.size() >= sizeof word; bytes = bytes.subspan(sizeof word)) {
      std::memcpy(&word, bytes.data(), sizeof word);
      asm("crc32q %1, %0" : "+r"(state) : "r"(word));
    }
    if (uint32_t word = 0; bytes.size() >= sizeof word) {
      std::memcpy(&word, bytes.data(), sizeof word);
      asm("crc32l %1, %k0" : "+r"(state) : "r"(word));
      bytes = bytes.subspan(sizeof word);
    }
    for (const std::byte byte : bytes) asm("crc32b %1, %k0" : "+r"(state) : "r"(byte));
    return ~state;
  }
#endif
  return wide_crc32c(bytes, crc);
}

// Who will read the destination of a copy next.
enum class Reuse : uint8_t { kSoon, kLater };

// Copies `from` to `to` and extends `crc` over the bytes as they were written. If `next` is given,
// the memory there starts on its way to the cache as this copy ends.
uint32_t copy_and_crc32c(std::byte* to, Bytes from, uint32_t crc, Reuse reuse,
                         const std::byte* next = nullptr);

// The ways of doing that which this processor has, fastest first. They need 512 bytes or more.
using Copier = uint32_t (*)(std::byte* to, Bytes from, uint32_t crc, Reuse, const std::byte* next);
std::vector<Copier> copiers();

// One number for a whole value: the CRC-32C of its chunks' checksums.
inline uint32_t digest_of(std::span<const uint32_t> checksums) {
  return crc32c(std::as_bytes(checksums));
}

// Works out the checksums of a value whose bytes arrive in any number of parts.
class Chunker {
 public:
  // If `copy_to` is given, the bytes are copied there in the same pass.
  void add(Bytes bytes, std::byte* copy_to = nullptr, Reuse reuse = Reuse::kLater);
  std::span<const uint32_t> checksums() const { return checksums_; }
  // Makes every checksum wrong, so that no reader accepts the bytes.
  void spoil() {
    for (uint32_t& checksum : checksums_) checksum = ~checksum;
  }
  uint32_t digest() const { return digest_of(checksums_); }

 private:
  absl::InlinedVector<uint32_t, 8> checksums_;
  uint64_t room_ = 0;  // In the last chunk.
};

}  // namespace leasehold
