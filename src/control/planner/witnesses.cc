#include "control/planner/witnesses.h"

#include "control/planner/machines.h"

namespace leasehold::control {
namespace {

bool suffice(const PartitionMap& map, Machines::Which is_witness) {
  const Machines machines(map);
  return machines.places(machines.limit(), is_witness) >=
         machines.places(machines.limit(), std::not_fn(is_candidate));
}

// New nodes know nothing of what the absent members did, and must not outnumber them.
bool would_make_a_quorum(const PartitionMap& map) {
  return lacks_quorum(map) && count_away_with_data(map) > 0;
}

}  // namespace

std::set<NodeId> witnessed_candidates(const Draft& draft) {
  std::set<NodeId> ids;
  if (would_make_a_quorum(draft.map)) return ids;
  for (const Member& candidate : draft.map.members) {
    const auto has_saved_it = [&](const Member& member) {
      return member.up && draft.has_adopted(member, candidate.changed);
    };
    if (is_candidate(candidate) && suffice(draft.map, has_saved_it)) ids.insert(candidate.id);
  }
  return ids;
}

bool is_known_through(const PartitionMap& map, MemberIndex predecessor, const Member& node) {
  const Member& before = map.members[predecessor];
  if (!before.rack.empty() && before.rack != node.rack) return false;
  return same_machine(before, node) || std::ranges::none_of(map.members, [&](const Member& other) {
           return other.id != before.id && same_machine(other, before);
         });
}

bool lacks_witnesses(const PartitionMap& map, NodeId node) {
  const auto index = map.find(node);
  return index && is_candidate(map.members[*index]) &&
         (would_make_a_quorum(map) || !suffice(map, std::mem_fn(&Member::up)));
}

}  // namespace leasehold::control
