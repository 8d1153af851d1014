// Tells whether ranges of a value, in any order and with any overlap, add up to all of it.
//
// Invariant: every byte before end_ is covered, and all that is in ahead_ begins after it. Strided
// runs stay one entry, however many they are.
#pragma once

#include <absl/container/btree_set.h>

#include <algorithm>
#include <tuple>

#include "leasehold/slices.h"

namespace leasehold::client {

class Coverage {
 public:
  void add(const Runs& runs) {
    any_ = true;
    if (runs.length > 0) absorb(runs);
    while (!ahead_.empty() && ahead_.begin()->offset <= end_)
      absorb(ahead_.extract(ahead_.begin()).value());
  }
  // An empty value takes one read too.
  bool covers(uint64_t size) const { return any_ && static_cast<uint64_t>(end_) >= size; }

 private:
  struct ByOffset {
    bool operator()(const Runs& a, const Runs& b) const {
      return std::tie(a.offset, a.length, a.stride, a.count) <
             std::tie(b.offset, b.length, b.stride, b.count);
    }
  };

  void absorb(Runs runs) {
    if (runs.offset <= end_) {
      const auto step = static_cast<int64_t>(std::max(runs.stride, runs.length));
      const int64_t begun =
          std::min(static_cast<int64_t>(runs.count), (end_ - runs.offset) / step + 1);
      end_ = std::max(end_, runs.offset + (begun - 1) * step + static_cast<int64_t>(runs.length));
      runs.offset += begun * step;
      runs.count -= begun;
    }
    if (runs.count > 0) ahead_.insert(runs);
  }

  int64_t end_ = 0;
  absl::btree_set<Runs, ByOffset> ahead_;
  bool any_ = false;
};

}  // namespace leasehold::client
