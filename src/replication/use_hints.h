// Tells the other copies that an object is in use, so that they do not take a popular one for an
// unread one. These hints only order eviction, and may be lost.
#pragma once

#include "replication/replica.h"

namespace leasehold::replication {

// Whether the other copies should hear of the next `grants` leases.
bool worth_a_hint(const Locked& at, store::Object object, uint32_t grants = 1);
void note_grant(const Locked& at, store::Object object);
void take_hint(const Locked& at, const Key& key, const wire::Hint& hint);

}  // namespace leasehold::replication
