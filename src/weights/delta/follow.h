// Follows the writers of a set that builds on another. It mirrors each pack as it is put, and then
// the shards that the pack says are stored whole.
#pragma once

#include "weights/prefetch.h"
#include "weights/set.h"

namespace leasehold::weights::delta {

// `places` has the stream and part of each of the shards.
void follow(client::Core& core, const Set& set, std::span<const PrefetchItem> shards,
            std::span<const Moves::key_type> places, const PrefetchOptions& options);

}  // namespace leasehold::weights::delta
