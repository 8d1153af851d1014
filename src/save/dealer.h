// Chooses the partitions of a load's items. No I/O.
#pragma once

#include <map>

#include "client/placement/placement.h"
#include "save/file.h"

namespace leasehold::save {

// A queue's limit counts only what its first few nodes head. So a queue goes to those, in equal
// parts. If its limit is not known, it goes to as many as it was on, or to all if it was on all.
class Dealer {
 public:
  Dealer(const client::Placement& placement, const std::shared_ptr<const client::Routes>& routes,
         std::span<const NarrowQueue> narrow, const std::vector<JobInfo>& jobs);

  // Offers partitions in turn, the queue's own first, until one is taken.
  std::optional<PartitionId> deal(std::string_view queue, bool single,
                                  absl::FunctionRef<bool(PartitionId)> take);
  PartitionId any(bool single) { return hands_[single ? 1 : 0].all.next(); }

 private:
  struct Hand {
    PartitionId next() { return partitions[turn++ % partitions.size()]; }
    std::optional<PartitionId> deal(absl::FunctionRef<bool(PartitionId)> take);

    std::vector<PartitionId> partitions;
    size_t turn = 0;
  };

  struct Hands {
    Hand all;
    std::map<std::string, Hand, std::less<>> narrow;
  };

  std::array<Hands, 2> hands_;  // Of the ordinary partitions, and of the single ones.
};

}  // namespace leasehold::save
