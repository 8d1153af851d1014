// Finds objects whose slots or records have changed under a running node, and puts them right. The
// seal covers all that describes an object, so it tells which bit has flipped, if only one has.
//
// Invariant: a change stays only if it is the one flip that makes the object match its seal,
// or the one of those that also agrees with the index and with the value's bytes.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>

#include "store/counters.h"
#include "store/table.h"

namespace leasehold::store {

class Mender {
 public:
  // `is_indexed` says whether an entry's key leads to it.
  Mender(const Table& table, Counters& counters, std::function<bool(Object)> is_indexed)
      : table_(table), counters_(counters), is_indexed_(std::move(is_indexed)) {}

  // Call before relying on an entry for more than a reader checks. `index` is the one that keeps
  // it.
  void check(Object entry, size_t index) {
    if (!table_.intact(entry) && !beyond_mending_.contains(entry.id())) mend(entry, index);
  }
  // Whether that index still has an entry that could not be mended.
  bool has_damage(size_t index);

 private:
  void mend(Object entry, size_t index);
  bool matches_bytes(Object entry) const;

  const Table& table_;
  Counters& counters_;
  std::function<bool(Object)> is_indexed_;
  absl::flat_hash_map<uint32_t, size_t> beyond_mending_;  // The index of each such slot.
};

}  // namespace leasehold::store
