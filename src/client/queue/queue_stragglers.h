// What a take that waits for stragglers should ask each node for. It has no I/O.
//
// Invariant: it chooses the lowest steps of the whole queue. It chooses nothing while an item that
// is reserved at `min_step` or below would be among them, since the next batch is too late for
// that.
#pragma once

#include "client/queue/queue_census.h"

namespace leasehold::client {

struct LowestSteps {
  std::vector<size_t> counts;  // For each node of the census.
  uint64_t max_step = 0;
};

// It chooses up to `most` items, or none if there are fewer than `least`.
LowestSteps choose_lowest_steps(const Census& census, uint64_t min_step, size_t least, size_t most);

}  // namespace leasehold::client
