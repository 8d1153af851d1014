// What one shard keeps in memory to count reads. Its lock covers all of it. Each entry is for one
// object, however many readers that has, and losing any of them can only leave a count too low.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <deque>

#include "base/clock.h"
#include "base/recent.h"
#include "replication/evidence.h"
#include "store/shard.h"
#include "wire/peer_messages.h"

namespace leasehold::replication {

using CountedId = std::pair<PartitionId, Version>;

// A `reads` object as it was at some time. It may have left this node since.
struct CountedObject {
  std::string key;
  Version version = 0;
  uint32_t reads = 0;
  wire::Tally tally;
};

// A tally that some copy is not yet known to have.
struct News {
  std::string key;
  wire::Tally total;
  Time hold_until{0};
  Term term = 0;
  uint64_t number = 0;  // Of the telling, or 0 while a fill may undo it.
  Time told_at{0};
  absl::InlinedVector<NodeId, 2> heard_by;
};

// What has been heard of a value that is not here yet.
struct EarlyReads {
  std::string key;
  wire::Tally total;
  wire::Readings names;
  Time hold_until{0};
  Term told_in = 0;
};

// Whether the other copies still keep an object.
struct Question {
  uint64_t number = 0;
  absl::InlinedVector<NodeId, 2> kept_by;
};

struct Absence {
  Time seen_at{0};
  bool is_member = false;
  Time doubt_until{0};
  std::array<Version, kPartitions / store::kShards> had_up_to{};  // When it came back.
  Recent<CountedId, Question> questions{4096};
};

// The leases on one object whose Claim is kOpen.
struct OpenClaims {
  CountedObject object;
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

struct CountBooks {
  Recent<CountedId, Evidence> evidence{4096};
  uint64_t numbers = 0;  // The last that a share, a telling or a question was given.

  absl::btree_map<CountedId, News> news;
  Time retold_at{0};
  uint32_t retold_in = 0;  // That epoch of the map.

  absl::btree_map<CountedId, EarlyReads> early;
  uint32_t early_told_in = 0;  // Likewise.
  std::deque<std::string> unrecorded;
  Absence absence;

  absl::flat_hash_map<CountedId, OpenClaims> claims;
  absl::btree_set<std::pair<Time, CountedId>> lapses;
  Attendance attendance;
};

}  // namespace leasehold::replication
