// Stores integers in as few bits as their neighbourhood needs.
//
// Invariant: `widen` gives back exactly the bytes that `narrow` was given, whatever they mean,
// since all arithmetic wraps at the elements' width. Neither leaves its spans, even if its input is
// hostile or changes meanwhile.
//
// Each 256 elements are one block, and the last may be shorter. See docs/reference/formats.md.
#pragma once

#include <absl/container/inlined_vector.h>

#include <cstddef>
#include <optional>

#include "leasehold/types.h"

namespace leasehold::pack {

// Of an element, in bytes.
constexpr bool is_width(size_t width) {
  return width == 1 || width == 2 || width == 4 || width == 8;
}

// The plain side of each call must be a whole number of elements.
struct Narrowing {
  // How much of `to` it has filled, or nothing if that is too short.
  std::optional<size_t> (*narrow)(Bytes from, size_t width, MutableBytes to);
  // False unless `from` is exactly the blocks that fill `to`.
  bool (*widen)(Bytes from, size_t width, MutableBytes to);
};

// Those that this processor can run, fastest first. All give the same bytes.
using Narrowings = absl::InlinedVector<Narrowing, 3>;
Narrowings narrowings();

}  // namespace leasehold::pack
