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
      steps_(kScanRoom),
      gaps_(kMostChanges + kBlockBytes / kLongGap),
      low_(kMostChanges),
      high_(kMostChanges) {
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
    uint8_t* const low = low_.data() + count;
    uint8_t* const high = high_.data() + count;
    for (size_t i = 0; i < found; ++i) {
      low[i] = steps[i];
      high[i] = steps[i] >> 8;
    }
    count += found;
  }
  if (even < fresh.size()) old[even] = fresh[even];
  const Bytes block(old, fresh.size());
  return Change{checksum(block), compress(gaps_.data(), gap - gaps_.data()),
                compress(low_.data(), count), compress(high_.data(), count),
                std::string(as_text(block.subspan(even)))};
}

bool Codec::apply(const Change& change, MutableBytes block) {
  const std::optional<size_t> gaps = expand(change.gaps, gaps_);
  const std::optional<size_t> count = expand(change.low, low_);
  if (!gaps || !count || expand(change.high, high_) != count || change.ending.size() > block.size())
    return false;
  const uint8_t* const low = low_.data();
  const uint8_t* const high = high_.data();
  auto* const bytes = reinterpret_cast<uint8_t*>(block.data());
  size_t done = 0;
  size_t at = 0;
  for (const uint8_t gap : std::span(gaps_).first(*gaps)) {
    at += 2 * size_t{gap};
    if (gap == kLongGap) continue;
    if (done == *count || at + 2 > block.size()) return false;
    bytes[at] += low[done];
    bytes[at + 1] += high[done];
    at += 2;
    ++done;
  }
  std::ranges::copy(as_bytes(change.ending), block.last(change.ending.size()).begin());
  return done == *count;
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
