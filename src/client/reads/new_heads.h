// A new head knows nothing of the leases that the last one gave, and would give their `reads`
// objects to other readers. It first waits a moment, in which a client that has such a lease takes
// one more there, and keeps it until the first ends. It needs none where the first has survived.
#pragma once

#include "rpc/executor.h"

namespace leasehold::client {

class Core;

// For a task of `executor`. It returns once the client has no lease on a `reads` object, or is
// closing. It waits for no node itself.
void follow_new_heads(Core& core, rpc::Executor& executor);

}  // namespace leasehold::client
