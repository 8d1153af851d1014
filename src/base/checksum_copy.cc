// Copies and checksums in one pass. Each vector is loaded once, stored, and folded into the CRC by
// carry-less multiplication, so the checksum costs almost nothing beside the copy.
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
uint32_t in_two_passes(std::byte* to, Bytes from, uint32_t crc, Reuse /*reuse*/ = Reuse::kSoon,
                       const std::byte* /*next*/ = nullptr) {
  if (from.empty()) return crc;
  std::array<std::byte, kWorthwhile> stack;  // NOLINT(cppcoreguidelines-pro-type-member-init)
  std::byte* const first = from.size() <= stack.size() ? stack.data() : to;
  std::memcpy(first, from.data(), from.size());
  if (first != to) std::memcpy(to, first, from.size());
  return crc32c({first, from.size()}, crc);
}

#ifdef __x86_64__

// The processor's own prefetching needs longer than most objects last to get up to speed.
constexpr size_t kFetchAhead = 8192;

// x to that power, modulo the CRC-32C polynomial, with its bits reflected.
constexpr int64_t power_of_x(size_t exponent) {
  uint32_t value = 1U << 31;
  for (size_t i = 0; i < exponent; ++i) value = (value >> 1) ^ ((value & 1) != 0 ? 0x82F63B78 : 0);
  return value;
}

// NOLINTBEGIN(portability-simd-intrinsics, modernize-avoid-c-arrays)
// What differs between the widths. A streaming store does not first read the line that it fills.
struct Bits512 {
  using Vector = __m512i;
  static constexpr size_t kLanes = 4;
  [[gnu::target("avx512f,vpclmulqdq")]] static void multiply(Vector& lane, const Vector& by) {
    lane = _mm512_clmulepi64_epi128(lane, by, 0x00) ^ _mm512_clmulepi64_epi128(lane, by, 0x11);
  }
  [[gnu::target("avx512f")]] static void stream(Vector* to, const Vector& value) {
    _mm512_stream_si512(to, value);
  }
};

struct Bits256 {
  using Vector = __m256i;
  static constexpr size_t kLanes = 8;
  [[gnu::target("avx2,vpclmulqdq")]] static void multiply(Vector& lane, const Vector& by) {
    lane = _mm256_clmulepi64_epi128(lane, by, 0x00) ^ _mm256_clmulepi64_epi128(lane, by, 0x11);
  }
  [[gnu::target("avx2")]] static void stream(Vector* to, const Vector& value) {
    _mm256_stream_si256(to, value);
  }
};

template <typename Width>
[[gnu::always_inline]] inline uint32_t in_one_pass(std::byte* to, Bytes from, uint32_t crc,
                                                   Reuse reuse, const std::byte* next) {
  using Vector = typename Width::Vector;
  constexpr size_t kStride = Width::kLanes * sizeof(Vector);
  // Multiplying the halves of 128 bits by these moves them one stride further along the message.
  constexpr std::array kFactors{power_of_x(8 * kStride + 31), power_of_x(8 * kStride - 33)};
  // Non-temporal prefetches spare the destination's place in the cache. Intel's allow few at once.
  const bool passing = __builtin_cpu_is("amd");
  const size_t ahead = std::min(kFetchAhead, from.size());
  const size_t lead = -reinterpret_cast<uintptr_t>(to) % kCacheLine;
  const size_t tail = (from.size() - lead) % kStride;
  prefetch_to_write(to + from.size() - tail, tail);
  Vector factors{};
  for (size_t i = 0; i < sizeof factors / sizeof factors[0]; ++i) factors[i] = kFactors[i % 2];
  Vector seed{~in_two_passes(to, from.first(lead), crc)};
  Vector folded[Width::kLanes] = {};
  size_t at = lead;
  for (; at + kStride <= from.size(); at += kStride) {
    const std::byte* coming =
        at + ahead < from.size() ? from.data() + at + ahead : next + (at + ahead - from.size());
    for (size_t line = 0; line < kStride; line += kCacheLine)
      passing ? __builtin_prefetch(coming + line, 0, 0) : __builtin_prefetch(coming + line, 0, 2);
#pragma GCC unroll 8
    for (size_t lane = 0; lane < Width::kLanes; ++lane) {
      Vector value;
      std::memcpy(&value, from.data() + at + lane * sizeof value, sizeof value);
      Vector* const place = reinterpret_cast<Vector*>(to + at) + lane;
      reuse == Reuse::kLater ? Width::stream(place, value) : void(*place = value);
      Width::multiply(folded[lane], factors);
      folded[lane] ^= value;
    }
    folded[0] ^= seed;
    seed = Vector{};
  }
  // What is left in the lanes has the same CRC as all that was folded into them.
  Vector left[Width::kLanes];
#pragma GCC unroll 8
  for (size_t lane = 0; lane < Width::kLanes; ++lane) left[lane] = folded[lane];
  crc = crc32c({reinterpret_cast<const std::byte*>(left), kStride}, UINT32_MAX);
  crc = in_two_passes(to + at, from.subspan(at), crc);
  if (reuse == Reuse::kLater) _mm_sfence();
  return crc;
}
// NOLINTEND(portability-simd-intrinsics, modernize-avoid-c-arrays)

[[gnu::target("avx512f,vpclmulqdq")]] uint32_t by_512(std::byte* to, Bytes from, uint32_t crc,
                                                      Reuse reuse, const std::byte* next) {
  return in_one_pass<Bits512>(to, from, crc, reuse, next);
}

[[gnu::target("avx2,vpclmulqdq")]] uint32_t by_256(std::byte* to, Bytes from, uint32_t crc,
                                                   Reuse reuse, const std::byte* next) {
  return in_one_pass<Bits256>(to, from, crc, reuse, next);
}

#endif

}  // namespace

std::vector<Copier> copiers() {
  std::vector<Copier> usable;
#ifdef __x86_64__
  __builtin_cpu_init();
  if (__builtin_cpu_supports("vpclmulqdq")) {
    if (__builtin_cpu_supports("avx512f")) usable.push_back(by_512);
    if (__builtin_cpu_supports("avx2")) usable.push_back(by_256);
  }
#endif
  usable.push_back(in_two_passes);
  return usable;
}

namespace {

Copier fastest_copier() {
  static const Copier fastest = copiers().front();
  return fastest;
}
const Copier kChosenAtLoad = fastest_copier();  // See forks.h.

}  // namespace

uint32_t copy_and_crc32c(std::byte* to, Bytes from, uint32_t crc, Reuse reuse,
                         const std::byte* next) {
  if (from.size() < kWorthwhile) return in_two_passes(to, from, crc);
  return fastest_copier()(to, from, crc, reuse, next != nullptr ? next : from.data() + from.size());
}

}  // namespace leasehold
