// What becomes of a put when tombstones have the room in the table. They are never dropped for its
// sake, since old copies rest on them. It waits for a checkpoint, or is refused if none is coming.
#pragma once

#include "replication/replica.h"

namespace leasehold::replication {

// Whether a put of that size would be refused for want of a slot, with none coming.
bool lacks_slot(const Locked& at, const Key& key, uint64_t size, uint32_t reads);
// Whether so many new keys could have a slot after a put of that one.
bool leaves_slots(const Locked& at, const Key& key, uint64_t count);
// Call before a put evicts anything for a slot.
Verdict admit_key(const Locked& at, const Pending& put);
// For a put that has found none: the answer that has it sent again, if one is coming.
Verdict wait_for_slot(const Locked& at, const Pending& put);
// Call when a write has found no slot. Says whether tombstones are about to give up some.
bool ask_for_slots(const Locked& at);

}  // namespace leasehold::replication
