// The other copies of the partitions that this node heads, and which of them do not hear it.
#pragma once

#include <map>

#include "queue/heads.h"

namespace leasehold::queue {

class Copies {
 public:
  struct Other {
    NodeId node;
    uint64_t incarnation;
    bool up;
    bool in_sync;
    // No item is given out without its knowing. It may be the next head, or a merge may need it.
    bool must_hear;
    bool operator==(const Other&) const = default;
  };

  // Gives the partitions whose term or copies have changed. A copy that has joined one, or has
  // caught up, has items whose leases and counts it lacks.
  PartitionSet adopt(const PartitionMap& map, const Heads& heads);
  std::span<const Other> of(PartitionId partition) const;

  // Gives the partitions that have become stalled, or have ceased to be, since the last call.
  PartitionSet note_late(std::vector<NodeId> late);
  bool has_noted(const std::vector<NodeId>& late) const { return late_ == late; }
  // Whether a copy that must hear is down or late, or one is needed and is yet to join.
  bool stalled(PartitionId partition) const { return stalled_[partition]; }

 private:
  std::map<PartitionId, std::pair<Term, std::vector<Other>>> chains_;
  std::optional<std::vector<NodeId>> late_;  // That `stalled_` goes by.
  PartitionSet too_short_;
  PartitionSet stalled_;
};

}  // namespace leasehold::queue
