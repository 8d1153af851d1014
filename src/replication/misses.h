// Makes a miss last while some holder of the partition is outside the chain. That holder may have a
// value which the chain has lost, and would bring it back in a merge.
//
// Invariant: the head then says that a key is absent only if, in this term, each of `copies` nodes
// has been left with a tombstone for it, or with a value that will leave one. A miss needs the
// head's word and then each other copy's, so by its end they all have tombstones. A checkpoint's
// page does as well as a tombstone.
#pragma once

#include "replication/replica.h"

namespace leasehold::replication {

// For a key with no value here: whether this copy may say so yet. If not, it follows up with the
// first step towards that.
bool may_miss(const Locked& at, const Key& key);
// Whether the head's entry shows that every copy has had one in this term.
bool records_miss(const Locked& at, store::Object entry);

Verdict begin_miss(const Locked& at, Pending& pending);
Status record_miss(const Locked& at, const Pending& pending);
// A remove that has reached every copy records the miss too.
void note_removed_everywhere(const Locked& at, const Pending& remove);

}  // namespace leasehold::replication
