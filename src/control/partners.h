// Two members are partners if they follow each other in some chain. The fewer partners a head has,
// the more of its writes share a packet. But only a lost member's partners can repair it.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "control/draft.h"

namespace leasehold::control {

// How many members the first map has each head forward to. As many forward to it.
inline constexpr int kNextCopies = 2;

// A run is a set of partitions with one chain. In a cluster so small that each member is a partner
// of every other anyway, runs would only make the pairs uneven.
inline size_t run_count(size_t members) {
  return members <= 2 * kNextCopies + 1 ? kPartitions : members * kNextCopies;
}
inline size_t run_length(size_t members) { return (kPartitions - 1) / run_count(members) + 1; }

// Counts the partitions that each pair of partners will share once the moves in flight are done.
class Partners {
 public:
  explicit Partners(const PartitionMap& map) {
    for (const Partition& partition : map.partitions) count(partition.chain, 1);
  }

  void count(const std::vector<Copy>& chain, int sign) {
    const Copy* before = nullptr;
    for (const Copy& copy : chain) {
      if (copy.replaced) continue;
      if (before != nullptr) shared_[std::minmax(before->member, copy.member)] += sign;
      before = &copy;
    }
  }

  int shared(MemberIndex a, MemberIndex b) const {
    const auto found = shared_.find(Pair(std::minmax(a, b)));
    return found == shared_.end() ? 0 : found->second;
  }

 private:
  using Pair = std::pair<MemberIndex, MemberIndex>;

  absl::flat_hash_map<Pair, int> shared_;
};

}  // namespace leasehold::control
