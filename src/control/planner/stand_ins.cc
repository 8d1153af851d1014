// While every copy of a partition is down, a chain above them takes the new writes. Once they are
// back, that chain becomes a layer and is merged into the oldest, so the bulk of the data stays
// where it is. The other way round, full nodes would evict to hold it, only to send it back.
//
// After a loss, the same holds of a chain that is above a merge, and has none of the older data.
//
// If the head of a merge has no room, and no other member can take its place, the merge is turned
// round: that chain gives way too, and is merged into the layer that it was to take in.
#include "base/probe.h"
#include "control/planner/draft.h"

namespace leasehold::control {
namespace {

bool merges_into_a_stand_in(const Partition& partition) {
  return partition.fallback.merging != 0 && !partition.chain.empty() && partition.chain[0].sparse &&
         !has_lost_layer(partition) &&
         std::ranges::any_of(partition.dormant,
                             [](const Layer& layer) { return !layer[0].sparse; });
}

// The merge cannot end without the layer that is down, so it waits there, and not after it has sent
// the older data to a chain that is going to give way.
void put_absent_layer_first(Draft& draft, PartitionId id) {
  Partition& partition = draft.map.partitions[id];
  std::vector<Layer>& dormant = partition.dormant;
  const auto absent =
      std::ranges::find_if(dormant, [&](const Layer& layer) { return !draft.is_back(layer); });
  if (absent == dormant.begin() || dormant[0][0].sparse || partition.single) return;
  std::rotate(dormant.begin(), absent, absent + 1);
  partition.fallback.merging = std::max(partition.fallback.merging, partition.chain[0].since);
  draft.new_term(id);
}

// The chain of a merge has both older and newer entries than its layers. So none may be served
// until all have been compared.
void make_chain_a_layer(Draft& draft, PartitionId id) {
  Partition& partition = draft.map.partitions[id];
  Layer layer;
  for (const Copy& copy : std::exchange(partition.chain, {})) {
    if (is_joining(copy)) {
      set_aside(partition, copy, /*stand_in=*/true);
    } else {
      layer.push_back(at_rest(copy));
    }
  }
  const Term term = draft.new_term(id);
  std::vector<Layer>& dormant = partition.dormant;
  if (partition.fallback.merging == 0) {
    dormant.insert(dormant.begin(), std::move(layer));
  } else {
    LH_PROBE("control.merge_turned_round");
    dormant.push_back(std::move(layer));
    partition.fallback.merging = term;
  }
}

// How many of each member's merges are being turned round, or have been and have yet to end.
std::vector<size_t> count_turning(const PartitionMap& map) {
  std::vector<size_t> counts(map.members.size());
  for (const Partition& partition : map.partitions) {
    if (partition.fallback.merging == 0 || partition.dormant.empty()) continue;
    if (is_giving_way(partition)) {
      ++counts[partition.chain[0].member];
    } else if (partition.fallback.merging != partition.fallback.layered_in &&
               !partition.dormant.back().empty()) {
      ++counts[partition.dormant.back()[0].member];
    }
  }
  return counts;
}

// Each turn fills one more member with a second copy. So a large merge goes back to a holder that
// has refused only if it says that it has room. One whose table the merge has filled says too much.
bool may_head_merge(const Draft& draft, PartitionId id, MemberIndex index) {
  const Member& holder = draft.map.members[index];
  if (holder.full) return false;
  const MemberIndex head = draft.map.partitions[id].chain[0].member;
  if (holder.refusals == 0 || draft.large_size(head, id, head) == 0) return true;
  const uint64_t room = draft.room_of(index);
  return room > 0 && room + draft.large_size(index, id, index) <= holder.memory;
}

}  // namespace

void begin_giving_way(Draft& draft, PartitionId id) {
  for (Copy& copy : draft.map.partitions[id].chain) {
    if (!is_joining(copy)) copy.state = CopyState::kLeaving;
  }
  draft.new_term(id);
}

bool stood_in_unused(const PartitionMap& map, PartitionId id, MemberIndex member,
                     const Presence& node) {
  const Partition& partition = map.partitions[id];
  const auto is_sparse = [&](const Layer& layer) {
    return holds(layer, member) && layer[0].sparse;
  };
  const OldCopy* old = partition.fallback.find(member);
  const bool stood_in =
      old != nullptr ? !old->has_claim() : std::ranges::any_of(partition.dormant, is_sparse);
  return stood_in && node.stopped &&
         !std::ranges::binary_search(node.last_versions, id, {}, &PartitionVersion::partition);
}

bool can_revive_oldest_layer(const Draft& draft, const Partition& partition) {
  return partition.fallback.merging == 0 && partition.fallback.layered_in != 0 &&
         draft.layers_are_back(partition);
}

bool must_give_way(const Draft& draft, const Partition& partition) {
  // The head of a merge leaves with a layer that is overdue. See absent_copies.cc.
  const bool leaves = partition.single && partition.fallback.merging != 0 &&
                      is_giving_way(partition) && !partition.chain[0].sparse;
  return leaves || can_revive_oldest_layer(draft, partition) ||
         (partition.fallback.merging != 0 &&
          (is_giving_way(partition) || merges_into_a_stand_in(partition)) &&
          draft.layers_are_back(partition));
}

// Only the newer layers have versions from `layered_in` on, and they are restored newest first. So
// such an entry can be served as soon as it has come.
void put_oldest_layer_first(Partition& partition) {
  if (partition.dormant.size() == 1) return;
  LH_PROBE("control.stand_ins_merged");
  std::rotate(partition.dormant.begin(), partition.dormant.end() - 1, partition.dormant.end());
  partition.fallback.merging = partition.fallback.layered_in;
}

void retire_stand_in_chains(Draft& draft) {
  for (PartitionId id = 0; id < draft.map.partition_count(); ++id) {
    const Partition& partition = draft.map.partitions[id];
    if (partition.chain.empty()) continue;
    if (!must_give_way(draft, partition)) {
      if (merges_into_a_stand_in(partition)) put_absent_layer_first(draft, id);
    } else if (!is_giving_way(partition)) {
      begin_giving_way(draft, id);
    } else if (std::ranges::all_of(partition.chain, [&](const Copy& copy) {
                 return is_joining(copy) || draft.has_agreed(id, copy);
               })) {
      make_chain_a_layer(draft, id);
    }
  }
}

// What an old copy has may be out of date, so it heads a chain only as the start of a merge. That
// can do without as many holders as could be lost, so the older keys wait for no further member.
void restart_on_old_copies(Draft& draft, PartitionId id) {
  Partition& partition = draft.map.partitions[id];
  Fallback& fallback = partition.fallback;
  std::vector<OldCopy> present;
  std::vector<OldCopy> away;
  std::vector<Copy> takers;
  for (const OldCopy& old : fallback.old_copies) {
    const bool up = draft.map.members[old.member].up;
    if (up && old.stopped_in != 0) return;  // It has yet to say what it had.
    // What a fill has brought may be too much to merge.
    if (up && (!old.sparse || draft.map.members[old.member].refusals > 0)) return;
    (up ? present : away).push_back(old);
    takers.push_back({.member = old.member});
  }
  for (const Layer& layer : partition.dormant) {
    if (!draft.is_back(layer)) continue;
    if (!layer[0].sparse) return;
    std::ranges::copy(layer, std::back_inserter(takers));
  }
  if (!fallback.covers() || away.size() > fallback.margin || has_lost_layer(partition) ||
      count_apart(draft.map, takers, fallback.spread, std::bind_front(&Draft::is_up, &draft)) <
          draft.map.copies_of(partition))
    return;
  LH_PROBE("control.restarted_on_old_copies");
  draft.new_term(id);
  fallback.old_copies = std::move(present);
  fall_back(partition);
  fallback.old_copies = std::move(away);
  std::stable_partition(partition.dormant.begin(), partition.dormant.end(),
                        std::bind_front(&Draft::is_back, &draft));
  announce_fresh_copies(draft, id);
}

// A few at a time, since each needs room at both ends until it is done, and then frees some for
// the rest.
void turn_merges_round(Draft& draft, const std::vector<PartitionId>& stuck) {
  if (stuck.empty()) return;
  PartitionMap& map = draft.map;
  const size_t limit = 1 + size_t{kPartitions} * map.copies / map.members.size() / 32;
  std::vector<size_t> turning = count_turning(map);
  for (const PartitionId id : stuck) {
    Partition& partition = map.partitions[id];
    const MemberIndex head = partition.chain[0].member;
    const auto has_room = [&](const Copy& copy) { return may_head_merge(draft, id, copy.member); };
    if (turning[head] >= limit || !draft.layers_are_back(partition) ||
        !std::ranges::all_of(partition.dormant[0], has_room))
      continue;
    ++turning[head];
    note_full(map.members[head]);
    for (Copy& holder : partition.dormant[0]) holder.sparse = false;  // It is to have all.
    begin_giving_way(draft, id);
  }
}

}  // namespace leasehold::control
