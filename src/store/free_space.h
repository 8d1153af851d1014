// A set of free byte ranges, in which every step takes constant time. As in TLSF, holes are kept in
// bins by length, 32 to each power of two. A hash table of their edges finds a hole's neighbours.
//
// Invariant: no two holes touch, so an offset is the edge of at most one.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <optional>
#include <vector>

#include "leasehold/types.h"

namespace leasehold::store {

class FreeSpace {
 public:
  void add(Extent range);
  // Removes `part` of a hole that one of the methods below has just given.
  void remove(Extent hole, Extent part);

  // A hole of at least `length` bytes, and the smallest to within a bin. It always finds one if
  // largest() is long enough.
  std::optional<Extent> best_fit(uint64_t length) const;
  // To within a bin. Empty if there are none.
  Extent largest() const { return largest_; }
  size_t holes() const { return by_edge_.size() / 2; }

 private:
  static constexpr int kBinBits = 5;
  static constexpr size_t kWords = 20;  // Enough for 2 TiB.

  // Holes are named by their place in `holes_`, and 0 stands for none.
  struct Hole {
    Extent extent;
    uint32_t previous = 0;
    uint32_t next = 0;
  };

  static size_t bin_of(uint64_t length);
  void find_largest();
  void insert(Extent extent);
  void link(uint32_t hole);
  void unlink(uint32_t hole);
  void discard(uint32_t hole);

  std::vector<Hole> holes_{1};
  uint32_t spare_ = 0;  // The first of a list.
  absl::flat_hash_map<uint64_t, uint32_t> by_edge_;
  // The newest hole of the last bin. Few changes touch that bin, so its lines are cold.
  Extent largest_;
  uint32_t last_bin_ = 0;
  uint32_t used_words_ = 0;
  std::array<uint64_t, kWords> used_bins_{};
  std::array<uint32_t, kWords * 64> bins_{};  // The newest hole of each.
};

}  // namespace leasehold::store
