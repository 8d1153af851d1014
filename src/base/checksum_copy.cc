// Copies and checksums in one pass. Each 64 bytes are loaded once, stored, and folded into the CRC
// by carry-less multiplication, so the checksum costs almost nothing beside the copy.
#include <array>
#include <cstring>

#include "base/checksum.h"
#include "base/prefetch.h"

#ifdef __x86_64__
#include <immintrin.h>
#endif

namespace leasehold {
namespace {

constexpr size_t kWorthwhile = 2048;

// The source may be changing, so it is read once. A short one goes by way of the stack, since
// reading it back from the destination would wait for lines that are not in the cache.
uint32_t in_two_passes(std::byte* to, Bytes from, uint32_t crc) {
  if (from.empty()) return crc;
  std::array<std::byte, kWorthwhile> stack;  // NOLINT(cppcoreguidelines-pro-type-member-init)
  std::byte* const first = from.size() <= stack.size() ? stack.data() : to;
  std::memcpy(first, from.data(), from.size());
  if (first != to) std::memcpy(to, first, from.size());
  return crc32c({first, from.size()}, crc);
}

#ifdef __x86_64__

constexpr size_t kLine = 64;
constexpr size_t kLanes = 4;
constexpr size_t kStride = kLanes * kLine;
// The processor's own prefetching needs longer than most objects last to get up to speed.
constexpr size_t kFetchAhead = 8192;

// x to that power, modulo the CRC-32C polynomial, with its bits reflected.
constexpr int64_t power_of_x(size_t exponent) {
  uint32_t value = 1U << 31;
  for (size_t i = 0; i < exponent; ++i) value = (value >> 1) ^ ((value & 1) != 0 ? 0x82F63B78 : 0);
  return value;
}

// Multiplying the halves of a 128-bit lane by these moves it one stride further along the message.
constexpr int64_t kLowFactor = power_of_x(8 * kStride + 31);
constexpr int64_t kHighFactor = power_of_x(8 * kStride - 33);

// NOLINTBEGIN(portability-simd-intrinsics, modernize-avoid-c-arrays)
template <Reuse reuse>
[[gnu::target("avx512f,vpclmulqdq")]] uint32_t in_one_pass(std::byte* to, Bytes from, uint32_t crc,
                                                           const std::byte* next) {
  // Non-temporal prefetches spare the destination's place in the cache. Intel's allow too few at
  // once.
  const bool passing = __builtin_cpu_is("amd");
  const size_t ahead = std::min(kFetchAhead, from.size());
  const size_t lead = -reinterpret_cast<uintptr_t>(to) % kLine;
  const size_t tail = (from.size() - lead) % kStride;
  prefetch_to_write(to + from.size() - tail, tail);
  crc = in_two_passes(to, from.first(lead), crc);
  const __m512i factors = _mm512_set4_epi64(kHighFactor, kLowFactor, kHighFactor, kLowFactor);
  __m512i seed = _mm512_maskz_set1_epi32(1, static_cast<int>(~crc));
  __m512i folded[kLanes] = {};
  size_t at = lead;
  for (; at + kStride <= from.size(); at += kStride) {
    const std::byte* coming =
        at + ahead < from.size() ? from.data() + at + ahead : next + (at + ahead - from.size());
    for (size_t lane = 0; lane < kLanes; ++lane) {
      passing ? __builtin_prefetch(coming + lane * kLine, 0, 0)
              : __builtin_prefetch(coming + lane * kLine, 0, 2);
      const __m512i line = _mm512_loadu_si512(from.data() + at + lane * kLine);
      auto* place = reinterpret_cast<__m512i*>(to + at + lane * kLine);
      // A streaming store does not first read the line that it overwrites.
      reuse == Reuse::kLater ? _mm512_stream_si512(place, line) : _mm512_store_si512(place, line);
      folded[lane] = _mm512_clmulepi64_epi128(folded[lane], factors, 0x00) ^
                     _mm512_clmulepi64_epi128(folded[lane], factors, 0x11) ^ line;
    }
    folded[0] ^= seed;
    seed = _mm512_setzero_si512();
  }
  // What is left in the lanes has the same CRC as all that was folded into them.
  crc = crc32c({reinterpret_cast<const std::byte*>(folded), kStride}, UINT32_MAX);
  crc = in_two_passes(to + at, from.subspan(at), crc);
  if (reuse == Reuse::kLater) _mm_sfence();
  return crc;
}
// NOLINTEND(portability-simd-intrinsics, modernize-avoid-c-arrays)

#endif

}  // namespace

uint32_t copy_and_crc32c(std::byte* to, Bytes from, uint32_t crc, [[maybe_unused]] Reuse reuse,
                         [[maybe_unused]] const std::byte* next) {
#ifdef __x86_64__
  if (from.size() >= kWorthwhile && __builtin_cpu_supports("avx512f") &&
      __builtin_cpu_supports("vpclmulqdq")) {
    if (next == nullptr) next = from.data() + from.size();
    return reuse == Reuse::kLater ? in_one_pass<Reuse::kLater>(to, from, crc, next)
                                  : in_one_pass<Reuse::kSoon>(to, from, crc, next);
  }
#endif
  return in_two_passes(to, from, crc);
}

}  // namespace leasehold
