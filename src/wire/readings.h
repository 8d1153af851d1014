// The whole reads of a `reads` object, each under the name of its lease. A name may be told by
// anyone, any number of times, and forgetting one is safe.
//
// Invariant: of any set of leases, none was among the reads that had been counted when the first of
// them was granted. So n leases that each found at most n reads left leave none.
#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <array>

#include "wire/codec.h"

namespace leasehold::wire {

// Only the last reads of an object need names.
inline constexpr uint32_t kMaxNamedReads = 64;

struct Reading {
  uint32_t id = 0;         // Chosen by the holder. Renewals keep it.
  uint8_t reads_left = 0;  // As its grant said. It is 0 for a lease that has no name.
  bool verified = false;   // Its read counts. Otherwise its lease will never be released.
  LH_FIELDS(m.id, m.reads_left, m.verified)

  bool operator==(const Reading&) const = default;
};
using Readings = absl::InlinedVector<Reading, 2>;

inline void add_reading(Readings& all, Reading one) {
  if (one.reads_left == 0 || one.reads_left > kMaxNamedReads) return;
  if (Reading* known = std::ranges::find(all, one.id, &Reading::id); known != all.end()) {
    known->verified |= one.verified;
    return;
  }
  if (all.size() == 2 * kMaxNamedReads) all.erase(all.begin());
  all.push_back(one);
}

inline Readings verified_among(const Readings& all) {
  Readings verified;
  std::ranges::copy_if(all, std::back_inserter(verified), &Reading::verified);
  return verified;
}

// `all` is what add_reading() has gathered.
inline bool leave_no_reads(const Readings& all) {
  std::array<uint8_t, kMaxNamedReads + 1> found{};
  for (const Reading& each : all) ++found[each.reads_left];
  for (size_t left = 1, leases = 0; left <= std::min<size_t>(all.size(), kMaxNamedReads); ++left) {
    leases += found[left];
    if (leases >= left) return true;
  }
  return false;
}

}  // namespace leasehold::wire
