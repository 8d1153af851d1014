// A replica set is `copies` members, far enough apart, that hold the same partitions. Each heads
// an even share of them, and has one link for the writes that it passes on. See heads.cc.
//
// Balance comes first. A partition whose holders are not one set is a stray: strays fill a member
// that is left over, and one that is larger than the rest of its set. No promise rests on the sets.
#pragma once

#include "control/planner/draft.h"
#include "control/planner/shares.h"

namespace leasehold::control {

// Fewer members form no sets. They have few links anyway, and a repair has several sources. Sets
// were measured on them only while one member headed all. See journal/cluster/replica-sets.md.
inline constexpr size_t kFewestForSets = 6;

// Ends the sets that have lost a member or are no longer apart, and matches the members that are in
// none. A sound set is broken up only if markedly more can then be held by sets.
void form_replica_sets(PartitionMap& map, const Shares& shares);

// How many other members of that one's set are in the chain.
inline int mates_in(const PartitionMap& map, const std::vector<Copy>& chain, MemberIndex member) {
  const uint16_t set = map.members[member].set;
  return static_cast<int>(std::ranges::count_if(chain, [&](const Copy& copy) {
    return set != 0 && copy.member != member && map.members[copy.member].set == set;
  }));
}

// For each member, the others of its set.
std::vector<std::vector<MemberIndex>> mates_of(const PartitionMap& map);

}  // namespace leasehold::control
