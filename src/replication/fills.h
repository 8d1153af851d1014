// Repair's operations: one key's present state, sent to a joiner or restored to a head. Each is
// ordered with the writes to its key.
#pragma once

#include "replication/replica.h"

namespace leasehold::replication {

// What one repair operation costs, for throttling.
inline uint64_t repair_cost(uint64_t size) { return size + 4 * kKiB; }

// The sender's side.
Verdict begin_fill(const Locked& at, Pending& pending);
void finish_fill(const Locked& at, Pending& pending, Status status);

// The receiver's side. screen_fill() comes before the put or remove is applied.
Status answer_offer(const Locked& at, const Operation& offer, const Key& key);
Verdict screen_fill(const Locked& at, Pending& pending);
// A table that is full of tombstones empties only when the restore ends, so the restore of the last
// layer must not need more of them. Until it ends, a key with no entry is unknown, never a miss.
bool needs_no_tombstone(const Locked& at, const Pending& pending);

}  // namespace leasehold::replication
