#include "queue/copies.h"

namespace leasehold::queue {

PartitionSet Copies::adopt(const PartitionMap& map, const Heads& heads) {
  PartitionSet changed;
  late_.reset();
  for (PartitionId id = 0; id < map.partition_count(); ++id) {
    const Partition& partition = map.partitions[id];
    if (!heads.of(id).self) {
      chains_.erase(id);
      continue;
    }
    const auto in_sync = [](const Copy& copy) { return copy.state != CopyState::kJoining; };
    const bool needs_joiners =
        partition.fallback.covers() &&
        (!partition.fallback.old_copies.empty() || !partition.dormant.empty()) &&
        !are_enough(map, partition, in_sync);
    too_short_[id] = needs_joiners && !are_enough(map, partition, [](const Copy&) { return true; });
    std::pair<Term, std::vector<Other>> now{partition.term, {}};
    for (const Copy& copy : std::span(partition.chain).subspan(1)) {
      const Member& member = map.members[copy.member];
      now.second.push_back({member.id, member.incarnation, member.up, in_sync(copy),
                            in_sync(copy) || needs_joiners});
    }
    changed[id] = std::exchange(chains_[id], now) != now;
  }
  return changed;
}

std::span<const Copies::Other> Copies::of(PartitionId partition) const {
  const auto chain = chains_.find(partition);
  if (chain == chains_.end()) return {};
  return chain->second.second;
}

PartitionSet Copies::note_late(std::vector<NodeId> late) {
  if (late_ == late) return {};
  PartitionSet stalled;
  for (const auto& [id, chain] : chains_) {
    stalled[id] = too_short_[id] || std::ranges::any_of(chain.second, [&](const Other& copy) {
                    return copy.must_hear && (!copy.up || std::ranges::count(late, copy.node) > 0);
                  });
  }
  late_ = std::move(late);
  return std::exchange(stalled_, stalled) ^ stalled;
}

}  // namespace leasehold::queue
