// Lets the readers on one host share one fetch of a large object. The first copies it into the
// host's own node, and the rest read it there by shared memory. Hosts that do so at about the
// same time form a tree, in which the later ones copy the mirrors of the earlier.
//
// A mirror is found by key and version only, and must have the checksums that the reader's own
// lease has. That lease still comes from an in-sync copy, so a mirror cannot make a read stale.
#pragma once

#include "client/read.h"

namespace leasehold::client {

bool worth_mirroring(const Holding& holding);

using ReadList = absl::InlinedVector<RangeRead*, 1>;

// Leaves in `reads` those that must go to their leases' own nodes.
void read_from_mirrors(Call& call, ReadList& reads);

}  // namespace leasehold::client
