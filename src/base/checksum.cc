#include "base/checksum.h"

#include <isa-l/crc.h>

#include <algorithm>
#include <cstring>

namespace leasehold {

uint32_t crc32c(Bytes bytes, uint32_t crc) {
  while (!bytes.empty()) {
    const size_t step = std::min<size_t>(bytes.size(), kGiB);
    auto* data = reinterpret_cast<unsigned char*>(const_cast<std::byte*>(bytes.data()));
    crc = ~crc32_iscsi(data, static_cast<int>(step), ~crc);
    bytes = bytes.subspan(step);
  }
  return crc;
}

uint32_t copy_and_crc32c(std::byte* to, Bytes from, uint32_t crc, Reuse /*reuse*/) {
  std::memcpy(to, from.data(), from.size());
  return crc32c({to, from.size()}, crc);
}

uint32_t digest_of_value(std::span<const Bytes> parts) {
  uint32_t digest = 0;
  uint32_t crc = 0;
  uint64_t filled = 0;
  const auto end_chunk = [&] {
    digest = crc32c(std::as_bytes(std::span(&crc, 1)), digest);
    crc = 0;
    filled = 0;
  };
  for (Bytes part : parts) {
    while (!part.empty()) {
      const size_t step = std::min(part.size(), kChunkSize - filled);
      crc = crc32c(part.first(step), crc);
      part = part.subspan(step);
      filled += step;
      if (filled == kChunkSize) end_chunk();
    }
  }
  if (filled > 0) end_chunk();
  return digest;
}

}  // namespace leasehold
