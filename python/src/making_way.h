// Lets a call have a read that is held by a reader which cannot go on until the call has ended.
//
// Invariant: only a read whose value the program has not seen changes hands, so no object reaches a
// reader more. An awaited call gives it back and begins again. A lease lends it: see loans.h.
#pragma once

#include "client/reads/stalled.h"

namespace leasehold::python {

// For client::make_way. It is called without the GIL.
void make_way(client::Core& core, client::Reader caller, std::span<const client::Withheld> wanted);

}  // namespace leasehold::python
