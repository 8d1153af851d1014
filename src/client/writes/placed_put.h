// Puts values under keys that the system names, so that it may choose their nodes. A chain that is
// silent or full is passed over, and its values get new names elsewhere.
//
// Invariant: a value that may have been stored under a key is either returned with that key, or is
// among the client's Leftovers.
#pragma once

#include "client/core/call.h"

namespace leasehold::client {

std::vector<Result<std::string>> put_placed(Core& core, std::string_view prefix,
                                            std::span<const PutValue> values,
                                            const PlaceOptions& options);

// For a caller that cannot pass on what put_placed() gave it. The values are removed.
void discard_placed(Core& core, std::span<Result<std::string>> keys);

}  // namespace leasehold::client
