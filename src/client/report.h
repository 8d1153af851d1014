// Tells of reads of `reads` objects whose own node has gone or restarted. Without that, the copies
// could not tell those objects from unread ones, and would keep them, and serve them again.
#pragma once

#include "client/call.h"

namespace leasehold::client {

// It tries until a copy of each object has answered, or the call ends. It gives the rest.
std::vector<ReadLog::Entry> report_leases(Call& call, std::vector<ReadLog::Entry> objects);

}  // namespace leasehold::client
