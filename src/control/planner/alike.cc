#include "control/planner/alike.h"

#include <absl/container/flat_hash_map.h>

namespace leasehold::control {

std::vector<Alike> quiet_partitions_by_holders(const PartitionMap& map, uint32_t first) {
  std::vector<Alike> all;
  absl::flat_hash_map<std::vector<MemberIndex>, size_t> places;
  std::vector<MemberIndex> holders;
  for (uint32_t i = 0; i < kPartitions; ++i) {
    const auto id = static_cast<PartitionId>((first + i) % kPartitions);
    const Partition& partition = map.partitions[id];
    if (!is_quiet(map, partition)) continue;
    holders.clear();
    for (const Copy& copy : partition.chain) holders.push_back(copy.member);
    for (const Layer& layer : partition.dormant) {
      for (const Copy& copy : layer) holders.push_back(copy.member);
    }
    for (const OldCopy& old : partition.fallback.old_copies) holders.push_back(old.member);
    const auto [place, is_new] = places.try_emplace(holders, all.size());
    if (is_new) all.emplace_back();
    all[place->second].push_back(id);
  }
  return all;
}

size_t most_with_the_same_copies(const PartitionMap& map, std::span<Alike* const> groups) {
  const auto largest = std::ranges::max_element(groups, {}, &Alike::size);
  if (largest == groups.end() || (*largest)->empty()) return 0;
  const std::vector<Copy>& chain = map.partitions[(*largest)->back()].chain;
  const auto is_in_it = [&](const Copy& copy) { return holds(chain, copy.member); };
  size_t count = 0;
  for (const Alike* alike : groups) {
    if (!alike->empty() && std::ranges::all_of(map.partitions[alike->back()].chain, is_in_it))
      count += alike->size();
  }
  return count;
}

}  // namespace leasehold::control
