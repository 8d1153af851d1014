// Keeps a job from being removed as idle, however long its client makes no call.
#pragma once

namespace leasehold::client {

class Core;

// A task that holds a connection to some member, until it is interrupted.
void stay_connected(Core& core);

}  // namespace leasehold::client
