#include "control/remnant.h"

#include "control/draft.h"

namespace leasehold::control {
namespace {

using Nodes = std::vector<const Presence*>;

Remnant remnant_of(uint64_t cluster, const Nodes& nodes) {
  Remnant remnant{.cluster = cluster, .has_yielded = true};
  for (const Presence* node : nodes) {
    remnant.has_objects |= node->report.objects_of == cluster;
    remnant.has_yielded &= node->vote.yields;
  }
  return remnant;
}

}  // namespace

std::optional<Remnant> find_remnant(const PartitionMap& map, const Situation& situation) {
  std::map<uint64_t, Nodes> others;
  std::set<NodeId> voters;
  for (const Presence& node : situation.nodes) {
    if (node.stopped || node.cluster == 0) continue;
    if (node.cluster != map.cluster) {
      others[node.cluster].push_back(&node);
    } else if (node.vote.cast) {
      voters.insert(node.member.id);
    }
  }
  if (others.empty()) return std::nullopt;
  size_t in_use = 0;
  size_t voted = 0;
  for (size_t index = 0; index < map.members.size(); ++index) {
    if (!is_in_use(map, index)) continue;
    ++in_use;
    voted += voters.count(map.members[index].id);
  }
  const auto is_successor = [&](const Presence* node) {
    return std::ranges::count(map.members, node->member.address, &Member::address) > 0;
  };
  for (const auto& [cluster, nodes] : others) {
    if (2 * nodes.size() >= in_use || !std::ranges::all_of(nodes, is_successor)) continue;
    Remnant remnant = remnant_of(cluster, nodes);
    remnant.outvoted = 2 * voted > in_use;
    return remnant;
  }
  return std::nullopt;
}

}  // namespace leasehold::control
