// Invariant: fresh copies take a write only once half of the members have saved a map that names
// them. After a stop of every node, no layer is used until more than half are back.
//
// No member of a stopped chain knows of the fresh copies above it. So if etcd were restored from a
// backup, that whole chain could return, and serve what they had overwritten. But the two halves
// share a member, and one that finds an older map in etcd than its own erases it.
//
// Half may serve their own partitions, and so may the other half, after a restore. Either map may
// then win. So until more are back, no node is admitted, no copy moves and no job changes.
#include "control/planner/draft.h"

namespace leasehold::control {
namespace {

struct Count {
  size_t saved = 0;
  size_t others = 0;  // That are up, or hold data.
};

Count count_who_saved(const Draft& draft, uint32_t epoch) {
  const size_t saved = std::ranges::count_if(draft.map.members, [&](const Member& member) {
    return member.up && draft.has_adopted(member, epoch);
  });
  return {saved, count_up(draft.map) - saved + count_away_with_data(draft.map)};
}

// A process that has run all along would have seen etcd go back.
bool cold_start_is_over(const Draft& draft) {
  const uint32_t epoch = draft.map.cold_since;
  const Count count = count_who_saved(draft, epoch);
  return count.saved > count.others || (count.saved > 0 && count.others < draft.map.copies) ||
         std::ranges::any_of(draft.map.members, [&](const Member& member) {
           return member.up && member.changed < epoch && draft.has_adopted(member, epoch);
         });
}

}  // namespace

// Otherwise the last few nodes of a cluster that is going down would take writes for every
// partition, and their loss would put all of it in doubt.
bool allows_fresh_copies(const PartitionMap& map) {
  return !lacks_quorum(map) && !is_outnumbered(map) && !is_stopped(map);
}

// Half will do once no more are arriving, if the map shows that the rest were ordered to stop.
// Those would have needed more than half to make fresh copies since.
bool allows_reopening(const Draft& draft) {
  if (draft.map.cold_since == 0) return true;
  const Count count = count_who_saved(draft, draft.map.cold_since);
  for (size_t i = 0; i < draft.map.members.size(); ++i) {
    const Member& member = draft.map.members[i];
    if (member.up ? draft.time_in_state(member) < kColdStartWait
                  : !member.stopped && is_in_use(draft.map, i))
      return false;
  }
  return count.saved >= count.others;
}

// Members may vouch for each other's old map without the editor, which then fences nobody, and no
// chain-mate refuses the writes of an only copy. But only one member is ever left out of that.
size_t fewest_to_fence_one_copy(const PartitionMap& map) {
  return is_large_enough_to_leave_one_out(map) ? 2 : 1;
}

void announce_fresh_copies(Draft& draft, PartitionId id) {
  Fallback& fallback = draft.map.partitions[id].fallback;
  fallback.had_fresh_copies = true;
  fallback.announced_in = draft.map.epoch;
  // They lack the writes of any earlier chain of that merge.
  if (fallback.merging != 0) fallback.merging = draft.new_term(id);
}

void count_quorums(Draft& draft) {
  PartitionMap& map = draft.map;
  if (map.cold_since != 0) {
    if (cold_start_is_over(draft)) map.cold_since = 0;
  } else if (draft.situation.editor_is_new && map.members != draft.old.members) {
    map.cold_since = map.epoch;
  }
  std::map<uint32_t, Count> counts;
  for (PartitionId id = 0; id < draft.map.partition_count(); ++id) {
    uint32_t& epoch = map.partitions[id].fallback.announced_in;
    if (epoch == 0) continue;
    if (!counts.contains(epoch)) counts[epoch] = count_who_saved(draft, epoch);
    if (counts[epoch].saved < counts[epoch].others ||
        (is_single(id) && counts[epoch].saved < fewest_to_fence_one_copy(map)))
      continue;
    epoch = 0;
    draft.new_term(id);
  }
}

}  // namespace leasehold::control
