// Keeps a job from being removed as idle, however long its client makes no call.
#pragma once

#include <atomic>

#include "leasehold/client.h"

namespace leasehold::client {

class Core;

// A task that holds a connection to some member, until it is interrupted. Once the client has been
// closed, it lets go of every connection that is not in use.
void stay_connected(Core& core);

// Does that for a forked child that has yet to use its client, until `ended`, which must last for
// ever. Such a child may close every descriptor, so the thread has a table of its own.
void stay_connected_apart(std::vector<std::string> seeds, ClientOptions options,
                          const std::atomic<bool>& ended);

}  // namespace leasehold::client
