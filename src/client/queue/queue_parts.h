// Puts parts of items. They have only one place to go, and wait for its failover. They take
// effect once by their names.
#pragma once

#include "client/core/call.h"

namespace leasehold::client {

std::vector<Result<bool>> put_parts(Core& core, std::string_view queue, const QueueOptions& bounds,
                                    std::span<const QueueParts> items,
                                    const QueuePutOptions& options);

}  // namespace leasehold::client
