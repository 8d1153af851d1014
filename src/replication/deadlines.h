// Work that its client has given up on is dropped, so that a node which has fallen behind catches
// up. A deadline is in this node's own ticks, so it covers the time spent in a socket's buffer.
#pragma once

#include "replication/replica.h"

namespace leasehold::replication {

inline constexpr const char* kOverdue = "the node is overloaded, and came to the request too late";

inline bool is_overdue(const Replica& replica, uint64_t deadline) {
  return deadline != 0 && replica.time_since(deadline) > 0s;
}

}  // namespace leasehold::replication
