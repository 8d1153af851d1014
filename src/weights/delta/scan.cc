#include "weights/delta/scan.h"

#include <array>
#include <bit>
#include <cstring>
#include <numeric>

#ifdef __x86_64__
#include <immintrin.h>
#endif

namespace leasehold::weights::delta {
namespace {

constexpr size_t kAhead = 2048;  // The processor's own prefetching stops at each page.

// Compilers vectorise the comparison, for any processor.
size_t by_masks(std::byte* old, Bytes fresh, uint16_t* lanes, uint16_t* steps) {
  constexpr size_t kLanes = 64;
  size_t count = 0;
  const auto scan = [&](size_t at, auto bytes) {
    std::array<uint16_t, kLanes> was{};
    std::array<uint16_t, kLanes> now{};
    std::memcpy(was.data(), old + at, bytes);
    std::memcpy(now.data(), fresh.data() + at, bytes);
    std::array<uint8_t, kLanes> differs{};
    for (size_t i = 0; i < kLanes; ++i) differs[i] = was[i] != now[i] ? 1 : 0;
    uint64_t mask = 0;
    for (const uint64_t eight : std::bit_cast<std::array<uint64_t, kLanes / 8>>(differs))
      mask = mask >> 8 | (eight * 0x0102040810204080 & 0xff00000000000000);
    for (; mask != 0; mask &= mask - 1) {
      const size_t i = std::countr_zero(mask);
      lanes[count] = at / 2 + i;
      steps[count++] = ((now[i] - was[i]) & 0xff) | ((now[i] & 0xff00) - (was[i] & 0xff00));
      std::memcpy(old + at + 2 * i, &now[i], 2);
    }
  };
  size_t at = 0;
  for (; at + 2 * kLanes <= fresh.size(); at += 2 * kLanes)
    scan(at, std::integral_constant<size_t, 2 * kLanes>());
  if (at < fresh.size()) scan(at, fresh.size() - at);
  return count;
}

#ifdef __x86_64__
// No branch depends on the data.
[[gnu::target("avx512bw,avx512vbmi2,popcnt")]] size_t by_512(std::byte* old, Bytes fresh,
                                                             uint16_t* lanes, uint16_t* steps) {
  std::array<uint16_t, 32> first{};
  std::iota(first.begin(), first.end(), 0);
  __m512i numbers = _mm512_loadu_si512(first.data());
  size_t count = 0;
  size_t at = 0;
  for (; at + 64 <= fresh.size(); at += 64) {
    __builtin_prefetch(old + at + kAhead);
    __builtin_prefetch(fresh.data() + at + kAhead);
    const __m512i was = _mm512_loadu_si512(old + at);
    const __m512i now = _mm512_loadu_si512(fresh.data() + at);
    const __mmask32 differs = _mm512_cmpneq_epi16_mask(was, now);
    _mm512_mask_storeu_epi16(old + at, differs, now);
    _mm512_storeu_si512(lanes + count, _mm512_maskz_compress_epi16(differs, numbers));
    _mm512_storeu_si512(steps + count,
                        _mm512_maskz_compress_epi16(differs, _mm512_sub_epi8(now, was)));
    count += __builtin_popcount(differs);
    numbers = _mm512_add_epi16(numbers, _mm512_set1_epi16(32));
  }
  const size_t last = by_masks(old + at, fresh.subspan(at), lanes + count, steps + count);
  for (size_t i = 0; i < last; ++i) lanes[count + i] += at / 2;
  return count + last;
}
#endif

}  // namespace

std::vector<Scanner> scanners() {
  std::vector<Scanner> usable;
#ifdef __x86_64__
  __builtin_cpu_init();
  if (__builtin_cpu_supports("avx512vbmi2")) usable.push_back(by_512);
#endif
  usable.push_back(by_masks);
  return usable;
}

}  // namespace leasehold::weights::delta
