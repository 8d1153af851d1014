// Counts of deliveries for items that this node lacks. A joiner may have no room for an item, and a
// merge may not have brought it yet. Its count must outlast the head all the same.
//
// Invariant: a count is kept until its item comes, or the partition has no old copy or layer that
// could bring a lower one back. They are in memory, and SavedCounts stands for them after a
// restart.
#pragma once

#include <absl/container/btree_map.h>

#include "queue/saved_counts.h"
#include "wire/partition_map.h"
#include "wire/queue_messages.h"

namespace leasehold::queue {

class LooseCounts {
 public:
  explicit LooseCounts(SavedCounts saved) : saved_(saved), forgotten_(saved.load()) {}

  void adopt(const PartitionMap& map);
  // `epoch` is that of the sender's map.
  void note(std::string_view queue, const wire::Passed& word, uint32_t epoch);
  // Its count is for every item of an earlier term that the merge has yet to bring.
  void note(const wire::Resigned& word);
  std::optional<wire::Passed> take(wire::ItemId id);
  // Each is with its queue.
  std::vector<std::pair<std::string_view, wire::Passed>> in(PartitionId partition) const;
  // The counts that ended with an earlier process.
  wire::CountBounds forgotten(PartitionId partition) const;

 private:
  struct Count {
    std::string queue;
    wire::Passed word;  // It has no claim.
    uint32_t epoch = 0;
  };

  bool is_needless(wire::ItemId id, uint32_t epoch) const {
    return epoch <= epoch_ && !has_past_holders_[id.partition];
  }

  SavedCounts saved_;
  std::map<PartitionId, wire::CountBounds> forgotten_;
  absl::btree_map<wire::ItemId, Count> counts_;
  absl::btree_map<PartitionId, wire::Resigned> for_all_;
  std::vector<bool> has_past_holders_ = std::vector<bool>(kAllPartitions);
  uint32_t epoch_ = 0;
};

}  // namespace leasehold::queue
