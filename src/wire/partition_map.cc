#include "wire/partition_map.h"

namespace leasehold {

PartitionMap lone_map(Member self) {
  self.up = true;
  PartitionMap map{.epoch = 1, .members = {std::move(self)}};
  map.partitions.assign(kPartitions, Partition{.chain = {Copy{.since = 1}}});
  return map;
}

bool fill_is_put_off(const PartitionMap& map, const Partition& partition) {
  const std::vector<OldCopy>& old = partition.fallback.old_copies;
  const auto awaited = std::count_if(old.begin(), old.end(), [&](const OldCopy& copy) {
    return map.members[copy.member].awaited();
  });
  const auto in_sync =
      std::count_if(partition.chain.begin(), partition.chain.end(),
                    [](const Copy& copy) { return copy.state != CopyState::kJoining; });
  return partition.dormant.empty() && in_sync < map.copies && in_sync + awaited >= map.copies;
}

bool well_formed(const PartitionMap& map) {
  return map.partitions.size() == kPartitions &&
         std::ranges::all_of(map.partitions, [&](const Partition& partition) {
           return well_formed(partition, map.members.size());
         });
}

bool well_formed(const Partition& partition, size_t members) {
  const auto known = [&](const std::vector<Copy>& copies) {
    return std::ranges::all_of(copies, [&](const Copy& copy) {
      return copy.member < members && copy.state <= CopyState::kJoining;
    });
  };
  return known(partition.chain) && std::ranges::all_of(partition.dormant, known) &&
         std::ranges::all_of(partition.fallback.old_copies,
                             [&](const OldCopy& copy) { return copy.member < members; });
}

}  // namespace leasehold
