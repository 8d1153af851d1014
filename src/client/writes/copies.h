// What a caller's `copies` means for the partitions that its values go to.
#pragma once

#include "client/core/call.h"
#include "client/placement/chains.h"

namespace leasehold::client {

// The map comes to admit a key of a single partition once a request has named it. This waits for
// that. `next_key` gives such keys, all of one prefix, that the caller may read.
Result<> await_singles(Call& call, absl::FunctionRef<std::string()> next_key);

// Checks `copies`, which is as in PlaceOptions, and waits for the partitions that it needs.
Result<> prepare_copies(Call& call, std::string_view prefix, uint32_t copies);

// The same, and gives the current map's chains for such values.
Result<std::shared_ptr<const Chains>> chains_for(Call& call, std::string_view prefix,
                                                 uint32_t copies);

}  // namespace leasehold::client
