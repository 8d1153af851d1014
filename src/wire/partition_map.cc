#include "wire/partition_map.h"

namespace leasehold {

PartitionMap lone_map(Member self) {
  self.up = true;
  PartitionMap map{.epoch = 1, .members = {std::move(self)}};
  map.partitions.assign(kPartitions, Partition{.chain = {Copy{.since = 1}}});
  return map;
}

size_t count_apart(const PartitionMap& map, const std::vector<Copy>& chain, size_t per_machine,
                   absl::FunctionRef<bool(const Copy&)> test) {
  size_t count = 0;
  for (auto copy = chain.begin(); copy != chain.end(); ++copy) {
    if (!test(*copy)) continue;
    const size_t beside = std::count_if(chain.begin(), copy, [&](const Copy& earlier) {
      return test(earlier) && same_machine(map.members[earlier.member], map.members[copy->member]);
    });
    count += beside < per_machine ? 1 : 0;
  }
  return count;
}

bool are_enough(const PartitionMap& map, const Partition& partition,
                absl::FunctionRef<bool(const Copy&)> test) {
  return count_apart(map, partition.chain, partition.fallback.per_machine, test) >= map.copies;
}

bool fill_is_put_off(const PartitionMap& map, const Partition& partition) {
  const bool layered = !partition.dormant.empty();
  if (layered &&
      (partition.fallback.merging == 0 || !map.members[partition.dormant[0][0].member].up))
    return false;
  if (layered && std::ranges::any_of(partition.chain, &Copy::replaced)) return false;
  auto expected = std::ranges::count_if(partition.fallback.old_copies, [&](const OldCopy& old) {
    const Member& member = map.members[old.member];
    return !old.stand_in && (member.awaited() || (layered && member.up));
  });
  // After a loss, old copies are layers. If the head came first, they lack less than a joiner does.
  if (partition.fallback.merging != partition.fallback.layered_in && !partition.chain.empty()) {
    for (const Layer& layer : partition.dormant) {
      expected += std::ranges::count_if(layer, [&](const Copy& holder) {
        return map.members[holder.member].up && holder.since >= partition.chain[0].since;
      });
    }
  }
  const auto in_sync =
      std::count_if(partition.chain.begin(), partition.chain.end(),
                    [](const Copy& copy) { return copy.state != CopyState::kJoining; });
  return in_sync < map.copies && in_sync + expected >= map.copies;
}

bool is_giving_way(const Partition& partition) {
  return !partition.dormant.empty() && !partition.chain.empty() &&
         std::ranges::count(partition.chain, CopyState::kInSync, &Copy::state) == 0;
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
