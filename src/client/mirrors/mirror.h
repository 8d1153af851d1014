// Lets the readers on one host share one fetch of a large object. The first to want a piece of it
// copies that into the host's own node, and the rest read it there by shared memory.
//
// A mirror is found by the key, version and checksums of the reader's own lease. That lease still
// comes from an in-sync copy, so a mirror cannot make a read stale. One that the program holds is
// checked at its own node after the copy.
#pragma once

#include "client/mirrors/piece.h"

namespace leasehold::client {

bool worth_mirroring(const Holding& holding, std::string_view key);

// Gives each piece its result, by way of this host's node where that is worth while.
void read_pieces(Call& call, std::span<Piece> pieces);

using ReadList = absl::InlinedVector<RangeRead*, 1>;

// Leaves in `reads` those that must go to their leases' own nodes.
void read_from_mirrors(Call& call, ReadList& reads);

}  // namespace leasehold::client
