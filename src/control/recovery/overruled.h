// Where the nodes have gone separate ways, the map that is put back takes up what it can of the
// others. Each function is given that map with its new epoch and terms, and its old lineage.
#pragma once

#include "control/etcd/records.h"

namespace leasehold::control {

Custody custody_of(const PartitionMap& map, NodeId node,
                   absl::FunctionRef<bool(PartitionId)> has_taken_any);

// The `followers` are the other voters. Gives the overruled whose writes may not all stand.
std::vector<const Presence*> take_up_copies(PartitionMap& map,
                                            const std::vector<const Presence*>& followers,
                                            const std::vector<const Presence*>& overruled);

// Says whether every change to the jobs stands.
bool take_up_jobs(PartitionMap& map, const std::vector<const Presence*>& overruled);

}  // namespace leasehold::control
