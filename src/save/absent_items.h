// A prefix may look empty though a node that is away has items of its queues. See
// control/planner/absent_copies.cc.
#pragma once

#include "client/listing/prefix_lock.h"
#include "save/file.h"

namespace leasehold::save {

// For a load that does not replace. It gives the save's items new keys, so each would be delivered
// again if the old one came back. Values and other queues stay as they are.
Result<> end_absent_items(client::Core& core, const Entries& entries, client::PrefixLock& lock);

}  // namespace leasehold::save
