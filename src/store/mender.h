// Finds objects whose slots or records have changed under a running node, and puts them right. The
// seal covers all that describes an object, so it tells which bit has flipped, if only one has.
//
// Invariant: a change stays only if it is the one flip that makes the object match its seal,
// or the one of those that also agrees with the index and with the value's bytes.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <optional>

#include "store/counters.h"
#include "store/table.h"

namespace leasehold::store {

class Mender {
 public:
  // `is_indexed` says whether an entry's key leads to it.
  Mender(const Table& table, Counters& counters, std::function<bool(Object)> is_indexed)
      : table_(table), counters_(counters), is_indexed_(std::move(is_indexed)) {}

  // Call before reading an entry that has lain in memory. `index` is the one that keeps it. Gives
  // its key, or an empty one if there is no telling where that lies.
  std::string_view check(Object entry, std::optional<size_t> index = {}) {
    return table_.intact(entry) ? entry.key() : take_damaged(entry, index);
  }
  // Whether that index still has an entry that could not be mended.
  bool has_damage(size_t index);

 private:
  std::string_view take_damaged(Object entry, std::optional<size_t> index);
  bool mend(Object entry);
  bool matches_bytes(Object entry) const;

  const Table& table_;
  Counters& counters_;
  std::function<bool(Object)> is_indexed_;
  // The index of each such slot, once that is known.
  absl::flat_hash_map<uint32_t, std::optional<size_t>> beyond_mending_;
};

}  // namespace leasehold::store
