// Partitions that have the same holders, in the same order, are alike to the planner, which ranks
// one for all. It runs on the thread that renews the editor's lease, and one edit may start
// thousands of moves, so it cannot rank every partition for each.
#pragma once

#include <span>

#include "control/planner/draft.h"

namespace leasehold::control {

using Alike = std::vector<PartitionId>;

// None is empty. Both they and their partitions are in order from `first`, which may be any number.
std::vector<Alike> quiet_partitions_by_holders(const PartitionMap& map, uint32_t first = 0);

// How many partitions have the same copies as the largest of `groups`, in whatever order.
size_t most_with_the_same_copies(const PartitionMap& map, std::span<Alike* const> groups);

}  // namespace leasehold::control
