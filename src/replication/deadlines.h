// Work that cannot be done before its client gives up is refused, so that a node which has fallen
// behind catches up. A deadline is in this node's own ticks, so it covers the time spent in a
// socket's buffer.
#pragma once

#include "replication/replica.h"

namespace leasehold::replication {

inline constexpr const char* kOverdue = "the node is overloaded, and came to the request too late";
inline constexpr const char* kCopyBehind =
    "the key's next copy is overloaded, and would answer too late";

// Whether to refuse a request that will take that much longer. It counts those that it says so of.
bool sheds(Replica& replica, Context& context, uint64_t deadline, Duration needed = {});
// For a client's write that has all its bytes: why it is refused, or null.
const char* reason_to_shed(const Locked& at, const Operation& write);
// Call when the next copy has answered it.
void note_lag(const Locked& at, const Pending& pending);

}  // namespace leasehold::replication
