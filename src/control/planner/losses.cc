#include "control/planner/losses.h"

#include "control/planner/draft.h"

namespace leasehold::control {
namespace {

uint8_t count_lost_layers(const Partition& partition) {
  return std::ranges::count_if(partition.dormant, &Layer::empty);
}

std::optional<Verb> choice_if(const Situation& situation,
                              absl::FunctionRef<bool(const Losses&)> is_meant) {
  for (const Order& order : situation.orders) {
    if (recovers(order.verb) && is_meant(order.losses)) return order.verb;
  }
  return std::nullopt;
}

}  // namespace

Losses losses_in(const PartitionMap& map, const Situation& situation) {
  std::vector<MemberIndex> forgotten;
  for (size_t i = 0; i < map.members.size(); ++i) {
    if (situation.forgets(map.members[i].id)) forgotten.push_back(i);
  }
  Losses losses;
  for (size_t id = 0; id < map.ordinary().size(); ++id) {
    const Partition& partition = map.partitions[id];
    const auto has_part = [&](MemberIndex member) { return has_data(partition, member); };
    const uint8_t layers =
        count_lost_layers(partition) + std::ranges::count_if(forgotten, has_part);
    if (layers > 0) losses.partitions.push_back({static_cast<PartitionId>(id), layers});
  }
  for (const Displaced& member : map.displaced) {
    if (member.state != Displaced::State::kAway) losses.displaced.push_back(member.id);
  }
  return losses;
}

std::optional<Verb> choice_for_partition(const Situation& situation, const PartitionMap& map,
                                         PartitionId id) {
  return choice_if(situation, [&](const Losses& losses) {
    const auto named = std::ranges::find(losses.partitions, id, &LostLayers::partition);
    return named != losses.partitions.end() &&
           count_lost_layers(map.partitions[id]) <= named->layers;
  });
}

std::optional<Verb> choice_for_displaced(const Situation& situation, NodeId id) {
  return choice_if(situation, [id](const Losses& losses) {
    return std::ranges::count(losses.displaced, id) > 0;
  });
}

}  // namespace leasehold::control
