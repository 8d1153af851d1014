// A node at a new address takes no write until members in `copies` places have saved a map that
// lists it, or in all their places if they have fewer. Until then it is a candidate. After a stop
// of every node, it also waits until more than half of the members are back or forgotten.
//
// So if etcd is lost with fewer machines than that, some member that is left knows of every node
// that may have taken a write (votes.h). And while all members but one vouch for an older map, that
// one cannot take in a node to write with (freshness.h).
#pragma once

#include <set>

#include "control/planner/draft.h"

namespace leasehold::control {

// The candidates that enough members have saved.
std::set<NodeId> witnessed_candidates(const Draft& draft);

// Whether those who know that member need not know the node that has taken its address. They count
// the address as a place where writes may have gone, unless they count its machine or rack once
// already.
bool is_known_through(const PartitionMap& map, MemberIndex predecessor, const Member& node);

// Whether that node is a candidate, and too few members are up to admit it.
bool lacks_witnesses(const PartitionMap& map, NodeId node);

}  // namespace leasehold::control
