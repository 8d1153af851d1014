#include "queue/briefings.h"

namespace leasehold::queue {

void Briefings::adopt(const PartitionMap& map, NodeId self) {
  const std::optional<uint16_t> member = map.find(self);
  const auto is_whole = [&](const Copy& copy) {
    return copy.member == member && copy.state != CopyState::kJoining;
  };
  const auto holds = [&](const Layer& copies) { return std::ranges::any_of(copies, is_whole); };
  for (PartitionId id = 0; id < map.partition_count(); ++id) {
    const Partition& partition = map.partitions[id];
    Standing& standing = standings_[id];
    if (!standing.needed) knows(id) ? void(standing.needed = 0) : need(id, partition.term);
    // Single partitions are added with no chain, and then have had no item.
    const bool is_new = is_single(id) && partition.chain.empty() && partition.dormant.empty();
    if (is_new || std::ranges::any_of(partition.dormant, holds)) continue;
    if (!holds(partition.chain) || !partition.dormant.empty()) {
      need(id, partition.term + 1);
      continue;
    }
    // While it was down it may have become an old copy, and then have stood in for a lost one.
    const Member& own = map.members[*member];
    if (own.up && std::exchange(standing.up_since, own.changed) != own.changed &&
        partition.fallback.margin + 1 < map.copies_of(partition))
      need(id, partition.term);
  }
}

// A briefing may come before its map.
void Briefings::need(PartitionId partition, Term term) {
  Standing& standing = standings_[partition];
  standing.needed = std::max<std::optional<Term>>(standing.needed, term);
  flags_[partition] = standing.heard < standing.needed ? kUnaware : 0;
}

void Briefings::hear(PartitionId partition, Term term) {
  if (partition >= kAllPartitions) return;
  Standing& standing = standings_[partition];
  standing.heard = std::max<std::optional<Term>>(standing.heard, term);
  if (standing.needed && standing.heard >= standing.needed) flags_[partition] = 0;
}

}  // namespace leasehold::queue
