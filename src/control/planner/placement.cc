// Brings every chain up to strength. Repair has no limit on copies in flight,
// since a short chain takes no writes; the data plane paces the bytes.
#include "base/probe.h"
#include "control/planner/ledger.h"

namespace leasehold::control {
namespace {

using Fit = Ledger::Fit;

bool enough_stay(const Draft& draft, PartitionId id) {
  return are_enough(draft.map, draft.map.partitions[id],
                    [](const Copy& copy) { return !copy.replaced; });
}

// A revival on a registration that has outlived its process would leave the partition waiting for
// a dead holder, though another is up.
bool holders_have_answered(const Draft& draft) {
  const auto answered = [&](const Copy& copy) {
    const Member& member = draft.map.members[copy.member];
    return !member.up || draft.has_adopted(member, member.changed);
  };
  const Partitions& partitions = draft.map.partitions;
  return std::all_of(partitions.begin(), partitions.end(), [&](const Partition& each) {
    return !each.chain.empty() || std::ranges::all_of(each.dormant, [&](const Layer& layer) {
      return std::ranges::all_of(layer, answered);
    });
  });
}

// The holder that came first, and not to stand in, is likely to have most, and the others to have
// no room for it. In that order, no entry can be served before the merge ends.
void begin_merge_on_first_holder(Draft& draft, PartitionId id) {
  Partition& partition = draft.map.partitions[id];
  const auto up_since = [&](const Layer& layer) {
    Term since = kMaxTerm;
    for (const Copy& holder : layer) {
      if (speaks_for_layer(draft.map, holder)) since = std::min(since, holder.since);
    }
    return since;
  };
  const auto first = std::ranges::min_element(partition.dormant, {}, [&](const Layer& layer) {
    return std::tuple(up_since(layer) == kMaxTerm, layer[0].sparse, up_since(layer));
  });
  if (first == partition.dormant.begin() || up_since(partition.dormant[0]) == kMaxTerm) return;
  LH_PROBE("control.merge_began_on_first_holder");
  std::rotate(partition.dormant.begin(), first, first + 1);
  partition.fallback.merging = draft.new_term(id);
}

// A fresh chain is worth starting if it can take writes.
bool has_members_for_fresh_chain(const Draft& draft, const Ledger& ledger, PartitionId id) {
  const PartitionMap& map = draft.map;
  const size_t copies = map.copies_of(map.partitions[id]);
  size_t free = 0;
  for (size_t i = 0; i < map.members.size() && free < copies; ++i) {
    free += ledger.fits(id, i, Fit::kEvenIfCut, {}) ? 1 : 0;
  }
  const std::vector<OldCopy>& old = map.partitions[id].fallback.old_copies;
  const size_t returning = std::count_if(
      old.begin(), old.end(), [&](const OldCopy& copy) { return map.members[copy.member].up; });
  return free > 0 && free + returning >= copies;
}

// While the merge of a single partition lacks a layer, a fresh chain stands in, which can go on
// alone if that stays away. If no member is left for one, a holder heads the merge, and records
// removals.
bool may_begin_short_merge(Draft& draft, const Ledger& ledger, PartitionId id) {
  Partition& partition = draft.map.partitions[id];
  const auto back =
      std::ranges::find_if(partition.dormant, std::bind_front(&Draft::is_back, &draft));
  if (!partition.chain.empty() || back == partition.dormant.end() || has_lost_layer(partition) ||
      !allows_fresh_copies(draft.map) || has_members_for_fresh_chain(draft, ledger, id))
    return false;
  for (Copy& holder : *back) holder.sparse = false;
  std::rotate(partition.dormant.begin(), back, back + 1);
  announce_fresh_copies(draft, id);
  return true;
}

// Gives a layer to a holder that speaks for it: as the chain if there is none, else to restore.
// Holders may differ in the writes that were in flight, so only one is revived: the last in their
// chain, since it has no write that the others lack.
void wake_layer(Draft& draft, Ledger& ledger, PartitionId id) {
  Partition& partition = draft.map.partitions[id];
  // The outage ends here, though its merge may take long.
  if (partition.chain.empty() && draft.layers_are_back(partition))
    partition.fallback.had_fresh_copies = false;
  if (partition.chain.empty() && can_revive_oldest_layer(draft, partition))
    put_oldest_layer_first(partition);
  // One that has just been turned round begins where it must.
  if (partition.chain.empty() && partition.fallback.merging != 0 && !has_lost_layer(partition) &&
      (draft.old.partitions[id].chain.empty() || partition.dormant[0][0].sparse))
    begin_merge_on_first_holder(draft, id);
  if (partition.single && partition.fallback.merging != 0 && !draft.layers_are_back(partition) &&
      !may_begin_short_merge(draft, ledger, id))
    return;
  while (!partition.dormant.empty()) {
    Layer& layer = partition.dormant.front();
    const auto speaks = std::bind_front(speaks_for_layer, std::cref(draft.map));
    auto holder = std::find_if(layer.rbegin(), layer.rend(), [&](const Copy& copy) {
      return speaks(copy) && !has_another_secret(draft, draft.map.members[copy.member]);
    });
    if (holder == layer.rend()) holder = std::find_if(layer.rbegin(), layer.rend(), speaks);
    if (holder == layer.rend() || (!partition.chain.empty() && speaks(layer.front()))) return;
    draft.new_term(id);
    if (!partition.chain.empty()) return std::iter_swap(layer.begin(), holder);
    LH_PROBE("control.layer_revived");
    ledger.change(id, [&](auto& chain) {
      chain = {*holder};
      retire_layer(partition);
    });
  }
}

// Whether the newest layer waits for no member but those that are being readmitted, or are due
// back from an ordered stop. The merge of a single partition needs all its layers.
bool is_about_to_reopen(const Draft& draft, Partition partition) {
  if (!partition.single || partition.fallback.merging == 0) partition.dormant.resize(1);
  return !has_lost_layer(partition) &&
         std::ranges::all_of(absent_from_last_chains(draft.map, partition), [&](MemberIndex index) {
           const Member& member = draft.map.members[index];
           return (draft.running(member.id) != nullptr && !member.shunned) ||
                  (member.stopped && member.awaited());
         });
}

// Above layers, only one chain is started in an outage. A single partition may have more, since one
// fault stops each, and no prefix can be removed while it has none.
bool may_start_chain(const Draft& draft, const Partition& partition) {
  return partition.dormant.empty() || ((partition.single || !partition.fallback.had_fresh_copies) &&
                                       !is_about_to_reopen(draft, partition));
}

// An old copy needs little sent to it, and no more room. But above a layer it cannot be checked,
// and so would stay a joiner.
std::optional<MemberIndex> next_recruit(const Draft& draft, Ledger& ledger, PartitionId id,
                                        Fit fit) {
  const Partition& partition = draft.map.partitions[id];
  const auto heir = ledger.pick_heir(id);
  if (partition.chain.empty()) return heir ? heir : ledger.pick(id, fit);
  const auto old = ledger.pick_old(id, std::max(fit, Fit::kEvenIfFull));
  if (old && partition.dormant.empty() && partition.fallback.find(*old)->has_claim()) return old;
  const auto member = heir ? heir : ledger.pick(id, fit);
  return member ? member : old;
}

void recruit(Draft& draft, Ledger& ledger, PartitionId id, bool fresh_copies) {
  if (enough_stay(draft, id)) return;
  Partition& partition = draft.map.partitions[id];
  bool fresh = partition.chain.empty();
  if (!fresh_copies && !partition.dormant.empty() && (fresh || partition.chain[0].sparse)) return;
  if (fresh && !may_start_chain(draft, partition)) return;
  if (fresh && !has_members_for_fresh_chain(draft, ledger, id)) {
    if (!partition.dormant.empty())
      ledger.change(id, [&](auto& /*chain*/) { restart_on_old_copies(draft, id); });
    return;
  }
  // A copy that was on its way out already has the data, but may be beside its successor.
  ledger.change(id, [&](auto& each) {
    for (Copy& copy : each)
      copy.replaced &= ledger.is_crowded(id, copy.member, {}, Fit::kEvenIfCrowded);
  });
  for (const Fit fit :
       {Fit::kGood, Fit::kEvenIfFull, Fit::kEvenIfCrowded, Fit::kEvenIfDraining, Fit::kEvenIfCut}) {
    while (!enough_stay(draft, id)) {
      const auto member = next_recruit(draft, ledger, id, fit);
      if (!member) break;
      fresh &= partition.fallback.find(*member) == nullptr;
      if (fresh && !partition.dormant.empty()) announce_fresh_copies(draft, id);
      ledger.append(id, *member, fresh ? CopyState::kInSync : CopyState::kJoining);
    }
  }
}

// Each was the emptiest in its turn, but the last few partitions may have had little choice. Those
// that this edit adds have no data yet, so they can be changed at no cost.
void even_out_new_stand_ins(Draft& draft, Ledger& ledger) {
  for (PartitionId id = ledger.first(); id < ledger.end(); ++id) {
    const Partition& partition = draft.map.partitions[id];
    if (partition.term == draft.old.partitions[id].term || partition.chain.empty() ||
        !fill_is_put_off(draft.map, partition))
      continue;
    const Copy last = partition.chain.back();
    if (!is_joining(last) || last.since != partition.term || partition.no_room ||
        partition.fallback.find(last.member) != nullptr || !partition.fallback.heirs.empty() ||
        std::ranges::any_of(draft.old.partitions[id].chain, is_joining))
      continue;
    const auto other = ledger.pick(id, Fit::kGood, last.member);
    if (!other || ledger.excess(last.member) - ledger.excess(*other) < 2) continue;
    ledger.change(id, [](auto& chain) { chain.pop_back(); });
    ledger.append(id, *other, CopyState::kJoining);
  }
}

// Joiners that stood in for a member make way once it is back, since it lacks less than they do, or
// once its heir has come, which has the room. If it is waited for no longer, they make way for a
// member that is much emptier.
void relieve_stand_ins(Draft& draft, Ledger& ledger, PartitionId id) {
  const Partition& partition = draft.map.partitions[id];
  const std::vector<Copy>& chain = partition.chain;
  const auto in_sync = std::find_if(chain.begin(), chain.end(), is_joining) - chain.begin();
  if (in_sync == std::ssize(chain) || in_sync >= draft.map.copies_of(partition) || chain[0].sparse)
    return;
  // The chain may be about to stop, and only a joiner with no old copy can carry it on.
  if (std::none_of(chain.begin(), chain.begin() + in_sync, std::bind_front(&Draft::is_up, &draft)))
    return;
  const auto claim_of = [&](MemberIndex member) {
    const OldCopy* old = partition.fallback.find(member);
    return old != nullptr && old->has_claim() ? old : nullptr;
  };
  const bool wait_is_over = fill_is_put_off(draft.old, draft.old.partitions[id]) &&
                            !fill_is_put_off(draft.map, partition);
  for (const Copy& joiner : std::vector(chain.begin() + in_sync, chain.end())) {
    const auto picked =
        partition.dormant.empty() ? ledger.pick_old(id, Fit::kGood, joiner.member) : std::nullopt;
    const OldCopy* back = picked ? claim_of(*picked) : nullptr;
    const OldCopy* own = claim_of(joiner.member);
    const bool inherits = std::ranges::count(partition.fallback.heirs, joiner.member) > 0;
    const bool is_stranger = own == nullptr && !inherits;
    if ((back != nullptr && back->since < (own != nullptr ? own->since : joiner.since)) ||
        (is_stranger && ledger.pick_heir(id, joiner.member))) {
      LH_PROBE("control.stand_in_relieved");
      ledger.set_aside(id, joiner);
    } else if (wait_is_over && back == nullptr && is_stranger) {
      const auto other = ledger.pick(id, Fit::kGood, joiner.member);
      if (!other || ledger.lasting_excess(joiner.member) - ledger.lasting_excess(*other) < 2)
        continue;
      ledger.set_aside(id, joiner);
      ledger.append(id, *other, CopyState::kJoining);
    }
  }
}

// Only the first joiner is filled. One that is back with its old copy lacks least and needs no
// room, so it must not wait behind another's stand-in. Those join again behind it, with what they
// have.
void put_returned_first(Draft& draft, Ledger& ledger, PartitionId id) {
  const Partition& partition = draft.map.partitions[id];
  const std::vector<Copy>& chain = partition.chain;
  if (!partition.dormant.empty()) return;
  const auto first = std::ranges::find_if(chain, is_joining);
  const auto best = std::ranges::min_element(first, chain.end(), {}, [&](const Copy& joiner) {
    const OldCopy* old = partition.fallback.find(joiner.member);
    if (old != nullptr && old->has_claim()) return old->since;
    const bool inherits = std::ranges::count(partition.fallback.heirs, joiner.member) > 0;
    return inherits && &joiner == &*first && !partition.no_room ? 0 : kMaxTerm;
  });
  for (const Copy& joiner : std::vector(first, best)) {
    ledger.set_aside(id, joiner);
    ledger.append(id, joiner.member, CopyState::kJoining);
  }
}

// A joiner with no room is dropped if its move was only for balance, or if another can stand in.
void reroute(Draft& draft, Ledger& ledger, PartitionId id) {
  Partition& partition = draft.map.partitions[id];
  if (partition.term != draft.old.partitions[id].term) return;
  const std::vector<Copy>& chain = partition.chain;
  const auto first_joiner = std::ranges::find_if(chain, is_joining);
  const Copy full = *first_joiner;
  const MemberIndex joiner = full.member;
  const bool optional = std::any_of(chain.begin(), chain.end(), [&](const Copy& copy) {
    return copy.replaced && ledger.takes_copies(copy.member);
  });
  // An old copy may fit on a full node, since it is there already. Two of them must not take turns.
  const bool returned = partition.fallback.find(joiner) != nullptr;
  auto other = optional ? std::nullopt
                        : ledger.pick_old(id, returned ? Fit::kGood : Fit::kEvenIfFull, joiner);
  if (!optional && !other) {
    // Each node that a large partition is tried on evicts for it, and keeps the part that fitted.
    const MemberIndex source = std::prev(first_joiner)->member;
    const auto room = [&](MemberIndex member) { return draft.large_size(source, id, member); };
    other = ledger.pick(id, Fit::kGood, joiner, room);
    // If every member is full, each makes room at its own pace. The last to say so must not be left
    // with all of the repair.
    if (!other || (room(source) == 0 && ledger.incoming(*other) >= ledger.incoming(joiner) &&
                   ledger.excess(*other) >= ledger.excess(joiner)))
      return;
  }
  LH_PROBE("control.full_joiner_dropped");
  ledger.change(id, [&](auto& /*chain*/) { std::erase(partition.fallback.heirs, joiner); });
  ledger.set_aside(id, full);
  if (other) ledger.append(id, *other, CopyState::kJoining);
}

// A merge needs what its head has, and at most its layer's size more. Each member that it is tried
// on evicts for it, and keeps what fitted until the merge ends. So if none is sure to have room,
// only the one with the most is tried: the head that fails there is too large for all the others.
std::optional<MemberIndex> pick_for_merge(const Draft& draft, Ledger& ledger, PartitionId id) {
  const Partition& partition = draft.map.partitions[id];
  const MemberIndex head = partition.chain[0].member;
  const std::optional<MemberIndex> restorer = restorer_of(draft.map, partition);
  const auto bounds = [&](MemberIndex member) {
    const uint64_t merged = draft.large_size(head, id, member);
    const uint64_t layer = restorer ? draft.large_size(*restorer, id, member) : 0;
    return std::pair(std::max(merged, layer), merged + layer);
  };
  uint64_t most = 0;
  for (size_t i = 0; i < draft.map.members.size(); ++i) {
    if (ledger.fits(id, i, Fit::kGood, head) && draft.room_of(i) >= bounds(i).first)
      most = std::max(most, draft.room_of(i));
  }
  return ledger.pick(id, Fit::kGood, head, [&](MemberIndex member) {
    const auto [least, sure] = bounds(member);
    return std::clamp(most, least, sure);
  });
}

// Until a merge ends, older keys cannot be read, and so may never make room for it. If the head has
// none, the partition moves to a member that has, and the merge goes on there. False if there is
// no such member.
bool relieve_full_head(Draft& draft, Ledger& ledger, PartitionId id) {
  const Partition& partition = draft.map.partitions[id];
  if (!is_stuck_merge(partition) || partition.chain.empty() ||
      std::ranges::any_of(partition.chain, &Copy::replaced))
    return true;
  const MemberIndex head = partition.chain[0].member;
  if (draft.timers.age(Timers::Kind::kNoRoom, id, partition.term) < kMergeRoomWait ||
      !ledger.can_give(head))
    return true;
  const auto receiver = pick_for_merge(draft, ledger, id);
  if (!receiver) return false;
  LH_PROBE("control.full_head_relieved");
  note_full(draft.map.members[head]);
  ledger.change(id, [&](auto& chain) {
    set_aside_returned(draft.map.partitions[id]);  // Only the first joiner is filled.
    chain[0].replaced = true;
  });
  ledger.append(id, *receiver, CopyState::kJoining);
  return true;
}

// Whether members outside the chain are soon to take their copies back. They look emptier than they
// are until then, and full nodes would evict for the moves that evened that out.
bool awaits_holders(const Draft& draft, const Partition& partition) {
  const auto is_awaited = [&](MemberIndex member) { return draft.map.members[member].awaited(); };
  return fill_is_put_off(draft.map, partition) ||
         (!partition.dormant.empty() && !partition.no_room && !has_lost_layer(partition) &&
          std::ranges::all_of(absent_from_last_chains(draft.map, partition), is_awaited));
}

void place_copies_from(Draft& draft, PartitionId first) {
  Ledger ledger(draft, first);
  for (const PartitionId id : draft.stuck) {
    if (is_single(id) == is_single(first)) reroute(draft, ledger, id);
  }
  const bool may_revive = holders_have_answered(draft);
  for (PartitionId id = ledger.first(); id < ledger.end(); ++id) {
    if (may_revive || !draft.map.partitions[id].chain.empty()) wake_layer(draft, ledger, id);
  }
  const bool fresh_copies = allows_fresh_copies(draft.map);
  bool awaiting = false;
  std::vector<PartitionId> stuck_merges;
  for (PartitionId turn = 0; turn < kPartitions; ++turn) {
    const PartitionId id = is_single(first) ? first + shard_by_shard(turn) : turn;
    go_round_an_obstacle(draft, ledger, id);
    relieve_stand_ins(draft, ledger, id);
    recruit(draft, ledger, id, fresh_copies);
    put_returned_first(draft, ledger, id);
    if (!relieve_full_head(draft, ledger, id)) stuck_merges.push_back(id);
    awaiting |= awaits_holders(draft, draft.map.partitions[id]);
  }
  even_out_new_stand_ins(draft, ledger);
  turn_merges_round(draft, stuck_merges);
  if (draft.membership_has_settled() && !awaiting && !lacks_quorum(draft.map))
    is_single(first) ? start_single_moves(draft, ledger) : start_moves(draft, ledger);
}

}  // namespace

void place_copies(Draft& draft) {
  place_copies_from(draft, 0);
  if (draft.map.has_singles()) place_copies_from(draft, kPartitions);
}

}  // namespace leasehold::control
