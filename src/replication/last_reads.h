// A last read leaves a tombstone only on the copies that had the value. While some holder is
// outside the chain, a joiner that has yet to be filled could not keep that holder's value out of a
// merge. So the head then records a miss of the key. See misses.h.
#pragma once

#include "replication/replica.h"

namespace leasehold::replication {

// For a `reads` object that may have had its last read. Call it again in each new term.
void make_last_read_last(const Locked& at, std::string_view key, Version version);
// For the timer. It covers all the partitions of the shard.
void record_last_reads(const Locked& any);

}  // namespace leasehold::replication
