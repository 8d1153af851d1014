// What the data plane relies on in a map, and between one map and the next. It is written from
// partition_map.h and shares nothing with the planner.
#pragma once

#include "control/etcd/records.h"
#include "leasehold/result.h"
#include "wire/partition_map.h"

namespace leasehold::control {

// `nodes` must include every farewell that the editor may have read.
Result<> check_step(const PartitionMap& from, const PartitionMap& to,
                    std::span<const Presence> nodes);

// Whether every partition has exactly `copies` in-sync copies, all up, and no dormant layer.
bool is_whole(const PartitionMap& map);

}  // namespace leasehold::control
