// How often a `reads` object has been read, and by which counts.
//
// Invariant: no number is ever too high, and `latest` has every count that was added with a version
// above `horizon`. A tally is stored and sent whole, so whoever has one can tell what is in it.
#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "leasehold/types.h"

namespace leasehold {

struct [[gnu::packed, gnu::aligned(4)]] AddedCount {
  uint64_t id = 0;
  uint64_t version = 0;  // Of the write that added it.

  bool operator==(const AddedCount&) const = default;
};

struct Tally {
  static constexpr uint32_t kMostListed = 4096;  // They must fit in a frame.

  uint32_t ended = 0;     // The leases that a caller had, and read or never released.
  uint32_t verified = 0;  // The counts of reads that have been added.
  // The reads that there must have been. Nothing is added to it, since their counts may yet come.
  uint32_t known = 0;
  uint32_t spent = 0;    // The other counts that have been added.
  uint32_t callers = 0;  // The leases that the added counts were for. One may have both kinds.
  uint64_t horizon = 0;
  std::vector<AddedCount> latest;  // The oldest first.

  // Whether a count has been added. Any attempt at it that was has a version above `floor`.
  std::optional<bool> has(uint64_t id, uint64_t floor) const {
    if (std::ranges::any_of(latest, [&](AddedCount count) { return count.id == id; })) return true;
    return floor >= horizon ? std::optional(false) : std::nullopt;
  }

  bool operator==(const Tally&) const = default;

  using IsMessage = void;  // See wire/codec.h.
  static void fields(auto& m, auto& coder) {
    coder(m.ended, m.verified, m.known, m.spent, m.callers, m.horizon, m.latest);
  }
};

}  // namespace leasehold
