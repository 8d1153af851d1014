// Frees shards that no slot lists. A writer may go on after its set was freed, and be killed before
// it can withdraw. A slot may also be lost with its nodes.
#pragma once

#include "weights/records.h"

namespace leasehold::weights {

Result<> free_strays(Records& records, const std::string& name);

}  // namespace leasehold::weights
