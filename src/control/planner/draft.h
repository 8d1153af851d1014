// The next map while the planner works on it, and the planner's steps, in the order they run.
#pragma once

#include <algorithm>
#include <map>
#include <set>

#include "base/check.h"
#include "control/planner/planner.h"
#include "control/timing.h"

namespace leasehold::control {

using MemberIndex = uint16_t;
class Judge;

struct Draft {
  Draft(const PartitionMap& current, const Situation& seen, Timers& editor_timers);

  // Must accompany every change that the data plane acts on. Returns the new term. The editor
  // stores no map with one above kMaxTerm.
  Term new_term(PartitionId id) {
    const Term last = std::max(old.partitions[id].term, terms_above);
    map.partitions[id].no_room = map.partitions[id].handover = false;
    return map.partitions[id].term = last + 1;
  }

  void set_up(Member& member, bool up) const {
    member.up = up;
    member.changed = map.epoch;
  }

  // The newest running process with that id, if any.
  const Presence* running(NodeId id) const;
  // The registration of the very incarnation that the map lists, even if it has stopped.
  const Presence* presence(const Member& member) const;
  // Whether the member is known to have been alive after that epoch was stored.
  bool has_adopted(const Member& member, uint32_t epoch) const {
    const Presence* node = presence(member);
    return node != nullptr && node->adopted >= epoch;
  }
  // Whether a copy's node has said, in the partition's present term, that it answers no reads.
  bool has_agreed(PartitionId id, const Copy& copy) const {
    return agreed.contains({map.members[copy.member].incarnation, id, map.partitions[id].term});
  }
  // Whether a handover's head has said that it has no write pending, and has kept to that.
  bool may_reorder(PartitionId id) const {
    const Partition& partition = map.partitions[id];
    const Presence* head = presence(map.members[partition.chain[0].member]);
    return !situation.handovers_waived && head != nullptr &&
           std::ranges::count(head->report.quiet, PartitionTerm{id, partition.term}) > 0;
  }
  // For how long the stored map has shown the member as up, or as down.
  Duration time_in_state(const Member& member) const;
  // Likewise as suspected, or 0.
  Duration time_suspected(const Member& member) const;
  // Moving while nodes come and go would move the same data twice.
  bool membership_has_settled() const;
  bool is_up(const Copy& copy) const { return map.members[copy.member].up; }
  // Whether some holder can give the whole layer.
  bool is_back(const Layer& layer) const {
    return std::ranges::any_of(layer, std::bind_front(speaks_for_layer, std::cref(map)));
  }
  bool layers_are_back(const Partition& partition) const {
    return !partition.dormant.empty() &&
           std::ranges::all_of(partition.dormant, std::bind_front(&Draft::is_back, this));
  }
  // The highest version that a member's copy has taken, if it has said so since it came up.
  std::optional<Version> last_version(MemberIndex index, PartitionId id) const;
  // What a member says that repair may take there. See RoomReport.
  uint64_t room_of(MemberIndex index) const {
    const Presence* node = presence(map.members[index]);
    return node == nullptr ? 0 : node->room.bytes;
  }
  // The room on `receiver` for a holder's copy of a stuck partition, if the holder says that it is
  // large. Otherwise 0. A share of the receiver's table counts as that share of its memory: only an
  // empty node is likely to have most of one shard free.
  uint64_t large_size(MemberIndex holder, PartitionId id, MemberIndex receiver) const {
    const Presence* node = presence(map.members[holder]);
    if (node == nullptr) return 0;
    const auto size = std::ranges::find(node->room.large, id, &PartitionSize::partition);
    if (size == node->room.large.end()) return 0;
    const Presence* to = presence(map.members[receiver]);
    if (to == nullptr || to->room.shard_slots == 0) return size->kept_bytes;
    return std::max(size->kept_bytes,
                    map.members[receiver].memory / to->room.shard_slots * size->slots);
  }

  const PartitionMap& old;
  const Situation& situation;
  Timers& timers;
  PartitionMap map;
  Term terms_above = 0;  // A floor for new terms.
  std::map<NodeId, const Presence*> newest;
  std::map<std::pair<NodeId, uint64_t>, const Presence*> by_incarnation;
  std::set<std::tuple<uint64_t, PartitionId, Term>> agreed;
  std::set<uint64_t> ended;  // Incarnations. For these two, see Evidence.
  std::set<uint64_t> silent;
  std::vector<PartitionId> stuck;  // Their first joiner has no room.
  std::set<PartitionId> detoured;  // A copy that holds up their writes is leaving.
};

inline bool holds(const std::vector<Copy>& copies, MemberIndex member) {
  return std::any_of(copies.begin(), copies.end(),
                     [member](const Copy& copy) { return copy.member == member; });
}

inline bool holds(const Partition& partition, MemberIndex member) {
  return holds(partition.chain, member) ||
         std::any_of(partition.dormant.begin(), partition.dormant.end(),
                     [member](const Layer& layer) { return holds(layer, member); });
}

inline bool has_data(const Partition& partition, MemberIndex member) {
  return holds(partition, member) || partition.fallback.find(member) != nullptr;
}

inline bool is_stuck_merge(const Partition& partition) {
  return partition.no_room && partition.fallback.merging != 0;
}

inline bool is_meant_for(const Partition& partition, MemberIndex member) {
  return has_data(partition, member) || std::ranges::count(partition.fallback.heirs, member) > 0;
}

inline bool is_in_use(const PartitionMap& map, MemberIndex member) {
  const auto has_part = [member](const Partition& each) { return has_data(each, member); };
  return map.members[member].up || std::ranges::any_of(map.partitions, has_part);
}

inline size_t count_up(const PartitionMap& map) {
  return std::ranges::count_if(map.members, &Member::up);
}

inline bool is_joining(const Copy& copy) { return copy.state == CopyState::kJoining; }

// A copy of the chain, as the holder of a layer.
inline Copy at_rest(const Copy& copy) {
  return {.member = copy.member, .since = copy.since, .sparse = copy.sparse};
}

// Whether enough copies have all of the partition.
inline bool is_whole(const PartitionMap& map, const Partition& partition) {
  return partition.dormant.empty() && are_enough(map, partition, std::not_fn(is_joining));
}

// Whether the chain is at full strength, with nothing joining or leaving.
inline bool is_quiet(const PartitionMap& map, const Partition& partition) {
  return partition.chain.size() == map.copies_of(partition) &&
         std::all_of(partition.chain.begin(), partition.chain.end(), [&](const Copy& copy) {
           return copy.state == CopyState::kInSync && !copy.replaced && map.members[copy.member].up;
         });
}
inline bool is_quiet(const Draft& draft, PartitionId id) {
  return is_quiet(draft.map, draft.map.partitions[id]);
}
inline bool is_at_rest(const PartitionMap& map, const Partition& partition) {
  return is_quiet(map, partition) && partition.dormant.empty();
}

// A wait that doubles with each of `count` failures.
inline Duration back_off(Duration first, uint8_t count) { return first * (1 << count) / 2; }
inline void count_failure(uint8_t& count) { count = std::min<uint8_t>(count + 1, kMaxDoublings); }
inline void note_full(Member& member) {
  if (!std::exchange(member.full, true)) count_failure(member.refusals);
}

bool stop_if_ordered(Draft& draft);         // stopping.cc
void hold_back_displaced(Draft& draft);     // displaced.cc
void apply_reports(Draft& draft);           // chains.cc
void mark_departures(Draft& draft);         // members.cc
void drop_down_copies(Draft& draft);        // chains.cc
void remove_members(Draft& draft);          // members.cc
void admit_members(Draft& draft);           // members.cc
void count_quorums(Draft& draft);           // quorums.cc
void compare_last_chains(Draft& draft);     // last_chains.cc
void settle_lost_layers(Draft& draft);      // lost_layers.cc
void settle_displaced(Draft& draft);        // displaced.cc
void note_arrivals(Draft& draft);           // arrivals.cc
void retire_stand_in_chains(Draft& draft);  // stand_ins.cc
void end_waits_of_singles(Draft& draft);    // singles.cc
void release_old_copies(Draft& draft);      // old_copies.cc
void drop_donors(Draft& draft);             // chains.cc
void place_copies(Draft& draft);            // placement.cc
void retire_replaced(Draft& draft);         // chains.cc
void put_donors_last(Draft& draft);         // donors.cc
void order_chains(Draft& draft);            // heads.cc
void count_singles_given_up(Draft& draft);  // singles.cc
void add_singles_if_wanted(Draft& draft);   // singles.cc
void time_absences(Draft& draft);           // absences.cc

void place_first_copies(Draft& draft);       // first_map.cc
void order_first_chains(PartitionMap& map);  // heads.cc

// Whether a move's joiner would be filled by another copy than the one that it replaces.
bool donor_is_out_of_place(const PartitionMap& map, const Partition& partition);  // donors.cc

// Whether the member heads no chain and is about to be given some, or is being given them.
bool awaits_first_heads(const PartitionMap& map, MemberIndex member);  // heads.cc

// How many members may be left out at one time, and how many may be kept from heading.
size_t most_outcasts(const PartitionMap& map);      // outcasts.cc
void shun_worst(Draft& draft, const Judge& judge);  // outcasts.cc
// Whether fewer than most_outcasts() are out now, for any cause.
bool may_shun_another(const Draft& draft);                      // outcasts.cc
void shun(Draft& draft, MemberIndex index);                     // outcasts.cc
void hold_back_slow_members(Draft& draft, const Judge& judge);  // slow_members.cc
// Whether every key can be read and written without the member.
bool can_be_spared(const PartitionMap& map, MemberIndex member);  // outcasts.cc
// Whether the members that pass the test are enough to take writes.
bool can_take_writes(const PartitionMap& map,
                     absl::FunctionRef<bool(MemberIndex)> test);  // outcasts.cc
// What to do next, so that the copies of each chain can reach each other.
struct CutRemedy {
  std::optional<MemberIndex> goes;
  std::vector<MemberIndex> returning;  // Though they are still cut from some that are up.
};
CutRemedy remedy_cuts(const Draft& draft, const Judge& judge);  // cuts.cc
// As while the secret is changed node by node. Such cuts shift with each restart, so no copy moves
// to go round them.
bool secrets_differ(const Draft& draft);  // cuts.cc
// Whether most of the other nodes say so.
bool has_another_secret(const Draft& draft, const Member& member);  // cuts.cc
// For a shunned member whose process is registered.
bool may_end_shunning(const Draft& draft, MemberIndex index);  // outcasts.cc

// Notes the last version of a joiner of the chain that the layer was.
void note_joiners_version(Layer& layer, Term joined_in, Version version);  // last_chains.cc
// Keeps a joiner that has left in the last chain, until the head is known to have seen it leave.
void track_former_joiners(Draft& draft, PartitionId id);  // last_chains.cc
// For a member that has restarted: what it holds in layers is to be compared again.
void doubt_layers_of(Draft& draft, MemberIndex member);  // last_chains.cc
// The members that are down, and without which some layer cannot be used.
std::vector<MemberIndex> absent_from_last_chains(const PartitionMap& map,
                                                 const Partition& partition);  // last_chains.cc

// Whether its older keys wait for such a member, or for an operator.
inline bool is_closed(const PartitionMap& map, const Partition& partition) {
  return has_lost_layer(partition) || !absent_from_last_chains(map, partition).empty();
}

// Whether running nodes have every write that this member may have.
bool others_have_all_of(const Draft& draft, MemberIndex member);  // displaced.cc
// For one that is about to be written off for its address.
void note_displaced(Draft& draft, MemberIndex member);  // displaced.cc
void note_loss(PartitionMap& map, PartitionId id);      // displaced.cc
// Those of the node's partitions whose lost copies have returned, in their order.
std::vector<PartitionTerm> awaiting_displaced(const PartitionMap& map,
                                              NodeId node);  // displaced.cc
// The partitions that have a lost layer, or whose lost copies have returned.
size_t count_to_recover(const PartitionMap& map);  // displaced.cc

// For how long a member that is down has been awaited, by earlier editors too.
Duration time_awaited(const Draft& draft, const Member& member);             // absences.cc
void await_companions(Draft& draft, const Member& returned, Duration wait);  // absences.cc

// Gives an empty member the places that `predecessor` had in the old map.
void inherit(Draft& draft, MemberIndex heir, MemberIndex predecessor);  // arrivals.cc

// Whether the cluster is running, so that chains may be started or kept up above layers.
bool allows_fresh_copies(const PartitionMap& map);  // quorums.cc
// Whether enough members are back from a stop of every node for layers to be used.
bool allows_reopening(const Draft& draft);  // quorums.cc
// How many members must have adopted a map, for a member that it has as down to have stopped
// serving.
size_t fewest_to_fence_one_copy(const PartitionMap& map);  // quorums.cc
// For a partition whose chain has just been started above its layers.
void announce_fresh_copies(Draft& draft, PartitionId id);  // quorums.cc

// Whether a member that is in no chain only stood in, and its farewell shows that it took nothing.
bool stood_in_unused(const PartitionMap& map, PartitionId id, MemberIndex member,
                     const Presence& node);  // stand_ins.cc
// Whether the newer layers, and any chain above them, can be merged into the oldest.
bool can_revive_oldest_layer(const Draft& draft, const Partition& partition);  // stand_ins.cc
void put_oldest_layer_first(Partition& partition);                             // stand_ins.cc
// Whether the chain is to become a layer.
bool must_give_way(const Draft& draft, const Partition& partition);  // stand_ins.cc
void begin_giving_way(Draft& draft, PartitionId id);                 // stand_ins.cc
// For a partition that may have fresh copies, where every member that is up has a part in it.
void restart_on_old_copies(Draft& draft, PartitionId id);  // stand_ins.cc
// For merges whose head has no room, and that can go to no other member.
void turn_merges_round(Draft& draft, const std::vector<PartitionId>& stuck);  // stand_ins.cc

// The rest are in old_copies.cc.

// Notes that a copy which leaves the chain or a layer keeps its data.
OldCopy& set_aside(Partition& partition, const Copy& copy, bool stand_in = false);
// Takes out of the chain each joiner that came back with an old copy. Says whether there was one.
bool set_aside_returned(Partition& partition);
// Takes out the newest layer, whose data the chain now has. Holders outside it are set aside.
void retire_layer(Partition& partition);
// Every old copy becomes a layer. Their order no longer matters, and all must be restored.
void fall_back(Partition& partition);

// The only grounds on which a copy is given up. No timer is among them.
enum class Loss : uint8_t {
  kHeldElsewhere,  // Running nodes have all that it has. This never ends an absent copy.
  kForgotten,      // By an operator's order.
  kReturnedEmpty,  // Its machine is back without the segment.
  kOldSnapshot,    // The segment lacks writes that its node has confirmed.
  kDamaged,        // What is left of the copy stays as an old one.
  kRecordLost,     // These two are for absent copies. See replication/removal_record.h.
  kRecordFull,
};

// Gives up all that a member holds. It must be in no chain.
void write_off(Draft& draft, MemberIndex member, Loss why);
// The same for one partition.
void write_off(Draft& draft, PartitionId id, MemberIndex member, Loss why);

}  // namespace leasehold::control
