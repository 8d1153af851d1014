// When the wait for a single partition's layer ends, that layer becomes an absent copy. The
// partition goes on as if it were whole, and its chain records what is removed meanwhile: see
// replication/removal_record.h. If the node returns, its copy is a layer again, and is merged.
//
// Invariant: an absent copy is served only after all that is newer has been merged into it. So it
// waits for the newer absent copies, and is lost with any of them, or with the chain. Copies that
// left in one term are in no order, and come back together.
#include "control/planner/absent_copies.h"

#include <span>

#include "base/probe.h"

namespace leasehold::control {
namespace {

std::span<const AbsentCopy> newest_of(const Partition& partition) {
  return {std::ranges::find(partition.absent, partition.absent_before(), &AbsentCopy::left_in),
          partition.absent.end()};
}

void lose_up_to(Draft& draft, PartitionId id, Term left_in, Loss why) {
  if (why == Loss::kRecordFull) LH_PROBE("single.lost_to_a_full_record");
  LH_PROBE("single.absent_copy_lost");
  Partition& partition = draft.map.partitions[id];
  std::erase_if(partition.absent, [&](const AbsentCopy& copy) { return copy.left_in <= left_in; });
  partition.lost_in = std::max(partition.lost_in, left_in);
  draft.new_term(id);
}

// A move may have ended with two holders, and a joiner has nothing that a holder lacks.
void drop_spare_copies(Draft& draft, PartitionId id,
                       absl::FunctionRef<bool(MemberIndex)> is_overdue) {
  Partition& partition = draft.map.partitions[id];
  const auto is_spare = [&](const auto& copy) {
    return is_overdue(copy.member) && !holds(partition.chain, copy.member);
  };
  size_t dropped = std::erase_if(partition.fallback.old_copies, is_spare);
  for (Layer& layer : partition.dormant) {
    if (std::ranges::any_of(layer, std::bind_front(&Draft::is_up, &draft)))
      dropped += std::erase_if(layer, is_spare);
  }
  if (dropped > 0) draft.new_term(id);
}

bool leaves_a_member_for_the_chain(const PartitionMap& map, const Partition& partition,
                                   std::span<const Layer> leaving) {
  for (size_t i = 0; i < map.members.size(); ++i) {
    const auto is_holder = [i](const Layer& layer) { return holds(layer, i); };
    if (map.members[i].up && partition.absent_on(map.members[i].id) == nullptr &&
        std::ranges::none_of(leaving, is_holder))
      return true;
  }
  return false;
}

void make_absent(Draft& draft, PartitionId id, size_t staying) {
  LH_PROBE("single.member_overdue");
  Partition& partition = draft.map.partitions[id];
  const Term term = draft.new_term(id);
  for (; partition.dormant.size() > staying; partition.dormant.pop_back()) {
    for (const Copy& holder : partition.dormant.back())
      partition.absent.push_back({draft.map.members[holder.member].id, holder.since, term});
  }
  set_aside_returned(partition);
  partition.fallback.old_copies.clear();
  partition.fallback.merging = 0;
  partition.fallback.layered_in = staying == 0 ? 0 : term;
  if (staying == 0) return;
  for (Copy& holder : partition.dormant.back()) holder.sparse = false;
  if (must_give_way(draft, partition)) begin_giving_way(draft, id);
}

// The chain has had every write since they left. It gives way to them, as any stand-in does.
void make_layers(Draft& draft, PartitionId id) {
  LH_PROBE("single.absent_copy_returned");
  Partition& partition = draft.map.partitions[id];
  const std::span<const AbsentCopy> returned = newest_of(partition);
  for (const AbsentCopy& copy : returned)
    partition.dormant.push_back({{.member = *draft.map.find(copy.node), .since = copy.since}});
  (returned.size() == 1 ? partition.fallback.layered_in : partition.fallback.merging) =
      partition.absent_before();
  partition.absent.resize(partition.absent.size() - returned.size());
  partition.chain[0].sparse = true;
  draft.new_term(id);
}

// A node that is listed again has come as a new member, whose segment nobody has looked into.
std::optional<Loss> loss_of(const Draft& draft, const Absentee& absentee, const Presence* node,
                            PartitionId id) {
  if (draft.situation.forgets(absentee.id)) return Loss::kForgotten;
  if (node == nullptr || node->member.incarnation == absentee.incarnation) return std::nullopt;
  if (!node->ancestry.continues({.incarnation = absentee.incarnation,
                                 .boots = absentee.boots,
                                 .progress = absentee.progress}))
    return Loss::kOldSnapshot;
  if (std::ranges::binary_search(node->damage.partitions, id)) return Loss::kDamaged;
  return std::nullopt;
}

bool has_absent_copies(const PartitionMap& map, NodeId node) {
  return map.partitions.any([node](const Partition& each) { return each.absent_on(node); });
}

void review_absentees(Draft& draft) {
  PartitionMap& map = draft.map;
  std::erase_if(map.absentees, [&](const Absentee& absentee) {
    const std::optional<MemberIndex> index = map.find(absentee.id);
    const bool is_back = index && map.members[*index].up;
    const Presence* node = is_back ? draft.presence(map.members[*index]) : nullptr;
    const auto is_held = [&](const Partition& each) { return each.absent_on(absentee.id); };
    for (const PartitionId id : map.partitions.where(is_held)) {
      if (const std::optional<Loss> why = loss_of(draft, absentee, node, id))
        lose_absent_copy(draft, id, absentee.id, *why);
    }
    return is_back || !has_absent_copies(map, absentee.id);
  });
}

}  // namespace

void lose_absent_copy(Draft& draft, PartitionId id, NodeId node, Loss why) {
  if (const AbsentCopy* copy = draft.map.partitions[id].absent_on(node))
    lose_up_to(draft, id, copy->left_in, why);
}

void lose_absent_copies(Draft& draft, PartitionId id, Loss why) {
  if (const Term newest = draft.map.partitions[id].absent_before())
    lose_up_to(draft, id, newest, why);
}

// A layer has the record of removals for those beneath it, so they leave with it. In a merge each
// has a part of the record for every other, and so has the head, unless it only stands in.
void go_on_without(Draft& draft, PartitionId id, absl::FunctionRef<bool(MemberIndex)> is_overdue) {
  Partition& partition = draft.map.partitions[id];
  drop_spare_copies(draft, id, is_overdue);
  auto first = std::ranges::find_if(partition.dormant, [&](const Layer& layer) {
    return std::ranges::all_of(layer, is_overdue, &Copy::member);
  });
  if (first == partition.dormant.end() || has_lost_layer(partition)) return;
  const bool merges = partition.fallback.merging != 0;
  if (merges) first = partition.dormant.begin();
  std::vector<Layer> leaving(first, partition.dormant.end());
  const bool chain_leaves = merges && !partition.chain.empty() && !partition.chain[0].sparse;
  if (chain_leaves) leaving.push_back(partition.chain);
  if (!leaves_a_member_for_the_chain(draft.map, partition, leaving)) return;
  if (!chain_leaves) {
    make_absent(draft, id, first - partition.dormant.begin());
  } else if (!is_giving_way(partition)) {
    begin_giving_way(draft, id);
  }
}

void note_absentee(PartitionMap& map, const Member& member) {
  if (!is_candidate(member) && has_absent_copies(map, member.id))
    map.absentees.push_back({member.id, member.incarnation, member.boots, member.progress});
}

bool has_returned_copies(const PartitionMap& map, const Partition& partition) {
  const auto is_up = [&](const AbsentCopy& copy) {
    const std::optional<MemberIndex> index = map.find(copy.node);
    return index && map.members[*index].up;
  };
  return !partition.absent.empty() && std::ranges::all_of(newest_of(partition), is_up);
}

void review_absent_copies(Draft& draft) {
  review_absentees(draft);
  PartitionMap& map = draft.map;
  for (PartitionId id = kPartitions; id < map.partition_count(); ++id) {
    Partition& partition = map.partitions[id];
    if (partition.absent.empty() || !partition.dormant.empty()) continue;
    // A joiner that has kept an old copy would be sent no tombstones.
    if (set_aside_returned(partition)) draft.new_term(id);
    if (!is_at_rest(map, partition) || partition.term != draft.old.partitions[id].term) continue;
    if (has_returned_copies(map, partition)) {
      if (!lacks_quorum(map)) make_layers(draft, id);
    } else if (draft.old.partitions[id].no_room) {
      lose_absent_copies(draft, id, Loss::kRecordFull);
    }
  }
}

}  // namespace leasehold::control
