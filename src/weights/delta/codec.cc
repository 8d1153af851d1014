#include "weights/delta/codec.h"

#include <isa-l/crc64.h>
#define ZSTD_STATIC_LINKING_ONLY  // For the name of one parameter.
#include <zstd.h>

#include "base/check.h"

namespace leasehold::weights::delta {
namespace {

// A quarter of the lanes. Finding more would take longer than a fast link takes to send them all.
constexpr size_t kMostChanges = kBlockBytes / 8;
constexpr uint8_t kLongGap = 255;
constexpr size_t kAhead = 32;  // So many changes' memory is on its way to the cache.

}  // namespace

uint64_t checksum(Bytes bytes, uint64_t so_far) {
  return crc64_ecma_refl(so_far, reinterpret_cast<const uint8_t*>(bytes.data()), bytes.size());
}

Change Change::replacing_with(Bytes block) {
  return {.result = checksum(block), .ending = std::string(as_text(block))};
}

Codec::Codec(Scanner scanner)
    : scan_(scanner),
      compressor_(ZSTD_createCCtx(), ZSTD_freeCCtx),
      expander_(ZSTD_createDCtx(), ZSTD_freeDCtx),
      lanes_(kScanRoom),
      steps_(kMostChanges),
      gaps_(kMostChanges + kBlockBytes / kLongGap),
      narrow_(kMostChanges),
      wide_(2 * kMostChanges + 2),
      places_(gaps_.size() + kAhead) {
  LH_CHECK(compressor_ && expander_);
  // The gain is in the entropy coding, so it hardly looks for repeats.
  ZSTD_CCtx_setParameter(compressor_.get(), ZSTD_c_compressionLevel, -1000);
  ZSTD_CCtx_setParameter(compressor_.get(), ZSTD_c_minMatch, 7);
  ZSTD_CCtx_setParameter(compressor_.get(), ZSTD_c_literalCompressionMode, 1);
}

std::optional<Change> Codec::update(std::byte* old, Bytes fresh) {
  LH_CHECK(fresh.size() <= kBlockBytes);
  const size_t even = fresh.size() / 2 * 2;
  const uint16_t* const lanes = lanes_.data();
  const uint16_t* const steps = steps_.data();
  uint8_t* gap = gaps_.data();
  uint8_t* wide = wide_.data();
  size_t count = 0;
  for (size_t at = 0, next = 0; at < even; at += kScanBytes) {
    const size_t end = std::min(at + kScanBytes, even);
    const size_t found = scan_(old + at, fresh.subspan(at, end - at), lanes_.data(), steps_.data());
    if (count + found > even / 8 || 8 * found > 3 * kScanBytes) {
      std::copy(fresh.begin() + static_cast<ptrdiff_t>(end), fresh.end(), old + end);
      return std::nullopt;
    }
    for (size_t i = 0; i < found; ++i) {
      size_t skipped = at / 2 + lanes[i] - next;
      next = at / 2 + lanes[i] + 1;
      for (; skipped >= kLongGap; skipped -= kLongGap) *gap++ = kLongGap;
      *gap++ = skipped;
    }
    uint8_t* const narrow = narrow_.data() + count;
    for (size_t i = 0; i < found; ++i) {
      const uint16_t step = steps[i];
      const size_t is_wide = step > UINT8_MAX ? 1 : 0;
      narrow[i] = step * (1 - is_wide);
      std::memcpy(wide, &step, 2);
      wide += 2 * is_wide;
    }
    count += found;
  }
  if (even < fresh.size()) old[even] = fresh[even];
  const Bytes block(old, fresh.size());
  const bool plain = even / 2 > 32 * count && even / 2 < 128 * count;  // By the mean gap.
  return Change{checksum(block),
                plain ? std::string(gaps_.data(), gap) : compress(gaps_.data(), gap - gaps_.data()),
                plain,
                compress(narrow_.data(), count),
                compress(wide_.data(), wide - wide_.data()),
                std::string(as_text(block.subspan(even)))};
}

std::optional<size_t> Codec::decode(const Change& change, const std::byte* block) {
  std::span gaps(reinterpret_cast<const uint8_t*>(change.gaps.data()), change.gaps.size());
  if (!change.gaps_are_plain) gaps = {gaps_.data(), expand(change.gaps, gaps_).value_or(0)};
  if (gaps.size() > gaps_.size()) return std::nullopt;
  uint32_t* const places = places_.data();
  size_t count = 0;
  uint32_t at = 0;
  for (const uint8_t gap : gaps) {
    __builtin_prefetch(block += 64);
    const uint32_t ends = gap != kLongGap ? 1 : 0;
    places[count] = at + 2 * gap;
    count += ends;
    at += 2 * (gap + ends);
  }
  const std::optional<size_t> wide_bytes = expand(change.wide, wide_);
  if (expand(change.narrow, narrow_) != count) return std::nullopt;
  const uint8_t* wide = wide_.data();
  uint16_t* step = steps_.data();
  for (const uint8_t narrow : std::span(narrow_).first(count)) {
    __builtin_prefetch(block += 64);
    const size_t is_wide = narrow == 0 ? 1 : 0;
    *step++ = narrow + is_wide * (wide[0] | wide[1] << 8);
    wide += 2 * is_wide;
  }
  return wide_bytes == wide - wide_.data() ? std::optional(count) : std::nullopt;
}

bool Codec::apply(const Change& change, std::span<const MutableBytes> block) {
  size_t size = 0;
  for (const MutableBytes part : block) size += part.size();
  const std::optional<size_t> count = decode(change, block.front().data());
  if (!count || change.ending.size() > size || (*count > 0 && places_[*count - 1] + 2 > size))
    return false;
  std::fill_n(&places_[*count], kAhead, size);
  const uint32_t* place = places_.data();
  const uint16_t* step = steps_.data();
  const size_t ending = size - change.ending.size();
  for (size_t from = 0; const MutableBytes part : block) {
    if (part.empty()) continue;
    auto* const bytes = reinterpret_cast<uint8_t*>(part.data());
    const size_t to = from + part.size();
    if (*place + 1 == from) bytes[0] += *step++ >> 8, ++place;  // A lane may span two parts.
    for (; *place + 1 < to; ++place, ++step) {
      const uint8_t* const ahead = bytes + (std::min<size_t>(place[kAhead], to) - from);
      __builtin_prefetch(ahead);
      __builtin_prefetch(ahead + 64);
      uint8_t* const lane = bytes + (*place - from);
      const uint16_t both = *step;
      lane[0] += both;
      lane[1] += both >> 8;
    }
    if (*place + 1 == to) bytes[part.size() - 1] += *step;
    if (const size_t first = std::max(from, ending); first < to)
      std::memcpy(bytes + (first - from), &change.ending[first - ending], to - first);
    from = to;
  }
  return true;
}

std::string Codec::compress(const uint8_t* bytes, size_t size) {
  if (size == 0) return {};
  std::string frame(ZSTD_compressBound(size), '\0');
  const size_t used = ZSTD_compress2(compressor_.get(), frame.data(), frame.size(), bytes, size);
  LH_CHECK(ZSTD_isError(used) == 0);
  frame.resize(used);
  return frame;
}

std::optional<size_t> Codec::expand(const std::string& frame, std::vector<uint8_t>& to) {
  const size_t size =
      ZSTD_decompressDCtx(expander_.get(), to.data(), to.size(), frame.data(), frame.size());
  return ZSTD_isError(size) == 0 ? std::optional(size) : std::nullopt;
}

}  // namespace leasehold::weights::delta
