// Judges a count whose value has left its key: consumed, removed, replaced, expired or evicted.
//
// Invariant: the remove that consumes a value logs the ids of all its reads, on every copy, and so
// does its eviction. A count that is sent again is told that it was too late only if the log would
// have its id. consumptions.h takes those ids to later copies.
#pragma once

#include "replication/replica.h"

namespace leasehold::replication {

using store::id_of_consumption;

// Turns a count into the remove that consumes its value. `counts` are those of the tally.
void consume(Operation& count, std::vector<AddedCount> counts);
// These come before and after that remove, on each copy.
void log_reads(const Locked& at, const Operation& remove);
// A value that has left its key lasts as long as its leases. This takes one of its reads, if any.
bool take_hidden_read(store::Object value);

// On the head. `entry` is what the key has now. It may turn the count into a remove.
Verdict count_on_gone_value(const Locked& at, Pending& pending, store::Object entry);
// The value that Counting::lease holds, if any.
store::Object leased_by(const Locked& at, const Counting& count);

}  // namespace leasehold::replication
