#pragma once

#include <bitset>

#include "control/planner/draft.h"

namespace leasehold::control {

inline bool is_current(const Draft& draft, const PartitionTerm& claim) {
  return claim.partition < kAllPartitions &&
         draft.map.partitions[claim.partition].term == claim.term;
}

// The partitions whose fill or check has ended, and waits for the others of its round.
std::bitset<kAllPartitions> fills_held_back(Draft& draft);
// Whether moves may start.
// It looks at kPartitions from `first`.
bool is_between_rounds(Draft& draft, PartitionId first);
// Whether the map is new, and some member has yet to say that its handovers are quiet, or that its
// copies may leave. One edit can then take all the answers.
bool awaits_answers(const PartitionMap& map, const Situation& situation);

}  // namespace leasehold::control
