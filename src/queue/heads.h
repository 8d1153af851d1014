// Which node heads each partition, by the newest map, and since when this one has.
#pragma once

#include "wire/partition_map.h"

namespace leasehold::queue {

class Heads {
 public:
  struct Head {
    NodeId node = 0;
    uint64_t incarnation = 0;
    Term term = 0;
    bool up = false;
    bool self = false;
    Term since = 0;  // If `self`: no other process has headed the partition from this term on.
  };
  struct Change {
    PartitionId partition;
    bool gained;
    bool handed_over;  // From or to a node that is up, and so may have leases to pass on.
  };

  std::vector<Change> adopt(const PartitionMap& map, const Member& self);
  const Head& of(PartitionId partition) const { return heads_[partition]; }

 private:
  std::vector<Head> heads_ = std::vector<Head>(kPartitions);
};

}  // namespace leasehold::queue
