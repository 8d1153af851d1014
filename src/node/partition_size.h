#pragma once

#include "store/store.h"

namespace leasehold::node {

// The bytes of a partition's values that have `keep` or `reads`. If it has many, that is estimated
// from a few hundred, and errs high. If they have most of a shard's table, and that is full, it is
// the same share of memory: only an empty node is likely to have that much of one shard free.
uint64_t kept_bytes_of(store::Store& store, PartitionId id);
// Whether it has no tombstone, and its shard no page of a checkpoint.
bool is_swept(store::Store& store, PartitionId id);

}  // namespace leasehold::node
