// What the editor notes of a member as it comes up.
#include "control/membership/readiness.h"
#include "control/planner/draft.h"

namespace leasehold::control {
namespace {

// It has a new host name, kernel or rack. If that puts it beside another holder, they were on one
// machine all along, and their partition is not as safe as was thought.
void note_new_neighbours(Draft& draft, MemberIndex index, const Member& before) {
  const std::vector<Member>& members = draft.map.members;
  for (size_t other = 0; other < members.size(); ++other) {
    if (other == index || !same_machine(members[other], members[index]) ||
        (members[other].host == before.host && same_machine(members[other], before)))
      continue;
    for (Partition& partition : draft.map.partitions) {
      if (has_data(partition, index) && has_data(partition, other))
        partition.fallback.spread.per_machine = draft.map.copies;
    }
  }
}

void note_arrival(Draft& draft, MemberIndex index) {
  Member& member = draft.map.members[index];
  member.untried = std::ranges::none_of(
      draft.map.partitions, [&](const Partition& each) { return has_data(each, index); });
  const auto listed = draft.old.find(member.id);
  if (!listed) return;
  const Member& before = draft.old.members[*listed];
  member.untried |= before.untried;
  if (before.host != member.host || before.kernel != member.kernel || before.rack != member.rack)
    note_new_neighbours(draft, index, before);
  if (before.rack == member.rack) return;
  // Its writes were not kept apart from that rack's.
  for (Partition& partition : draft.map.partitions) {
    if (has_data(partition, index)) partition.fallback.spread.per_rack = Spread().per_rack;
  }
}

// Whether the partition's older data is on that member, or is meant to be.
bool has_place(const PartitionMap& map, const Partition& partition, MemberIndex member) {
  const auto is_own = [&](const Copy& copy) {
    return copy.member == member && !copy.sparse && !copy.replaced &&
           !(is_joining(copy) && (partition.chain[0].sparse || fill_is_put_off(map, partition)));
  };
  const auto has_own = [&](const Layer& copies) { return std::ranges::any_of(copies, is_own); };
  const OldCopy* old = partition.fallback.find(member);
  return (old != nullptr && old->has_claim()) || has_own(partition.chain) ||
         std::ranges::any_of(partition.dormant, has_own) ||
         std::ranges::count(partition.fallback.heirs, member) > 0;
}

}  // namespace

// One with less memory inherits in proportion.
void inherit(Draft& draft, MemberIndex heir, MemberIndex predecessor) {
  const uint64_t had = draft.old.members[predecessor].memory;
  uint64_t credit = 0;
  for (PartitionId id = 0; id < kPartitions; ++id) {
    if (!has_place(draft.old, draft.old.partitions[id], predecessor)) continue;
    credit += std::min(draft.map.members[heir].memory, had);
    if (credit < had) continue;
    credit -= had;
    draft.map.partitions[id].fallback.heirs.push_back(heir);
  }
}

void note_arrivals(Draft& draft) {
  std::optional<bool> repaired;  // It is the same for all who wait for every repair.
  const bool none_is_dying = std::ranges::all_of(draft.map.members, [&](const Member& member) {
    return !member.up || draft.presence(member) != nullptr;
  });
  for (size_t i = 0; i < draft.map.members.size(); ++i) {
    Member& member = draft.map.members[i];
    if (!member.up) continue;
    if (member.changed == draft.map.epoch) {
      note_arrival(draft, i);
    } else if (member.untried && none_is_dying && draft.membership_has_settled()) {
      if (!repaired) repaired = partitions_to_wait_for(draft.map, i, true) == 0;
      member.untried =
          !*repaired || std::ranges::any_of(draft.map.partitions, [&](const Partition& each) {
            return std::ranges::count(each.fallback.heirs, i) > 0 && is_closed(draft.map, each);
          });
    }
  }
}

}  // namespace leasehold::control
