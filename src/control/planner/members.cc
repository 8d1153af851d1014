// Who is in the cluster, and who is up. A member takes a new incarnation, or leaves the list, only
// once it is in no chain, so a copy in a chain always belongs to the process that the map names.
#include <set>

#include "base/probe.h"
#include "control/planner/absent_copies.h"
#include "control/planner/judge.h"
#include "control/planner/sponsors.h"
#include "control/planner/witnesses.h"

namespace leasehold::control {
namespace {

constexpr int kManyAbsent = 3;
constexpr Duration kExpectedWait = 2s;  // See Member::expected.
// Of a member that stalls for as long as its map stays fresh, and then registers again.
constexpr Duration kOrdinaryAbsence = kFreshness - kPingTimeout + kTick;

struct Holdings {
  bool in_chain = false;
  bool at_rest = false;  // In a layer, or as an old copy.
};

std::vector<Holdings> holdings_of(const PartitionMap& map) {
  std::vector<Holdings> holdings(map.members.size());
  for (const Partition& partition : map.partitions) {
    for (const Copy& copy : partition.chain) holdings[copy.member].in_chain = true;
    for (const Layer& layer : partition.dormant) {
      for (const Copy& copy : layer) holdings[copy.member].at_rest = true;
    }
    for (const OldCopy& old : partition.fallback.old_copies) holdings[old.member].at_rest = true;
  }
  return holdings;
}

bool is_cut_off_with_sponsors(const Draft& draft, const Member& member) {
  return !is_unheard(draft, member) && !is_heard_by_some(draft, member);
}

bool is_only_silent(const Draft& draft, const Member& member) {
  return draft.presence(member) == nullptr && draft.running(member.id) == nullptr &&
         !seems_to_have_ended(draft, member);
}

// One that its sponsors hear is running, and only slow to reach etcd. For one that does not lean on
// them, the wait runs side by side with its fence: all of it if its machine is silent, and
// otherwise the part that an ordinary stall does not reach, since a suspect costs two edits.
bool may_yet_register(Draft& draft, const Judge& judge, MemberIndex index, bool etcd_is_suspect) {
  Member& member = draft.map.members[index];
  if (seems_to_have_ended(draft, member)) return false;
  const bool silent = draft.silent.contains(member.incarnation);
  const Duration absence = draft.timers.age(Timers::Kind::kAbsence, member.id);
  // One that has just been back for a moment does not begin its wait anew.
  if (!judge.counts_against(std::max(absence, judge.lateness_of(index)))) {
    LH_PROBE("control.silence_excused");
    if (member.suspected == 0 && absence >= kLeaseTtl && is_cut_off_with_sponsors(draft, member))
      member.suspected = draft.map.epoch;  // Its long fence runs side by side with this wait.
    return true;
  }
  if (leans_on_sponsors(draft, member)) return !is_unheard(draft, member) && absence < kLeaseTtl;
  // The last of many to register again has not stalled.
  const bool lost_by_etcd =
      draft.timers.latch(Timers::Kind::kLostByEtcd, member.id, etcd_is_suspect);
  if (member.suspected == 0 && (silent || (!lost_by_etcd && absence >= kOrdinaryAbsence))) {
    LH_PROBE("control.suspected");
    member.suspected = draft.map.epoch;
  }
  return absence < (etcd_is_suspect ? kReregisterTime : silent ? kSilenceWait : kAbsenceWait);
}

void update_notes(Draft& draft, Member& member) {
  obey(member, draft.situation.orders);
  if (draft.time_in_state(member) >= kShunMemory && member.up) member.shuns = 0;
  member.expected = member.expected && draft.time_in_state(member) < kExpectedWait &&
                    is_only_silent(draft, member);
  const bool overdue = member.awaited() && time_awaited(draft, member) >= member.rejoin_wait;
  if (member.awaited() && (member.draining || (overdue && !is_stopped(draft.old))))
    member.rejoin_wait = 0s;
  const Presence* node = draft.presence(member);
  if (member.full && (draft.timers.age(Timers::Kind::kFull, member.id, member.refusals) >=
                          back_off(kFirstFullWait, member.refusals) ||
                      (node != nullptr && node->room.has_freed))) {
    member.full = false;
  }
}

// A registration lasts up to a lease beyond its process, so one that seems to have come after a
// member may have come before it. Only a successor can have seen that member marked down.
bool outlived(const Presence& node, const Member& member) { return node.adopted >= member.changed; }

// The new node that has the member's address, if any.
const Presence* successor_of(const Draft& draft, const Member& member) {
  for (const auto& [id, node] : draft.newest) {
    if (node->member.address == member.address && !draft.map.find(id) && outlived(*node, member))
      return node;
  }
  return nullptr;
}

// Then the addresses have not merely changed hands among the members' machines.
bool all_are_replaced(const Draft& draft) {
  const auto is_replaced = [&](const Member& each) { return successor_of(draft, each) != nullptr; };
  const auto has_stopped = [](const Partition& each) { return each.chain.empty(); };
  return draft.old.members.size() > 1 && std::ranges::all_of(draft.old.members, is_replaced) &&
         std::ranges::all_of(draft.map.partitions, has_stopped);
}

// Why the member's data is taken to be gone, if it is: an operator says so, or its machine came
// back without it. Another machine may only have been handed its address, and a node that has
// objects shows that its machine has lost nothing. So those must cost no data.
std::optional<Loss> loss_of(const Draft& draft, MemberIndex index) {
  const Member& member = draft.map.members[index];
  if (draft.situation.forgets(member.id)) return Loss::kForgotten;
  const Presence* successor = successor_of(draft, member);
  if (successor == nullptr) return std::nullopt;
  if (successor->report.objects_of == 0 &&
      (same_machine(successor->member, member) || all_are_replaced(draft)))
    return Loss::kReturnedEmpty;
  return others_have_all_of(draft, index) ? std::optional(Loss::kHeldElsewhere) : std::nullopt;
}

// Moves the last member into the place of one that holds nothing.
void erase_member(Draft& draft, MemberIndex index) {
  PartitionMap& map = draft.map;
  const auto last = static_cast<MemberIndex>(map.members.size() - 1);
  note_absentee(map, map.members[index]);
  std::swap(map.members[index], map.members[last]);
  map.members.pop_back();
  for (PartitionId id = 0; id < draft.map.partition_count(); ++id) {
    const auto renumber = [&](auto& copies) {
      for (auto& copy : copies) {
        if (copy.member != last) continue;
        copy.member = index;
        draft.new_term(id);
      }
    };
    renumber(map.partitions[id].chain);
    renumber(map.partitions[id].fallback.old_copies);
    for (Layer& layer : map.partitions[id].dormant) renumber(layer);
    std::ranges::replace(map.partitions[id].fallback.heirs, last, index);
  }
}

// After a stop of every node, the first ones back would otherwise be given all the data.
bool awaits_slower_nodes(const Draft& draft, const std::vector<Holdings>& holdings) {
  if (count_up(draft.map) > 0 || draft.situation.registered_for >= kColdStartWait) return false;
  for (size_t i = 0; i < holdings.size(); ++i) {
    const Member& member = draft.map.members[i];
    const bool absent = draft.running(member.id) == nullptr && !loss_of(draft, i);
    if (holdings[i].in_chain || (holdings[i].at_rest && absent)) return true;
  }
  return false;
}

Member newcomer(const Member& self) {
  Member member{self.id, self.incarnation, self.boots, self.address, self.host, self.memory};
  member.kernel = self.kernel;
  member.rack = self.rack;
  member.lease_time = self.lease_time;
  return member;
}

// A node at a new address may have come in the place of one that is down, and has room for that
// one's copies. It has none for a second one's, which would go to the other members.
void stop_awaiting_one(PartitionMap& map, const Member& arrival) {
  const auto likeliest = std::ranges::max_element(map.members, {}, [&](const Member& member) {
    return std::tuple(member.awaited(), same_machine(member, arrival), member.rack == arrival.rack);
  });
  if (likeliest != map.members.end() && likeliest->awaited()) likeliest->rejoin_wait = 0s;
}

// A machine that has lost its power is marked down only after a while, and its replacement may have
// come first.
bool has_been_replaced(const Draft& draft) {
  int spare = 0;
  for (size_t index = 0; index < draft.map.members.size(); ++index) {
    const Member& member = draft.map.members[index];
    if (draft.time_in_state(member) >= kLongestLapse) continue;
    // An heir needs its room for its predecessor's copies.
    const auto inherits = [index](const Partition& each) {
      return std::ranges::count(each.fallback.heirs, index) > 0;
    };
    if (member.up && member.untried && std::ranges::none_of(draft.map.partitions, inherits))
      ++spare;
    // Once its copies have been made, the node that took them is no longer untried.
    const auto has_part = [index](const Partition& each) { return has_data(each, index); };
    if (!member.up && !member.awaited() && std::ranges::any_of(draft.map.partitions, has_part))
      --spare;
  }
  return spare > 0;
}

std::optional<MemberIndex> predecessor_of(const Draft& draft, const Member& node) {
  const std::vector<Member>& members = draft.old.members;
  const auto found = std::ranges::find(members, node.address, &Member::address);
  if (found == members.end() || is_candidate(*found)) return std::nullopt;
  return found - members.begin();
}

// An operator who has drained a machine's node counts on its holding nothing, through a reboot too.
bool takes_over_a_drain(const Draft& draft, const Member& node, MemberIndex predecessor) {
  Member before = draft.old.members[predecessor];
  obey(before, draft.situation.orders);
  return before.draining && same_machine(before, node) && !draft.situation.forgets(before.id);
}

// A damaged copy may lack any key, so it counts as a lost one. What it has is right, and saves a
// fill.
void write_off_damage(Draft& draft, MemberIndex member, const Damage& damage) {
  for (const PartitionId id : damage.partitions) {
    LH_PROBE("control.damaged_copy_returned");
    if (id < draft.map.partition_count()) write_off(draft, id, member, Loss::kDamaged);
  }
}

void readmit(Draft& draft, MemberIndex index, const Presence& node, bool in_chain) {
  Member& member = draft.map.members[index];
  if (node.member.incarnation != member.incarnation) {
    if (in_chain) return;
    if (is_candidate(member)) stop_awaiting_one(draft.map, member);
    if (!node.ancestry.continues(member)) {
      if (!outlived(node, member)) return;
      LH_PROBE("control.old_snapshot_returned");
      write_off(draft, index, Loss::kOldSnapshot);
      inherit(draft, index, draft.old.find(member.id).value());
    }
    write_off_damage(draft, index, node.damage);
    doubt_layers_of(draft, index);
    if (member.awaited()) await_companions(draft, member, node.rejoin_wait);
    const Member before = std::exchange(member, newcomer(node.member));
    member.draining = before.draining;
    member.set = before.set;
  } else if (member.stopped) {
    if (node.outstays != member.changed || member.forced) return;
    LH_PROBE("control.stop_outstayed");
    member.stopped = member.shunned = false;
  } else if (member.shunned) {
    if (!may_end_shunning(draft, index)) return;
    member.shunned = false;
  } else if (in_chain) {
    LH_PROBE("control.returned_before_drop");
  }
  member.rejoin_wait = node.rejoin_wait;
  member.suspected = 0;
  member.full = false;  // Its own copies need no room.
  draft.set_up(member, true);
  for (PartitionId id = 0; id < draft.map.partition_count(); ++id) {
    if (holds(draft.map.partitions[id], index)) draft.new_term(id);
  }
}

}  // namespace

void mark_departures(Draft& draft) {
  const auto is_absent = [&](const Member& member) {
    return member.up && draft.presence(member) == nullptr && draft.running(member.id) == nullptr;
  };
  // An etcd leader that stalls can end most leases at once, with or without the editor's.
  const bool suspicious =
      draft.situation.registered_for < kReregisterTime ||
      std::count_if(draft.map.members.begin(), draft.map.members.end(), is_absent) >= kManyAbsent;
  const Judge judge(draft);
  for (size_t index = 0; index < draft.map.members.size(); ++index) {
    Member& member = draft.map.members[index];
    update_notes(draft, member);
    const Presence* listed = draft.presence(member);
    const Presence* running = draft.running(member.id);
    if (!member.up) continue;
    if (running != nullptr && running == listed) {
      member.suspected = 0;
      continue;
    }
    if (is_absent(member) && may_yet_register(draft, judge, index, suspicious)) continue;
    if (running == nullptr && has_been_replaced(draft)) member.rejoin_wait = 0s;
    draft.set_up(member, false);
    member.expected = draft.map.has_singles() && is_only_silent(draft, member);
  }
  shun_worst(draft, judge);
  hold_back_slow_members(draft, judge);
}

// A successor is known for one only in the edit that removes its predecessor, so that edit must be
// able to admit it.
void remove_members(Draft& draft) {
  const std::vector<Holdings> holdings = holdings_of(draft.map);
  if (awaits_slower_nodes(draft, holdings)) return;
  for (auto index = static_cast<MemberIndex>(holdings.size()); index-- > 0;) {
    const Member& member = draft.map.members[index];
    if (member.up || holdings[index].in_chain || draft.running(member.id) != nullptr) continue;
    const std::optional<Loss> loss = loss_of(draft, index);
    if (loss && loss != Loss::kForgotten) note_displaced(draft, index);
    if (loss || is_candidate(member) ||
        (!holdings[index].at_rest && !member.draining &&
         draft.time_in_state(member) >= kMemberRetention)) {
      write_off(draft, index, loss.value_or(Loss::kHeldElsewhere));
      // Clients need a member in every map, and all the nodes may be waiting for `recover`.
      if (draft.map.members.size() > 1 || !draft.newest.empty()) erase_member(draft, index);
    }
  }
}

void admit_members(Draft& draft) {
  PartitionMap& map = draft.map;
  const std::vector<Holdings> holdings = holdings_of(map);
  if (awaits_slower_nodes(draft, holdings)) return;
  const std::set<NodeId> witnessed = witnessed_candidates(draft);
  const bool has_no_members = std::ranges::all_of(map.members, is_candidate);
  std::set<NodeId> ids;
  std::set<std::string> addresses;
  for (size_t i = 0; i < holdings.size(); ++i) {
    const Presence* node = draft.running(map.members[i].id);
    const bool is_known = !is_candidate(map.members[i]) || witnessed.contains(map.members[i].id);
    if (node != nullptr && !map.members[i].up && is_known)
      readmit(draft, i, *node, holdings[i].in_chain);
    ids.insert(map.members[i].id);
    addresses.insert(map.members[i].address);
  }
  for (const auto& [id, node] : draft.newest) {
    if (ids.contains(id) || !addresses.insert(node->member.address).second) continue;
    Member member = newcomer(node->member);
    const std::optional<MemberIndex> predecessor = predecessor_of(draft, member);
    const bool at_once =
        has_no_members || (predecessor && is_known_through(draft.old, *predecessor, member));
    if (at_once) {
      const auto inherits = [&](const Partition& each) { return has_data(each, *predecessor); };
      if (!predecessor || std::ranges::none_of(draft.old.partitions, inherits))
        stop_awaiting_one(map, member);
      if (predecessor && draft.old.members[*predecessor].awaited())
        await_companions(draft, draft.old.members[*predecessor], node->rejoin_wait);
      member.rejoin_wait = node->rejoin_wait;
    } else {
      member.incarnation = member.boots = 0;
    }
    const bool draining = member.draining =
        predecessor && takes_over_a_drain(draft, member, *predecessor);
    draft.set_up(map.members.emplace_back(std::move(member)), at_once);
    if (predecessor && !draining) inherit(draft, map.members.size() - 1, *predecessor);
  }
}

}  // namespace leasehold::control
