// Moves a call's flows along at once, so that each node's part of a batch runs in parallel.
#pragma once

#include "client/call.h"

namespace leasehold::client {

using rpc::Flow;

// Returns when each has finished or failed.
void drive(Call& call, std::span<Flow* const> flows);

}  // namespace leasehold::client
