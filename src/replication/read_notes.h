// Word of a read may come to a node that lacks the value, and the copies that have it may be down
// or be lost. That node notes it in its segment, so that it outlasts the process.
//
// A note is the tombstone of a key that spells it out. So it is recovered and swept like any other.
// It is never sent, since the word itself is.
#pragma once

#include "replication/replica.h"

namespace leasehold::replication {

// It does nothing if tombstones are short of room.
void write_read_note(const Locked& at, const Key& key, Version version, wire::Reading name);

// For a process that starts. `take` is given each note in the shard.
using TakeNote = absl::FunctionRef<void(const Key& key, Version version, wire::Reading name)>;
void recover_read_notes(const store::Shard& shard, TakeNote take);

}  // namespace leasehold::replication
