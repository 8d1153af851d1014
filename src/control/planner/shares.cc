#include "control/planner/shares.h"

#include <map>
#include <tuple>

#include "control/planner/machines.h"

namespace leasehold::control {
namespace {

// The cluster, a rack, a machine or a member.
struct Place {
  double weight = 0;
  size_t most = 0;                // Copies of one partition.
  std::map<size_t, Place> parts;  // By their numbers. A member has none.

  size_t capacity() const {
    size_t sum = 0;
    for (const auto& [number, part] : parts) sum += part.capacity();
    return parts.empty() ? most : std::min(sum, most);
  }
};

// Splits `total` by weight. What a part cannot hold goes to the others.
void split(const Place& place, double total, std::vector<double>& targets) {
  std::vector<std::tuple<double, size_t, double>> by_room;
  for (const auto& [number, part] : place.parts) {
    const auto cap = static_cast<double>(part.capacity() * kPartitions);
    by_room.emplace_back(cap / part.weight, number, cap);
  }
  std::ranges::sort(by_room);
  double weight = place.weight;
  for (const auto& [room, number, cap] : by_room) {
    const Place& part = place.parts.at(number);
    const double share = std::min(cap, total * part.weight / weight);
    total -= share;
    weight -= part.weight;
    if (part.parts.empty()) targets[number] = share;
    split(part, share, targets);
  }
}

}  // namespace

Shares shares_of(const PartitionMap& map) { return shares_of(map, map.copies); }

Shares shares_of(const PartitionMap& map, uint8_t copies) {
  const Machines machines(map);
  Shares shares{.target = std::vector<double>(map.members.size()), .limit = machines.limit()};
  Place cluster;
  for (size_t i = 0; i < map.members.size(); ++i) {
    const Member& member = map.members[i];
    if (!member.up || member.draining) continue;
    ++shares.takers;
    Place& rack = cluster.parts[machines.rack_of(i)];
    Place& machine = rack.parts[machines.machine_of(i)];
    rack.most = shares.limit.per_rack;
    machine.most = shares.limit.per_machine;
    machine.parts[i].most = 1;
    for (Place* place : {&cluster, &rack, &machine, &machine.parts[i]})
      place->weight += static_cast<double>(std::max<uint64_t>(member.memory, 1));
  }
  split(cluster, copies * kPartitions, shares.target);
  return shares;
}

}  // namespace leasehold::control
