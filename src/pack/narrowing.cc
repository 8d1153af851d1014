// Plain loops over arrays on the stack, which the compiler turns into each processor's vectors.
#include "pack/narrowing.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <cstring>
#include <type_traits>

namespace leasehold::pack {
namespace {

static_assert(std::endian::native == std::endian::little);

constexpr size_t kBlock = 256;
constexpr size_t kLanes = 8;
constexpr unsigned kWordBits = 32;
// A block's first byte is its bits for each element, with or without kRising, or else kVerbatim.
constexpr unsigned kRising = 0x40;
constexpr unsigned kVerbatim = 0x80;

using Row = uint32_t __attribute__((vector_size(kLanes * sizeof(uint32_t))));
// What is left of each element, once its block's base and rise are taken away.
using Offsets = std::array<uint32_t, kBlock>;

template <typename T>
T element(const std::byte* elements, size_t index) {
  T value;
  std::memcpy(&value, elements + index * sizeof value, sizeof value);
  return value;
}

size_t rows_of(size_t count) { return (count + kLanes - 1) / kLanes; }

size_t size_of_bits(size_t count, unsigned bits) {
  return (rows_of(count) * bits + kWordBits - 1) / kWordBits * sizeof(Row);
}

void write_bits(const Offsets& offsets, uint32_t least, size_t count, unsigned bits,
                std::byte* to) {
  Row words{};
  unsigned used = 0;
  for (size_t i = 0; i < count; i += kLanes) {
    Row row;
    std::memcpy(&row, &offsets[i], sizeof row);
    row -= least;
    words |= row << used;
    used += bits;
    if (used < kWordBits) continue;
    std::memcpy(to, &words, sizeof words);
    to += sizeof words;
    used -= kWordBits;
    words = used == 0 ? Row{} : row >> (bits - used);
  }
  if (used > 0) std::memcpy(to, &words, sizeof words);
}

void read_bits(const std::byte* from, size_t count, unsigned bits, Offsets& offsets) {
  const uint32_t mask = UINT32_MAX >> (kWordBits - bits);
  for (size_t i = 0, at = 0; i < count; i += kLanes, at += bits) {
    const std::byte* const first = from + at / kWordBits * sizeof(Row);
    const unsigned skipped = at % kWordBits;
    Row row;
    std::memcpy(&row, first, sizeof row);
    row >>= skipped;
    if (skipped + bits > kWordBits) {
      Row next;
      std::memcpy(&next, first + sizeof row, sizeof next);
      row |= next << (kWordBits - skipped);
    }
    row &= mask;
    std::memcpy(&offsets[i], &row, sizeof row);
  }
}

// Measures each element from the first, so that signs do not matter. False if one is too far.
template <typename T, bool Rises>
bool measure(const std::byte* from, size_t count, T first, Offsets& offsets) {
  uint64_t far = 0;
  T expected = first;
  for (size_t i = 0; i < count; ++i, expected += Rises) {
    const auto distance = static_cast<std::make_signed_t<T>>(element<T>(from, i) - expected);
    offsets[i] = static_cast<uint32_t>(int64_t{distance});
    if constexpr (sizeof(T) == 8) far |= static_cast<uint64_t>(distance) + (1U << 31);
  }
  return far <= UINT32_MAX;
}

// The block's size, or 0 if it does not fit.
template <typename T>
size_t narrow_block(const std::byte* from, size_t count, MutableBytes to) {
  alignas(Row) Offsets offsets;
  const T first = element<T>(from, 0);
  const bool rises = static_cast<T>(element<T>(from, count - 1) - first) == count - 1;
  const bool is_near = rises ? measure<T, true>(from, count, first, offsets)
                             : measure<T, false>(from, count, first, offsets);
  int32_t least = 0;
  int32_t most = 0;
  for (size_t i = 0; i < count; ++i) {
    least = std::min(least, static_cast<int32_t>(offsets[i]));
    most = std::max(most, static_cast<int32_t>(offsets[i]));
  }
  const unsigned bits = std::bit_width(static_cast<uint32_t>(int64_t{most} - least));
  const size_t narrowed = sizeof(T) + size_of_bits(count, bits);
  const size_t verbatim = count * sizeof(T);
  const bool is_narrowed = is_near && narrowed < verbatim;
  const size_t size = 1 + (is_narrowed ? narrowed : verbatim);
  if (size > to.size()) return 0;
  if (!is_narrowed) {
    to[0] = std::byte{kVerbatim};
    std::memcpy(&to[1], from, verbatim);
    return size;
  }
  to[0] = static_cast<std::byte>(bits | (rises ? kRising : 0));
  const T base = first + static_cast<T>(least);
  std::memcpy(&to[1], &base, sizeof base);
  if (bits == 0) return size;
  std::fill(offsets.begin() + count, offsets.begin() + rows_of(count) * kLanes, least);
  write_bits(offsets, least, count, bits, &to[1 + sizeof base]);
  return size;
}

template <typename T, typename Offset>
void restore(T base, T rise, Offset offset, size_t count, std::byte* to) {
  for (size_t i = 0; i < count; ++i, base += rise) {
    const T value = base + static_cast<T>(offset(i));
    std::memcpy(to + i * sizeof value, &value, sizeof value);
  }
}

// The block's size, or 0 if it is not one.
template <typename T>
size_t widen_block(Bytes from, size_t count, std::byte* to) {
  if (from.empty()) return 0;
  const auto form = static_cast<unsigned>(from[0]);
  if (form == kVerbatim) {
    if (from.size() <= count * sizeof(T)) return 0;
    std::memcpy(to, &from[1], count * sizeof(T));
    return 1 + count * sizeof(T);
  }
  const unsigned bits = form & ~kRising;
  const size_t size = 1 + sizeof(T) + size_of_bits(count, bits);
  if (bits > kWordBits || size > from.size()) return 0;
  const T base = element<T>(&from[1], 0);
  const T rise = (form & kRising) != 0 ? 1 : 0;
  if (bits == 0) {
    restore(
        base, rise, [](size_t /*i*/) { return 0; }, count, to);
  } else {
    alignas(Row) Offsets offsets;
    read_bits(&from[1 + sizeof base], count, bits, offsets);
    restore(
        base, rise, [&](size_t i) { return offsets[i]; }, count, to);
  }
  return size;
}

template <typename Call>
auto with_element(size_t width, Call call) {
  if (width == 1) return call(uint8_t{});
  if (width == 2) return call(uint16_t{});
  if (width == 4) return call(uint32_t{});
  return call(uint64_t{});
}

[[gnu::flatten]] std::optional<size_t> narrow(Bytes from, size_t width, MutableBytes to) {
  return with_element(width, [&]<typename T>(T /*type*/) -> std::optional<size_t> {
    size_t filled = 0;
    for (size_t at = 0; at < from.size(); at += kBlock * sizeof(T)) {
      const size_t count = std::min(kBlock, (from.size() - at) / sizeof(T));
      const size_t size = narrow_block<T>(&from[at], count, to.subspan(filled));
      if (size == 0) return std::nullopt;
      filled += size;
    }
    return filled;
  });
}

[[gnu::flatten]] bool widen(Bytes from, size_t width, MutableBytes to) {
  return with_element(width, [&]<typename T>(T /*type*/) {
    for (size_t at = 0; at < to.size(); at += kBlock * sizeof(T)) {
      const size_t count = std::min(kBlock, (to.size() - at) / sizeof(T));
      const size_t size = widen_block<T>(from, count, &to[at]);
      if (size == 0) return false;
      from = from.subspan(size);
    }
    return from.empty();
  });
}

#ifdef __x86_64__
template <auto Function>
[[gnu::target("avx2"), gnu::flatten]] auto by_256(Bytes from, size_t width, MutableBytes to) {
  return Function(from, width, to);
}

template <auto Function>
[[gnu::target("avx512bw,avx512vl"), gnu::flatten]] auto by_512(Bytes from, size_t width,
                                                               MutableBytes to) {
  return Function(from, width, to);
}
#endif

}  // namespace

Narrowings narrowings() {
  Narrowings usable;
#ifdef __x86_64__
  if (__builtin_cpu_supports("avx512bw") && __builtin_cpu_supports("avx512vl"))
    usable.push_back({by_512<narrow>, by_512<widen>});
  if (__builtin_cpu_supports("avx2")) usable.push_back({by_256<narrow>, by_256<widen>});
#endif
  usable.push_back({narrow, widen});
  return usable;
}

}  // namespace leasehold::pack
