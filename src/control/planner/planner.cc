#include "control/planner/planner.h"

#include "control/planner/absent_copies.h"
#include "control/planner/sponsors.h"

namespace leasehold::control {
namespace {

bool ready_for_first_map(const Draft& draft) {
  uint64_t arrivals = 0;
  for (const auto& [id, node] : draft.newest) {
    // That node outlived etcd's data, and the map that it holds is going to be put back.
    if (node->cluster != 0) return false;
    arrivals ^= node->member.incarnation;
  }
  return draft.timers.age(Timers::Kind::kArrivals, arrivals) >= kSettleTime &&
         draft.newest.size() >= draft.map.copies;
}

// A cluster from before groups hashes whole keys, since some may happen to have braces. A process
// that no map has listed has taken no write. So if every member has been written off, or has come
// back as one of those and found no key that would move, there is none.
void turn_on_groups(Draft& draft) {
  const auto can_group = [&](const Member& member) {
    const Presence* node = draft.running(member.id);
    return node != nullptr && node->member.boots > member.boots && node->report.can_group;
  };
  if (draft.map.hashing == Hashing::kByGroup || !std::ranges::all_of(draft.map.members, can_group))
    return;
  draft.map.hashing = Hashing::kByGroup;
  // A key that changes its partition may have had a version in any other.
  draft.terms_above = std::ranges::max(draft.old.partitions, {}, &Partition::term).term;
  for (PartitionId id = 0; id < draft.map.partition_count(); ++id) draft.new_term(id);
}

// Whoever gave an order sees in the map whether it was carried out.
void change_jobs(Draft& draft) {
  JobEditor& editor = draft.timers.jobs;
  editor.begin(draft.old.jobs, draft.old.epoch);
  if (lacks_quorum(draft.old) || draft.situation.editor_is_new) return;
  for (const Order& order : draft.situation.orders) {
    if (order.verb == Verb::kJob) std::ignore = editor.obey(draft.map.jobs, order.job);
  }
}

}  // namespace

Draft::Draft(const PartitionMap& current, const Situation& seen, Timers& editor_timers)
    : old(current), situation(seen), timers(editor_timers), map(current) {
  ++map.epoch;
  for (const Presence& node : situation.nodes) {
    ended.insert(node.evidence.ended.begin(), node.evidence.ended.end());
    if (!node.stopped) silent.insert(node.evidence.silent.begin(), node.evidence.silent.end());
  }
  for (const Presence& node : situation.nodes) {
    if (node.copies != map.copies || (!node.stopped && ended.contains(node.member.incarnation)))
      continue;
    by_incarnation[{node.member.id, node.member.incarnation}] = &node;
    for (const PartitionTerm& claim : node.leaving)
      agreed.emplace(node.member.incarnation, claim.partition, claim.term);
    if (!node.goes_on()) continue;
    const Presence*& best = newest[node.member.id];
    if (best == nullptr || node.member.boots > best->member.boots) best = &node;
  }
  // A process on a copy of a member's segment does not displace that member.
  for (const Member& member : map.members) {
    const Presence* listed = presence(member);
    if (listed != nullptr && listed->goes_on() &&
        running(member.id)->member.boots == member.boots) {
      newest[member.id] = listed;
    }
  }
}

const Presence* Draft::running(NodeId id) const {
  const auto found = newest.find(id);
  return found == newest.end() ? nullptr : found->second;
}

const Presence* Draft::presence(const Member& member) const {
  const auto found = by_incarnation.find({member.id, member.incarnation});
  return found == by_incarnation.end() ? nullptr : found->second;
}

std::optional<Version> Draft::last_version(MemberIndex index, PartitionId id) const {
  const Member& member = map.members[index];
  if (!member.up || !has_adopted(member, member.changed)) return std::nullopt;
  const std::vector<PartitionVersion>& versions = presence(member)->last_versions;
  const auto found = std::ranges::lower_bound(versions, id, {}, &PartitionVersion::partition);
  if (found == versions.end() || found->partition != id) return std::nullopt;
  return found->version;
}

Duration Draft::time_in_state(const Member& member) const {
  if (member.changed == map.epoch) return 0s;
  return timers.age(Timers::Kind::kMemberState, member.id, member.changed);
}

Duration Draft::time_suspected(const Member& member) const {
  if (member.suspected == 0 || member.suspected == map.epoch) return 0s;
  return timers.age(Timers::Kind::kSuspicion, member.id, member.suspected);
}

bool Draft::membership_has_settled() const {
  uint32_t changed = 0;
  for (const Member& member : map.members) changed = std::max(changed, member.changed);
  return timers.age(Timers::Kind::kMembership, changed) >= kSettleTime && changed != map.epoch;
}

size_t count_away_with_data(const PartitionMap& map) {
  std::vector<bool> away(map.members.size());
  const auto note = [&](const auto& copies) {
    for (const auto& copy : copies) away[copy.member] = !map.members[copy.member].up;
  };
  for (const Partition& partition : map.partitions) {
    note(partition.chain);
    std::ranges::for_each(partition.dormant, note);
    note(partition.fallback.old_copies);
  }
  return std::count(away.begin(), away.end(), true);
}

bool is_outnumbered(const PartitionMap& map) {
  const size_t up = count_up(map);
  return 2 * up < map.members.size() && up < count_away_with_data(map);
}

PartitionMap plan(const PartitionMap& map, const Situation& situation, Timers& timers) {
  if (map.partitions.empty()) {
    PartitionMap blank = map;
    blank.partitions.resize(kPartitions, {.term = first_term(situation.unix_time) - 1});
    blank.sequence_origin = situation.unix_time % kTermPeriod;
    Draft draft(blank, situation, timers);
    if (!ready_for_first_map(draft)) return map;
    admit_members(draft);
    if (draft.map.members.size() < map.copies) return map;
    assign_sponsors(draft);
    place_first_copies(draft);
    release_old_copies(draft);
    return std::move(draft.map);
  }
  Draft draft(map, situation, timers);
  change_jobs(draft);
  if (stop_if_ordered(draft)) return std::move(draft.map);
  hold_back_displaced(draft);
  apply_reports(draft);
  mark_departures(draft);
  drop_down_copies(draft);
  remove_members(draft);
  turn_on_groups(draft);
  admit_members(draft);
  assign_sponsors(draft);
  count_quorums(draft);
  review_absent_copies(draft);
  compare_last_chains(draft);
  settle_lost_layers(draft);
  settle_displaced(draft);
  note_arrivals(draft);
  retire_stand_in_chains(draft);
  end_waits_of_singles(draft);
  release_old_copies(draft);
  drop_donors(draft);
  place_copies(draft);
  release_old_copies(draft);
  retire_replaced(draft);
  put_donors_last(draft);
  order_chains(draft);
  count_singles_given_up(draft);
  add_singles_if_wanted(draft);
  time_absences(draft);
  return std::move(draft.map);
}

}  // namespace leasehold::control
