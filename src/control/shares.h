// How many copies each member should hold: in proportion to its memory, except that no member holds
// a partition twice, and no host holds more of one partition than it must.
#pragma once

#include <vector>

#include "wire/partition_map.h"

namespace leasehold::control {

struct Shares {
  std::vector<double> target;  // For each member. 0 if it is down or draining.
  std::vector<size_t> host;    // For each member, a number for its host.
  size_t per_host = 1;         // The most copies of one partition that a host should have.
  size_t takers = 0;           // How many members have a target.
};

Shares shares_of(const PartitionMap& map);

}  // namespace leasehold::control
