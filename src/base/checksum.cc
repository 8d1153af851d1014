#include "base/checksum.h"

#include <isa-l/crc.h>

#include <algorithm>

namespace leasehold {

uint32_t crc32c(Bytes bytes, uint32_t crc) { return short_crc32c(bytes, crc); }

uint32_t wide_crc32c(Bytes bytes, uint32_t crc) {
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
