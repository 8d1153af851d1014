// The whole reads of a `reads` object, each under the name of its lease. A name may be told by
// anyone, any number of times, and forgetting one is safe.
//
// Invariant: of any set of leases, none was among the reads that had been counted when the first of
// them was granted. So n leases that each found at most m reads left leave at most m - n.
#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "wire/codec.h"

namespace leasehold::wire {

// So many reads may overlap, and still be told apart by their names.
inline constexpr uint32_t kMaxNamedReads = 64;
inline constexpr size_t kMostNames = 2 * kMaxNamedReads;  // In one list.

struct Reading {
  uint32_t id = 0;          // Chosen by the holder. Renewals keep it.
  uint32_t reads_left = 0;  // As its grant said. It is 0 for a lease that has no name.
  bool verified = false;    // Its read counts. Otherwise its lease will never be released.
  LH_FIELDS(m.id, m.reads_left, m.verified)

  bool operator==(const Reading&) const = default;
};
using Readings = absl::InlinedVector<Reading, 2>;

inline void add_reading(Readings& all, Reading one) {
  if (one.reads_left == 0) return;
  if (Reading* known = std::ranges::find(all, one.id, &Reading::id); known != all.end()) {
    known->verified |= one.verified;
    return;
  }
  if (all.size() == kMostNames) all.erase(all.begin());
  all.push_back(one);
}

inline Readings verified_among(const Readings& all) {
  Readings verified;
  std::ranges::copy_if(all, std::back_inserter(verified), &Reading::verified);
  return verified;
}

// `all` is what add_reading() has gathered.
inline uint32_t most_reads_left(const Readings& all) {
  absl::InlinedVector<uint32_t, 8> found;
  for (const Reading& each : all) found.push_back(each.reads_left);
  std::ranges::sort(found);
  uint32_t most = UINT32_MAX;
  uint32_t leases = 0;
  for (const uint32_t left : found) most = std::min(most, left - std::min(left, ++leases));
  return most;
}

inline bool leave_no_reads(const Readings& all) { return most_reads_left(all) == 0; }

}  // namespace leasehold::wire
