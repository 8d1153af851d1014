// What the segment keeps of the counts in LooseCounts, which may be any number.
//
// Invariant: after a restart, it gives no item less than its count. A table has the highest counts
// exactly. Of the rest, each partition has only the highest.
#pragma once

#include <atomic>
#include <map>
#include <span>

#include "wire/queue_messages.h"

namespace leasehold::queue {

class SavedCounts {
 public:
  // In both, a count of UINT8_MAX stands for any more.
  using Highest = std::span<std::atomic<uint8_t>, kPartitions>;
  using Named = std::span<std::atomic<uint64_t>>;  // | partition:12 | hash:44 | count:8 |

  struct Tables {
    Highest highest;
    Named named;
  };

  SavedCounts(Tables ordinary, Tables singles) : tables_{ordinary, singles} {}

  void save(wire::ItemId id, uint16_t deliveries);
  // Gives the counts of each partition that has any.
  std::map<PartitionId, wire::CountBounds> load() const;
  void keep_only(const std::vector<bool>& partitions);

 private:
  std::array<Tables, 2> tables_;
};

// The most deliveries that the item can have had.
uint16_t bound_for(const wire::CountBounds& bounds, Version item);
void include(wire::CountBounds& bounds, const wire::CountBounds& to);

}  // namespace leasehold::queue
