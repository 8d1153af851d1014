// Keeps word of the reads of a value that this copy has yet to be sent, since the holder that will
// send it may never have heard of them.
//
// Invariant: such word is told to the chain in each new term, until the value has come or the
// partition has no holder left that could bring it.
#pragma once

#include "replication/replica.h"

namespace leasehold::replication {

// For a version that is not here. `source` is as for spread().
void keep_early_reads(const Locked& at, const Key& key, Version version, const wire::Tally& total,
                      const wire::Readings& names, Time hold_until,
                      const wire::Counts* source = nullptr);
// For a process that starts. See read_notes.h.
void recover_early_reads(const store::Shard& shard, CountBooks& books);
std::optional<EarlyReads> take_early_reads(const Locked& at, Version version);
// Whether the head may still lack some of what this node knows of the partition's reads.
bool has_untold_reads(const Locked& at);
// For the timer. It covers all the partitions of the shard.
void retell_early_reads(const Locked& any);

}  // namespace leasehold::replication
