#include "base/checksum.h"

#include <isa-l/crc.h>

#include <algorithm>
#include <cstring>

#ifdef __x86_64__
#include <nmmintrin.h>
#endif

namespace leasehold {
namespace {

#ifdef __x86_64__
// For so few bytes, as in a seal, the library's wide loop takes longer to enter than this to run.
constexpr size_t kShort = 128;

[[gnu::target("sse4.2")]] uint32_t short_crc32c(Bytes bytes, uint32_t crc) {
  uint64_t state = ~crc;
  for (uint64_t word = 0; bytes.size() >= sizeof word; bytes = bytes.subspan(sizeof word)) {
    std::memcpy(&word, bytes.data(), sizeof word);
    state = _mm_crc32_u64(state, word);
  }
  if (uint32_t word = 0; bytes.size() >= sizeof word) {
    std::memcpy(&word, bytes.data(), sizeof word);
    state = _mm_crc32_u32(state, word);
    bytes = bytes.subspan(sizeof word);
  }
  for (const std::byte byte : bytes) state = _mm_crc32_u8(state, static_cast<uint8_t>(byte));
  return ~state;
}
#endif

}  // namespace

uint32_t crc32c(Bytes bytes, uint32_t crc) {
#ifdef __x86_64__
  if (bytes.size() <= kShort && __builtin_cpu_supports("sse4.2")) return short_crc32c(bytes, crc);
#endif
  while (!bytes.empty()) {
    const size_t step = std::min<size_t>(bytes.size(), kGiB);
    auto* data = reinterpret_cast<unsigned char*>(const_cast<std::byte*>(bytes.data()));
    crc = ~crc32_iscsi(data, static_cast<int>(step), ~crc);
    bytes = bytes.subspan(step);
  }
  return crc;
}

void Chunker::add(Bytes bytes, std::byte* copy_to, Reuse reuse) {
  while (!bytes.empty()) {
    if (room_ == 0) {
      checksums_.push_back(0);
      room_ = kChunkSize;
    }
    const Bytes part = bytes.first(std::min(bytes.size(), room_));
    uint32_t& crc = checksums_.back();
    crc = copy_to == nullptr ? crc32c(part, crc) : copy_and_crc32c(copy_to, part, crc, reuse);
    if (copy_to != nullptr) copy_to += part.size();
    bytes = bytes.subspan(part.size());
    room_ -= part.size();
  }
}

}  // namespace leasehold
