#include "pack/packed_array.h"

#include <lz4.h>

#include <algorithm>
#include <cstdint>
#include <cstring>
#include <memory>

#include "base/error.h"
#include "pack/narrowing.h"

namespace leasehold::pack {
namespace {

// Of the array, in each section. What passes between the two steps then stays in the cache.
constexpr size_t kSection = 256 << 10;

struct SectionHeader {
  uint32_t size : 24;  // Of what follows.
  uint32_t width : 7;  // 0 if it is not narrowed.
  uint32_t lz4 : 1;
};
static_assert(sizeof(SectionHeader) == 4);

// Holds a section that is narrowed but not compressed.
class Between {
 public:
  explicit Between(size_t array_size) : size_(std::min(array_size, kSection)) {}

  MutableBytes first(size_t size) {
    if (!bytes_) bytes_ = std::make_unique_for_overwrite<std::byte[]>(size_);
    return {bytes_.get(), size};
  }

 private:
  size_t size_;
  std::unique_ptr<std::byte[]> bytes_;
};

// Nothing unless it is shorter, and no shorter than `least`.
std::optional<size_t> compress(Bytes from, size_t least, MutableBytes to) {
  const size_t size =
      LZ4_compress_default(as_text(from).data(), reinterpret_cast<char*>(to.data()),
                           static_cast<int>(from.size()), std::min(to.size(), from.size() - 1));
  return size > 0 && size >= least ? std::optional(size) : std::nullopt;
}

std::optional<size_t> expand(Bytes from, MutableBytes to) {
  const int size = LZ4_decompress_safe(as_text(from).data(), reinterpret_cast<char*>(to.data()),
                                       static_cast<int>(from.size()), static_cast<int>(to.size()));
  return size >= 0 ? std::optional<size_t>(size) : std::nullopt;
}

std::optional<size_t> copy(Bytes from, MutableBytes to) {
  if (from.size() > to.size()) return std::nullopt;
  std::memcpy(to.data(), from.data(), from.size());
  return from.size();
}

std::optional<size_t> pack_section(Bytes plain, Method method, Between& between, MutableBytes to) {
  if (to.size() <= sizeof(SectionHeader)) return std::nullopt;
  const MutableBytes body = to.subspan(sizeof(SectionHeader));
  SectionHeader header{};
  Bytes latest = plain;
  if (method.width != 0) {
    const MutableBytes room =
        method.lz4 ? between.first(plain.size()) : body.first(std::min(body.size(), plain.size()));
    if (const auto size = narrowings().front().narrow(plain, method.width, room)) {
      header.width = method.width;
      latest = room.first(*size);
    }
  }
  std::optional<size_t> size;
  if (method.lz4) size = compress(latest, plain.size() / kMostGrowth, body);
  header.lz4 = size.has_value();
  if (!size) size = latest.data() == body.data() ? latest.size() : copy(latest, body);
  if (!size) return std::nullopt;
  header.size = *size;
  std::memcpy(to.data(), &header, sizeof header);
  return sizeof header + *size;
}

// Spares a long array that will not shrink a pass over most of it. The samples lie at uneven
// distances, so that rows of one length do not show them all the same columns.
bool samples_shrink(Bytes array, Method method, Between& between, MutableBytes scratch) {
  constexpr size_t kSamples = 16;
  constexpr size_t kSample = 2048;
  const size_t places = array.size() / kSamples / kSample;
  size_t total = 0;
  for (size_t i = 0; i < kSamples; ++i) {
    const size_t place = i * places + i * i * 37 % places;
    total += pack_section(array.subspan(place * kSample, kSample), method, between, scratch)
                 .value_or(kSample);
  }
  return total < kSamples * kSample * 7 / 8;
}

bool unpack_section(SectionHeader header, Bytes body, Between& between, MutableBytes plain) {
  if (header.width == 0) return (header.lz4 ? expand : copy)(body, plain) == plain.size();
  if (!is_width(header.width) || plain.size() % header.width != 0) return false;
  if (header.lz4) {
    const MutableBytes narrowed = between.first(plain.size());
    const std::optional<size_t> size = expand(body, narrowed);
    if (!size) return false;
    body = narrowed.first(*size);
  }
  return narrowings().front().widen(body, header.width, plain);
}

Error damaged_at(size_t offset, size_t size) {
  return fail(Errc::kInvalidArgument, "a packed array is damaged at byte {} of {}", offset, size);
}

}  // namespace

std::optional<size_t> pack(Bytes array, Method method, MutableBytes to) {
  if (!is_width(method.width) || array.size() % method.width != 0) method.width = 0;
  if (array.size() < kSmallest || (method.width == 0 && !method.lz4)) return std::nullopt;
  to = to.first(room_to_pack(array.size()));
  Between between(array.size());
  if (array.size() >= kSection && !samples_shrink(array, method, between, to)) return std::nullopt;
  const uint64_t array_size = array.size();
  std::memcpy(to.data(), &array_size, sizeof array_size);
  size_t filled = sizeof array_size;
  for (size_t at = 0; at < array.size(); at += kSection) {
    const Bytes plain = array.subspan(at, std::min(kSection, array.size() - at));
    const std::optional<size_t> size = pack_section(plain, method, between, to.subspan(filled));
    if (!size) return std::nullopt;
    filled += *size;
  }
  return filled;
}

Result<> unpack(Bytes packed, MutableBytes array) {
  uint64_t array_size = 0;
  if (packed.size() < sizeof array_size) return damaged_at(0, packed.size());
  std::memcpy(&array_size, packed.data(), sizeof array_size);
  if (array_size != array.size()) {
    return fail(Errc::kInvalidArgument, "a packed array is damaged: it has {} bytes, not {}",
                array_size, array.size());
  }
  Between between(array.size());
  size_t read = sizeof array_size;
  for (size_t at = 0; at < array.size(); at += kSection) {
    SectionHeader header{};
    if (packed.size() - read < sizeof header) return damaged_at(read, packed.size());
    std::memcpy(&header, &packed[read], sizeof header);
    const Bytes rest = packed.subspan(read + sizeof header);
    const MutableBytes plain = array.subspan(at, std::min(kSection, array.size() - at));
    if (header.size > rest.size() ||
        !unpack_section(header, rest.first(header.size), between, plain))
      return damaged_at(read, packed.size());
    read += sizeof header + header.size;
  }
  if (read != packed.size()) return damaged_at(read, packed.size());
  return {};
}

}  // namespace leasehold::pack
