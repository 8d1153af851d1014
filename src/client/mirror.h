// Lets the readers on one host share one fetch of a large object. The first copies it into the
// host's own node, and the rest read it there by shared memory.
//
// A mirror is found by key and version only, and must have the checksums that the reader's own
// lease has. That lease still comes from an in-sync copy, so a mirror cannot make a read stale.
#pragma once

#include "client/read.h"

namespace leasehold::client {

bool worth_mirroring(const Holding& holding);

// False means that the caller must read from the lease's own node.
bool read_from_mirror(Call& call, RangeRead& read);

}  // namespace leasehold::client
