// Finds the lanes for a batch. All the nodes that have no idle one are dialled at once.
#pragma once

#include "client/flow.h"

namespace leasehold::client {

// Gives each flow a lane or a failure, and brings `now` up to date if that took time.
void connect(Call& call, std::span<Flow* const> flows, Time& now);

}  // namespace leasehold::client
