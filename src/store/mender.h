// Finds objects whose slots or records have changed under a running node, and puts them right. The
// seal covers all that describes an object, so it tells which bit has flipped, if only one has.
// Any other damage ends the process.
//
// Invariant: a change stays only if it is the one flip that makes the object match its seal,
// or the one of those that also agrees with the index and with the value's bytes.
#pragma once

#include <functional>

#include "store/table.h"

namespace leasehold::store {

class Mender {
 public:
  // `is_indexed` says whether an entry's key leads to it.
  Mender(const Table& table, std::function<bool(Object)> is_indexed)
      : table_(table), is_indexed_(std::move(is_indexed)) {}

  // Call before reading an entry that has lain in memory. Gives its key.
  std::string_view check(Object entry) {
    if (!table_.intact(entry) || !entry.slot().lease.intact()) mend_or_exit(entry);
    return entry.key();
  }

 private:
  void mend_or_exit(Object entry);
  bool mend(Object entry);
  bool matches_bytes(Object entry) const;

  const Table& table_;
  std::function<bool(Object)> is_indexed_;
};

}  // namespace leasehold::store
