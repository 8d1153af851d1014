// Says of each partition whether this node knows which of its items are out.
//
// Invariant: where it does, its segment marks each item that a taker holds.
//
// A head gives out no item until every copy in sync has marked it. So a copy that knows goes on
// knowing, through restarts too, for as long as no head does without it. One that has joined,
// returned or been merged into is briefed by its head. If it is the head, it waits the leases out.
#pragma once

#include <atomic>

#include "store/node_state.h"
#include "wire/partition_map.h"

namespace leasehold::queue {

class Briefings {
 public:
  // By partition: not 0 while this node does not know.
  using Flags = store::ByPartition<std::atomic<uint8_t>>;

  explicit Briefings(Flags flags) : flags_(flags) {}

  void adopt(const PartitionMap& map, NodeId self);
  // The head of that term has told this node of all of its leases, or is this node and knows them.
  void hear(PartitionId partition, Term term);
  // For a start, before the first map.
  void forget(PartitionId partition) { flags_[partition] = kUnaware; }
  bool knows(PartitionId partition) const { return flags_[partition] == 0; }

 private:
  static constexpr uint8_t kUnaware = 0xff;

  struct Standing {
    std::optional<Term> needed;  // An earlier briefing is void. Empty until the first map.
    std::optional<Term> heard;
    std::optional<uint32_t> up_since;  // This node's, when it was last seen in sync.
  };

  void need(PartitionId partition, Term term);

  Flags flags_;
  std::vector<Standing> standings_ = std::vector<Standing>(kAllPartitions);
};

}  // namespace leasehold::queue
