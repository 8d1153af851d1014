// Settles who had a value that two chains have both counted reads of. A head that is cut off may
// log a last read which reaches no other copy. Its successor then gives that read to another
// reader, and the two logs meet in a merge.
//
// Invariant: a logged read stands only if no consumption of its value is logged under a later
// version. The later chain still had the value, so the earlier one had acknowledged nothing.
#pragma once

#include "replication/replica.h"

namespace leasehold::replication {

// In a merge, where a tombstone meets a value of that version with `reads` and `tally`. If those
// reads were counted after its logged consumption, they overrule that.
void overrule_consumption(const Locked& at, Version value, uint32_t reads, const Tally& tally);

}  // namespace leasehold::replication
