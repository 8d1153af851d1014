#pragma once

#include "client/core/core.h"

namespace leasehold::client {

// Client::remove_prefix, but for one key.
Result<uint64_t> remove_prefix_but(const Client& client, Core& core, std::string_view prefix,
                                   std::string_view spared);

}  // namespace leasehold::client
