// Where an object's Tally is kept. A record of an earlier release has no ledger, and a full table
// has no room to give it one. Its counts are then listed in memory.
//
// Invariant: such a record has only what cannot be added twice: the reads that are known of, and
// whether all its leases have ended. So a restart or a repair can only leave a count too low.
#pragma once

#include "replication/replica.h"

namespace leasehold::replication {

Tally tally_of(const Locked& at, store::Object object);
// False if more counts must stay than can be listed. It has then changed nothing.
bool store_tally(const Locked& at, store::Object object, const Tally& tally, Duration hold);

}  // namespace leasehold::replication
