// A node that has been paused, or was no member, may have word of a last read still waiting for it.
//
// Invariant: for a while after that, a copy serves a `reads` object that it had before only once
// each other copy in sync has said, since, that it keeps that object too. One that has been
// down, for whatever reason, asks the old copies in the same way, since one may have outlived it.
#pragma once

#include "replication/replica.h"

namespace leasehold::replication {

// For the timer. It covers all the partitions of the shard.
void note_presence(const Locked& any);
// Call with each new role. `newest` is the last version that the copy has had.
void note_time_down(Partition& partition, const Role& was, Version newest, Time now);
// Gives a refusal while the object may have been consumed, and asks those who would know.
Verdict doubt_about(const Locked& at, store::Object object);
void take_kept(const Locked& at, const wire::Notice& answer);

}  // namespace leasehold::replication
