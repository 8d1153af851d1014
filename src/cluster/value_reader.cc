#include "cluster/value_reader.h"

namespace leasehold::cluster {

std::optional<uint32_t> ValueReader::read(Bytes& bytes, Upload& upload, std::byte* base) {
  while (position_ != end_ && !bytes.empty()) {
    uint64_t step = std::min<uint64_t>(end_ - position_, bytes.size());
    if (upload.room) {
      const auto& extents = upload.room->extents();
      while (within_extent_ >= extents[extent_].length) within_extent_ -= extents[extent_++].length;
      step = std::min(step, extents[extent_].length - within_extent_);
      upload.chunker.add(bytes.first(step), base + extents[extent_].offset + within_extent_);
      within_extent_ += step;
    }
    position_ += step;
    bytes = bytes.subspan(step);
  }
  const size_t step = std::min(bytes.size(), sizeof(uint32_t) - digest_.size());
  digest_.append(as_text(bytes.first(step)));
  bytes = bytes.subspan(step);
  uint32_t digest = 0;
  return wire::decode(digest_, digest) ? std::optional(digest) : std::nullopt;
}

}  // namespace leasehold::cluster
