// Puts parts of items. They have only one place to go, and wait for its failover. They take
// effect once by their names.
#pragma once

#include "client/core/call.h"

namespace leasehold::client {

// If the items have one copy and names that were drawn for this call, one whose node is down fails
// at once with Reason::kOnlyCopyDown, unless it may have been stored. It can then have another
// name.
enum class Names : uint8_t { kGiven, kDrawn };

std::vector<Result<bool>> put_parts(Core& core, std::string_view queue, const QueueOptions& bounds,
                                    std::span<const QueueParts> items,
                                    const QueuePutOptions& options, Names names = Names::kGiven);

}  // namespace leasehold::client
