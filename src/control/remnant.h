// Nodes that have lost their segments together with etcd cannot tell that from a first start. If
// the rest are down, they start a cluster of their own. The rest know it for a remnant of theirs by
// its addresses, and it makes way once most of them are back, whatever it has stored.
#pragma once

#include "control/planner.h"

namespace leasehold::control {

struct Remnant {
  uint64_t cluster = 0;
  bool outvoted = false;  // Most of the map's members have voted.
  bool has_objects = false;
  bool has_yielded = false;  // None of its nodes serves.
};

// Another cluster whose nodes all have the addresses of this map's members, and of fewer than half.
std::optional<Remnant> find_remnant(const PartitionMap& map, const Situation& situation);

}  // namespace leasehold::control
