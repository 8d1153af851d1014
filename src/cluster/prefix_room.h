// A node's side of finding room for a load.
//
// Invariant: `open` and `removable` add up to what new keys could have once the prefix is removed.
#pragma once

#include "cluster/engine.h"

namespace leasehold::cluster {

// Nothing while the node cannot tell. Both leave no shard locked.
std::optional<wire::Footprint> measure_prefix(Engine& engine, Context& context,
                                              const wire::MeasurePrefix& request);
void evict_copies(Engine& engine, Context& context, const wire::EvictCopies& request);

}  // namespace leasehold::cluster
