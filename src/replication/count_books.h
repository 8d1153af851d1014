// What one shard keeps in memory to count reads. Its lock covers all of it. Losing any entry can
// only leave a count too low.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include "base/clock.h"
#include "wire/peer_messages.h"

namespace leasehold::replication {

using CountedId = std::pair<PartitionId, Version>;

// The leases on one object whose Claim is kOpen.
struct OpenClaims {
  std::string key;
  uint32_t count = 0;
  uint64_t first_token = 0;
  Time since{0};
  Time lapse_at{0};
};

// When the timer last ran, and last found that the node had been away.
struct Attendance {
  Time looked_at{0};
  Time woke_at{0};        // From a stall, however short.
  Time stalled_until{0};  // For a second or more.
  Time absent_at{0};      // Cut off, or stalled for long.
};

// A wire::Notice for the head. See owed_counts.h.
struct OwedCount {
  wire::Notice::What what{};
  std::string key;
  Version version = 0;
  uint32_t number = 0;
  uint32_t tellings = 0;  // That are still to come.
  Time hold_until{0};
};

// See tallies.h.
struct UnrecordedTally {
  uint32_t stamp = 0;  // Of its object's slot.
  Tally tally;
};

// One that a wire::Search has had. A batch may have a key more than once.
struct SearchGrant {
  uint32_t unanswered = 0;
  uint32_t slot = 0;
  uint32_t stamp = 0;
  uint64_t token = 0;
};

// The unreleased leases on one object whose Claim is kWithdrawn or kSpent, and some that have since
// expired. Those come first.
struct ClosedClaims {
  uint32_t stamp = 0;  // Of its object's slot.
  absl::btree_set<uint64_t> tokens;
};

struct CountBooks {
  // By the search's id and the key's hash.
  absl::flat_hash_map<std::pair<uint64_t, uint64_t>, absl::InlinedVector<SearchGrant, 1>> grants;
  size_t grants_after_sweep = 0;
  absl::flat_hash_map<uint32_t, UnrecordedTally> unrecorded;  // By slot.
  absl::flat_hash_map<CountedId, OpenClaims> claims;
  absl::btree_set<std::pair<Time, CountedId>> lapses;
  absl::flat_hash_map<uint32_t, ClosedClaims> closed;  // By slot.
  size_t closed_after_sweep = 0;
  absl::flat_hash_map<uint64_t, Time> awaited_holders;  // Until when, by the key's hash.
  Time holders_swept_at{0};
  Attendance attendance;

  std::vector<OwedCount> owed;
  Time told_at{0};
};

}  // namespace leasehold::replication
