#pragma once

#include "control/recovery/storage.h"
#include "store/store.h"

namespace leasehold::node {

// The size of a partition's values that have `keep` or `reads`. If it has many, that is estimated
// from a few hundred, and errs high.
control::KeptSize kept_size_of(store::Store& store, PartitionId id);
uint64_t shard_slots(store::Store& store);
// Whether it has no tombstone, and its shard no page of a checkpoint.
bool is_swept(store::Store& store, PartitionId id);

}  // namespace leasehold::node
