// How copies advance and leave. Every acknowledged write that is not counted as lost is on each
// in-sync copy of the chain, or on each holder of one dormant layer.
#include "base/probe.h"
#include "control/planner/rounds.h"
#include "control/planner/sponsors.h"

namespace leasehold::control {
namespace {

using Held = const std::bitset<kAllPartitions>&;

// The first joiner, if `member` is the copy that fills it.
Copy* filled_by(Partition& partition, MemberIndex member) {
  const auto joiner = std::find_if(partition.chain.begin(), partition.chain.end(), is_joining);
  if (joiner == partition.chain.begin() || joiner == partition.chain.end()) return nullptr;
  if (partition.fallback.unchecked(joiner->member)) return nullptr;
  return std::prev(joiner)->member == member ? &*joiner : nullptr;
}

bool restores(const Partition& partition, MemberIndex member) {
  return !partition.chain.empty() && !partition.dormant.empty() && !has_lost_layer(partition) &&
         partition.dormant.front().front().member == member;
}

void apply_reports_on_old_copies(Draft& draft, MemberIndex from, const Report& report, Held held) {
  for (const PartitionTerm& claim : report.checked) {
    if (!is_current(draft, claim) || held[claim.partition]) continue;
    for (OldCopy& old : draft.map.partitions[claim.partition].fallback.old_copies) {
      if (old.member != from) continue;
      old.checked = true;
      draft.new_term(claim.partition);
    }
  }
}

void apply_report(Draft& draft, MemberIndex from, const Report& report, Held held) {
  PartitionMap& map = draft.map;
  for (const PartitionTerm& claim : report.filled) {
    if (!is_current(draft, claim) || held[claim.partition]) continue;
    // An empty partition is filled without a word from the joiner, which may be dead.
    Copy* joiner = filled_by(map.partitions[claim.partition], from);
    if (joiner != nullptr && draft.has_agreed(claim.partition, *joiner) &&
        !donor_is_out_of_place(map, map.partitions[claim.partition])) {
      joiner->state = CopyState::kInSync;
      joiner->sparse = std::prev(joiner)->sparse;
      std::erase_if(map.partitions[claim.partition].fallback.old_copies,
                    [joiner](const OldCopy& old) { return old.member == joiner->member; });
      Member& receiver = map.members[joiner->member];
      if (!receiver.full) receiver.refusals = 0;
      draft.new_term(claim.partition);
    }
  }
  for (const PartitionTerm& claim : report.restored) {
    if (!is_current(draft, claim) || !restores(map.partitions[claim.partition], from)) continue;
    LH_PROBE("control.layer_restored");
    retire_layer(map.partitions[claim.partition]);
    draft.new_term(claim.partition);
  }
  for (const PartitionTerm& claim : report.no_room) {
    if (!is_current(draft, claim)) continue;
    Partition& partition = map.partitions[claim.partition];
    partition.no_room = true;
    if (const Copy* joiner = filled_by(partition, from)) {
      note_full(map.members[joiner->member]);
      draft.stuck.push_back(claim.partition);
    } else if (restores(partition, from) && partition.fallback.merging == 0 &&
               set_aside_returned(partition)) {
      // Its room may be taken by removed values, which it cannot find until the restore ends.
      // A merge passes it over instead.
      draft.new_term(claim.partition);
    }
  }
}

// Whether a member is down, and can no longer be answering under an older map.
bool is_fenced(const Draft& draft, const Member& member) {
  const bool out_of_time = has_run_out_of_time(draft, member);
  if (member.up || member.changed == draft.map.epoch) return false;
  const Presence* node = draft.presence(member);
  // One that is back as it was keeps its copies.
  if (node != nullptr && node == draft.running(member.id) && !member.shunned) return false;
  return out_of_time || draft.ended.contains(member.incarnation) ||
         draft.has_adopted(member, member.changed) || (node != nullptr && node->stopped);
}

// A node that departs answers no reads, and has just heard from the copies that stay. Any one of
// those keeps it from having a write acknowledged in its old term.
bool loses_only_departing(const Draft& draft, const std::vector<Copy>& chain) {
  if (draft.situation.editor_is_new ||
      std::ranges::all_of(chain, std::bind_front(&Draft::is_up, &draft)))
    return false;
  bool one_serves = false;
  for (const Copy& copy : chain) {
    const Presence* node = draft.presence(draft.map.members[copy.member]);
    if (node == nullptr || !(draft.is_up(copy) || (node->evidence.departing && !node->stopped)))
      return false;
    one_serves |= draft.is_up(copy) && !is_joining(copy);
  }
  return one_serves;
}

// The dead are dropped only in favour of a copy that is known to have outlived them. Otherwise, of
// two that died together, the one noticed last would be left as the only holder.
bool may_drop(const Draft& draft, const std::vector<Copy>& chain, const std::vector<bool>& fenced) {
  uint32_t marked = 0;
  for (const Copy& copy : chain) {
    if (draft.is_up(copy)) continue;
    if (!fenced[copy.member]) return false;
    marked = std::max(marked, draft.map.members[copy.member].changed);
  }
  if (marked == 0) return false;
  const auto survivor =
      std::find_if(chain.begin(), chain.end(), [&](const Copy& copy) { return draft.is_up(copy); });
  return survivor == chain.end() || draft.has_adopted(draft.map.members[survivor->member], marked);
}

// The in-sync copies become a layer. The joiners that are up may go on above it, as fresh copies.
// That of a single partition may not: it has parts of items, and would be left with only those.
void stop_chain(Draft& draft, PartitionId id, bool may_go_on) {
  LH_PROBE("control.layer_made");
  Partition& partition = draft.map.partitions[id];
  Fallback& fallback = partition.fallback;
  const bool put_off = fill_is_put_off(draft.map, partition);
  const Term term = draft.new_term(id);
  Layer stopped;
  for (const Copy& copy : std::exchange(partition.chain, {})) {
    if (!is_joining(copy)) {
      stopped.emplace_back(at_rest(copy)).stopped_in = term;
      continue;
    }
    const std::optional<Version> version = draft.last_version(copy.member, id);
    if (version) note_joiners_version(stopped, copy.since, *version);
    // What one that has returned holds may be out of date, so it cannot be the head.
    const bool is_fresh = fallback.find(copy.member) == nullptr;
    if (version && is_fresh && may_go_on && !fallback.had_fresh_copies && !partition.single) {
      partition.chain.push_back(copy);
    } else if (OldCopy& old = set_aside(partition, copy, put_off); !version && old.left_in == 0) {
      old.joined_in = copy.since;
      old.stopped_in = term;
    }
  }
  for (OldCopy& old : fallback.old_copies) {
    if (std::exchange(old.left_in, 0) != 0) old.stopped_in = term;
  }
  if (partition.dormant.empty()) fallback.layered_in = term;
  partition.dormant.insert(partition.dormant.begin(), std::move(stopped));
  if (partition.chain.empty()) return;
  partition.chain.front().state = CopyState::kInSync;
  partition.chain.front().sparse = true;
  announce_fresh_copies(draft, id);
}

void drop_from(Draft& draft, PartitionId id) {
  Partition& partition = draft.map.partitions[id];
  const bool put_off = fill_is_put_off(draft.map, partition);
  std::erase_if(partition.chain, [&](const Copy& copy) {
    if (!draft.is_up(copy)) set_aside(partition, copy, is_joining(copy) && put_off);
    return !draft.is_up(copy);
  });
  draft.new_term(id);
}

bool enough_stay_in_sync(const Draft& draft, const Partition& partition) {
  return are_enough(draft.map, partition, [&](const Copy& copy) {
    return !copy.replaced && !is_joining(copy) && draft.is_up(copy);
  });
}

}  // namespace

void apply_reports(Draft& draft) {
  const std::bitset<kAllPartitions> held = fills_held_back(draft);
  for (size_t i = 0; i < draft.map.members.size(); ++i) {
    const Presence* node = draft.presence(draft.map.members[i]);
    if (node == nullptr) continue;
    apply_report(draft, i, node->report, held);
    apply_reports_on_old_copies(draft, i, node->report, held);
  }
}

void drop_down_copies(Draft& draft) {
  std::vector<bool> fenced;
  for (const Member& member : draft.map.members) {
    fenced.push_back(is_fenced(draft, member));
  }
  const bool fresh_copies = allows_fresh_copies(draft.map);
  const auto serves = [&](const Copy& copy) { return draft.is_up(copy) && !is_joining(copy); };
  for (PartitionId id = 0; id < draft.map.partition_count(); ++id) {
    const std::vector<Copy>& chain = draft.map.partitions[id].chain;
    if (!loses_only_departing(draft, chain) && !may_drop(draft, chain, fenced)) continue;
    std::ranges::any_of(chain, serves) ? drop_from(draft, id) : stop_chain(draft, id, fresh_copies);
  }
}

// It comes before placement, so that the edit which ends a round can begin the next. A copy that
// leaves for a detour is no donor, and is not counted on.
void drop_donors(Draft& draft) {
  for (PartitionId id = 0; id < draft.map.partition_count(); ++id) {
    Partition& partition = draft.map.partitions[id];
    const auto old = std::ranges::find_if(partition.chain, &Copy::replaced);
    const auto detours = [](const Copy& copy) {
      return copy.state == CopyState::kLeaving && !copy.replaced;
    };
    if (old == partition.chain.end() || old->state != CopyState::kLeaving ||
        !draft.has_agreed(id, *old) || std::ranges::any_of(partition.chain, detours) ||
        must_give_way(draft, partition) || !enough_stay_in_sync(draft, partition))
      continue;
    partition.chain.erase(old);
    draft.new_term(id);
  }
}

void retire_replaced(Draft& draft) {
  for (PartitionId id = 0; id < draft.map.partition_count(); ++id) {
    Partition& partition = draft.map.partitions[id];
    if (must_give_way(draft, partition) || draft.detoured.contains(id)) continue;
    std::vector<Copy>& chain = partition.chain;
    const auto old =
        std::find_if(chain.begin(), chain.end(), [](const Copy& copy) { return copy.replaced; });
    if (old == chain.end() && std::ranges::count(chain, CopyState::kLeaving, &Copy::state) == 0)
      continue;
    const bool enough_stay = enough_stay_in_sync(draft, partition);
    for (Copy& copy : chain) {
      const bool needed = !copy.replaced || !enough_stay;
      if (copy.state != CopyState::kLeaving || !needed) continue;
      LH_PROBE("control.leaving_called_off");
      copy.state = CopyState::kInSync;
      draft.new_term(id);
    }
    if (old != chain.end() && enough_stay) old->state = CopyState::kLeaving;
  }
}

}  // namespace leasehold::control
