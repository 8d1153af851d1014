// Walks the runs of a slice. The client and the node must agree on their order.
#pragma once

#include <algorithm>

#include "leasehold/slices.h"

namespace leasehold::wire {

// Whether the runs are in order, apart, and small enough that no sum over them overflows.
constexpr bool well_formed(const Runs& runs) {
  constexpr int64_t kFar = int64_t{1} << 56;
  const uint64_t step = std::max(runs.stride, runs.length);
  return runs.offset > -kFar && runs.offset < kFar && runs.length > 0 && runs.count > 0 &&
         (runs.count == 1 || runs.stride >= runs.length) && runs.count <= kFar / step;
}

// Calls visit(offset, packed, length) for each part of a run that lies from `from` to `to` in the
// object. `packed` is the part's place among the runs' bytes when they are laid end to end.
template <typename Visit>
void for_each_run(const Runs& runs, uint64_t from, uint64_t to, Visit visit) {
  const auto step = static_cast<int64_t>(std::max(runs.stride, runs.length));
  const auto first = static_cast<int64_t>(from);
  const auto last = static_cast<int64_t>(to);
  for (int64_t i = std::max<int64_t>(first - runs.offset, 0) / step;
       static_cast<uint64_t>(i) < runs.count && runs.offset + i * step < last; ++i) {
    const int64_t start = runs.offset + i * step;
    const int64_t begin = std::max(start, first);
    const int64_t end = std::min(start + static_cast<int64_t>(runs.length), last);
    if (begin < end) visit(begin, i * runs.length + (begin - start), end - begin);
  }
}

}  // namespace leasehold::wire
