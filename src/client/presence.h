// Keeps a job from being removed as idle, however long its client makes no call.
#pragma once

namespace leasehold::client {

class Core;

// A task that holds a connection to some member, until it is interrupted. Once the client has been
// closed, it lets go of every connection that is not in use.
void stay_connected(Core& core);

}  // namespace leasehold::client
