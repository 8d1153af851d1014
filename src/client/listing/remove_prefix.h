#pragma once

#include "client/listing/markers.h"

namespace leasehold::client {

// Client::remove_prefix for a load, but for one key. It removes nothing that is put after `lock`
// has passed to another.
Result<uint64_t> remove_prefix_but(Core& core, std::string_view prefix, std::string_view spared,
                                   PrefixLock& lock, Markers& markers);

// For a load into a prefix that looks empty. It keeps the absent copies of single partitions from
// bringing back keys with the prefix, and removes no key that is there.
Result<> end_absent_keys(Core& core, std::string_view prefix, PrefixLock& lock);

}  // namespace leasehold::client
