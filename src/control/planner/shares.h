// How many copies each member should hold: in proportion to its memory, except that no member holds
// a partition twice, and no machine or rack holds more of one partition than it must.
#pragma once

#include <vector>

#include "wire/partition_map.h"

namespace leasehold::control {

struct Shares {
  std::vector<double> target;  // For each member. 0 if it is down or draining.
  Spread limit;                // See Machines.
  size_t takers = 0;           // How many members have a target.
};

Shares shares_of(const PartitionMap& map);
Shares shares_of(const PartitionMap& map, uint8_t copies);

}  // namespace leasehold::control
