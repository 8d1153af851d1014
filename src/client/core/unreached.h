// Tells the cluster of a member that it takes to be sound, and that this client cannot reach.
#pragma once

#include "rpc/endpoint.h"

namespace leasehold::client {

class Core;

// Listens for the node, and then pings it, until it answers or the map has it as down, and
// complains to another meanwhile. It is a task's work, and ends when that is interrupted.
void watch_unreached(Core& core, rpc::Endpoint& node);

}  // namespace leasehold::client
