// Which node heads each partition, by the newest map, and since when this one has.
#pragma once

#include <bitset>

#include "wire/partition_map.h"

namespace leasehold::queue {

using PartitionSet = std::bitset<kAllPartitions>;

class Heads {
 public:
  struct Head {
    NodeId node = 0;
    uint64_t incarnation = 0;
    Term term = 0;
    bool up = false;
    bool self = false;
    bool in_sync = false;  // This node is, in the chain or in a layer.
    bool whole = false;    // It has every item, since the partition has no dormant layer.
    Term since = 0;  // If `self`: no other process has headed the partition from this term on.
    Version unmerged = 0;   // Older items cannot be served until a merge has ended.
    uint32_t up_since = 0;  // The epoch in which its node came up.

    bool up_in(const PartitionMap& map) const;
  };
  struct Change {  // Of the process that serves as head, if any does.
    PartitionId partition;
    Head was;
    Head now;
    bool planned;  // `was` is up and was the last head, so it will pass on its leases as they are.
  };

  std::vector<Change> adopt(const PartitionMap& map, const Member& self);
  const Head& of(PartitionId partition) const { return heads_[partition]; }
  std::vector<NodeId> nodes() const;  // That serve as heads.
  // The sum of the marks of this node's partitions that have no dormant layer.
  uint64_t headed_whole() const { return headed_whole_[0] + headed_whole_[1]; }
  uint64_t ordinary_headed_whole() const { return headed_whole_[0]; }

 private:
  std::array<uint64_t, 2> headed_whole_{};  // Ordinary, and single.
  std::vector<Head> heads_ = std::vector<Head>(kAllPartitions);
};

}  // namespace leasehold::queue
