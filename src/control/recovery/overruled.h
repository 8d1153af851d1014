// Where the nodes have gone separate ways, the map that is put back takes up what it can of the
// others. Each function is given that map with its new epoch and its old lineage.
#pragma once

#include "control/etcd/records.h"

namespace leasehold::control {

Custody custody_of(const PartitionMap& map, NodeId node,
                   absl::FunctionRef<bool(PartitionId)> has_taken_any);

// Gives the voters some of whose writes may be undone all the same.
std::vector<const Presence*> take_up_copies(PartitionMap& map,
                                            const std::vector<const Presence*>& overruled);

// Says whether every change to the jobs stands.
bool take_up_jobs(PartitionMap& map, const std::vector<const Presence*>& overruled);

}  // namespace leasehold::control
