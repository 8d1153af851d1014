// Tells of leases on `reads` objects whose own node has gone. Without that, the other copies
// could not tell those objects from unread ones, and would keep them for ever.
#pragma once

#include "client/call.h"

namespace leasehold::client {

// It tries until a copy of each object has answered, or the call ends.
void report_leases(Call& call, std::vector<ReadLog::Entry> objects);

}  // namespace leasehold::client
