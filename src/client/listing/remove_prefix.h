#pragma once

#include "client/listing/prefix_lock.h"

namespace leasehold::client {

// Client::remove_prefix, but for one key.
Result<uint64_t> remove_prefix_but(const Client& client, Core& core, std::string_view prefix,
                                   std::string_view spared);
// The same for a load. It removes nothing that is put after `lock` has passed to another.
Result<uint64_t> remove_prefix_but(const Client& client, Core& core, std::string_view prefix,
                                   std::string_view spared, PrefixLock& lock);

}  // namespace leasehold::client
