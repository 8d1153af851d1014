// Invariant: an order to recover applies to no loss that came after it was given.
#pragma once

#include "control/planner/planner.h"

namespace leasehold::control {

// All that waits for `recover`, or may once the members that are being forgotten have gone.
Losses losses_in(const PartitionMap& map, const Situation& situation);

// What an operator has chosen for a partition that has lost a layer, if anything.
std::optional<Verb> choice_for_partition(const Situation& situation, const PartitionMap& map,
                                         PartitionId id);
// Likewise, for a displaced member that is back.
std::optional<Verb> choice_for_displaced(const Situation& situation, NodeId id);

}  // namespace leasehold::control
