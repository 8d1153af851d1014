// Frees shards that no slot lists. A writer may go on after its set was freed, and be killed before
// it can withdraw. A slot may also be lost with its nodes.
#pragma once

#include "weights/records.h"
#include "weights/set.h"

namespace leasehold::weights {

Result<> free_strays(Records& records, const std::string& name);

// Removes the shards and the mark of a set, or only the shards of one of its streams.
Result<> free_shards(Records& records, const Set& set, std::optional<size_t> stream = {});

}  // namespace leasehold::weights
