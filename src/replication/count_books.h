// What one shard keeps in memory to count reads. Its lock covers all of it. Losing any entry can
// only leave a count too low.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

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
  bool count_was_refused = false;  // Its reader may still be sending it.
};

// When the timer last ran, and last found that the node had been away.
struct Attendance {
  Time looked_at{0};
  Time woke_at{0};       // From a stall, however short.
  Time caught_up_at{0};  // With the releases that waited in its sockets during a longer one.
  Time left_out_at{0};   // It woke from one with its membership lapsed.
  Time absent_at{0};     // Cut off, or stalled for long.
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

// So many writes had been logged in the shard by then.
struct LogMark {
  uint64_t writes = 0;
  Time at{0};
};

struct CountBooks {
  absl::flat_hash_map<uint32_t, UnrecordedTally> unrecorded;  // By slot.
  absl::flat_hash_map<CountedId, OpenClaims> claims;
  absl::btree_set<std::pair<Time, CountedId>> lapses;
  Attendance attendance;
  std::vector<LogMark> log_marks;  // Oldest first. See gone_values.h.

  std::vector<OwedCount> owed;
  Time told_at{0};

  // A count up to that version may be in this head's tally, and not in the other copies'. So may
  // any that an earlier process took.
  absl::flat_hash_map<PartitionId, Version> newest_in_doubt;
};

}  // namespace leasehold::replication
