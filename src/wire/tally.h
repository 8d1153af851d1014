// How often a `reads` object has been read, in a form that copies may tell each other any number of
// times, by any way and in any order.
//
// Invariant: every tally is a lower bound, so of two the higher is right. Reads that overlap on
// different copies are added up from shares. Of any set of shares, none had counted anything when
// the first of them took its `before`. So they all add to the lowest `before` among them, and
// forgetting one is safe.
#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "wire/codec.h"

namespace leasehold::wire {

struct Tally {
  uint32_t ended = 0;  // The verified reads, and the leases that a caller had and never released.
  uint32_t verified = 0;
  // The verified reads that names prove, if that is more than `verified`, and else 0. Nothing is
  // added to it, since their releases may be yet to come.
  uint32_t named = 0;
  LH_FIELDS(m.ended, m.verified, m.named)

  bool operator==(const Tally&) const = default;
  Tally operator+(Tally more) const { return {ended + more.ended, verified + more.verified}; }
  uint32_t known_reads() const { return std::max(verified, named); }
};

// Whatever the object's `reads`, it has had them.
inline constexpr Tally kAllReads{UINT32_MAX, UINT32_MAX};

inline Tally higher(Tally a, Tally b) {
  const uint32_t verified = std::max(a.verified, b.verified);
  const uint32_t named = std::max(a.named, b.named);
  return {std::max(a.ended, b.ended), verified, named > verified ? named : 0};
}

// What one process has counted itself, since it knew of no more than `before`.
struct Share {
  uint64_t incarnation = 0;
  uint64_t number = 0;  // A process that has forgotten its share begins another.
  Tally before;
  Tally counted;
  LH_FIELDS(m.incarnation, m.number, m.before, m.counted)
};
using Shares = absl::InlinedVector<Share, 1>;

inline constexpr size_t kMaxShares = 16;

inline Share* find_share(Shares& all, uint64_t incarnation, uint64_t number) {
  Share* const found = std::ranges::find_if(all, [&](const Share& each) {
    return each.incarnation == incarnation && each.number == number;
  });
  return found != all.end() ? found : nullptr;
}

// Past the limit, the share that began first goes.
inline void add_share(Shares& all, const Share& one) {
  if (Share* known = find_share(all, one.incarnation, one.number)) {
    known->counted = higher(known->counted, one.counted);
    return;
  }
  all.push_back(one);
  if (all.size() > kMaxShares)
    all.erase(
        std::ranges::min_element(all, {}, [](const Share& each) { return each.before.ended; }));
}

inline Tally sum_of(const Shares& all) {
  Tally best;
  for (const Share& first : all) {
    Tally sum = first.before;
    for (const Share& each : all) {
      if (each.before.ended >= first.before.ended) sum.ended += each.counted.ended;
      if (each.before.verified >= first.before.verified) sum.verified += each.counted.verified;
    }
    best = higher(best, sum);
  }
  return best;
}

}  // namespace leasehold::wire
