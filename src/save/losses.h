// Tells whether the nodes have lost data, through all their copies, since some instant.
#pragma once

#include "client/core/core.h"

namespace leasehold::save {

struct Losses {
  static Result<Losses> so_far(client::Core& core, Duration patience = 0s);
  // Gives kUnavailable if there has been one since.
  Result<> check_none_since(client::Core& core, Duration patience = 0s) const;
  uint64_t era() const;  // It changes with each.

  uint64_t cluster = 0;
  NodeId lone_node = 0;  // One that starts empty has a new id.
  uint64_t lost_partitions = 0;
};

}  // namespace leasehold::save
