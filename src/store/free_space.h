// A set of free byte ranges. No two of them touch: neighbours are merged as they are added.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <optional>

#include "leasehold/types.h"

namespace leasehold::store {

class FreeSpace {
 public:
  void add(Extent range);
  // Removes `part`, which must lie within one hole.
  void remove(Extent part);

  // The smallest hole of at least `length` bytes, and among equals the lowest.
  std::optional<Extent> best_fit(uint64_t length) const;
  // The lowest free bytes of `range`. These two are empty if there are none.
  Extent first_in(Extent range) const;
  Extent largest() const;

 private:
  // Keyed by end, so that taking the front of a hole leaves it in place.
  absl::btree_map<uint64_t, uint64_t> by_end_;                // end -> offset
  absl::btree_set<std::pair<uint64_t, uint64_t>> by_length_;  // (length, offset)
};

}  // namespace leasehold::store
