// A new head knows nothing of the leases that the last one gave, and would give their `reads`
// objects to other readers. It first waits a moment, in which a client that has such a lease takes
// one more there, and keeps it until the first ends. It needs none where the first has survived.
#pragma once

namespace leasehold::client {

class Core;

// For a task. It returns once the client has no lease on a `reads` object, or is closing.
void follow_new_heads(Core& core);

}  // namespace leasehold::client
