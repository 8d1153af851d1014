// A key takes one write in a round trip of its chain. So that a long line of puts behind it still
// ends, the head sends only the last of a run, and the others count as overwritten by that one.
//
// Invariant: those are stored and logged nowhere. They succeed, with lower versions, only if the
// last one does. Otherwise they have not happened, and a retry may take effect as any put does.
#pragma once

#include "replication/replica.h"

namespace leasehold::replication {

// Takes from the front of a long line the puts that the next would overwrite.
std::vector<Overwritten> skip_overwritten(const Locked& at, std::list<Upload>& line);
void answer_overwritten(std::span<const Overwritten> puts, bool last_was_stored);

}  // namespace leasehold::replication
