#include "control/recovery/votes.h"

#include "base/check.h"
#include "control/planner/draft.h"
#include "control/planner/machines.h"

namespace leasehold::control {
namespace {

constexpr Term kTermGap = 8;  // For edits that no voter has seen.

// Such a node has taken no write, though a map lists it.
bool has_seen_no_map(const Member& member, const Situation& situation) {
  return std::ranges::any_of(situation.nodes, [&](const Presence& node) {
    return node.member.id == member.id && node.vote.cast && node.cluster == 0 &&
           (is_candidate(member) || node.member.incarnation == member.incarnation ||
            (member.progress != 0 && node.ancestry.continues(member)));
  });
}

bool has_whole_copy(const Partition& partition, MemberIndex member) {
  if (partition.dormant.size() != (partition.chain.empty() ? 1 : 0)) return false;
  const std::vector<Copy>& copies =
      partition.chain.empty() ? partition.dormant[0] : partition.chain;
  return std::ranges::any_of(copies, [member](const Copy& copy) {
    return copy.member == member && !is_joining(copy) && !copy.sparse;
  });
}

void set_outdated_aside(PartitionMap& map, const Presence& voter) {
  const MemberIndex member = map.find(voter.member.id).value();
  for (const PartitionId id : voter.vote.custody.outdated) {
    Partition& partition = map.partitions[id];
    Layer& layer = partition.dormant[0];
    const auto holder = std::ranges::find(layer, member, &Copy::member);
    if (holder == layer.end()) continue;
    set_aside(partition, *holder);
    layer.erase(holder);
  }
}

}  // namespace

Custody custody_of(const PartitionMap& map, NodeId node) {
  const auto member = map.find(node);
  if (!member) return {};
  Custody custody;
  std::vector<PartitionId> held;
  for (PartitionId id = 0; id < kPartitions; ++id) {
    const Partition& partition = map.partitions[id];
    if (!has_data(partition, *member)) continue;
    held.push_back(id);
    if (has_whole_copy(partition, *member)) continue;
    const OldCopy* old = partition.fallback.find(*member);
    if (old == nullptr || !old->has_claim()) return {};
    custody.outdated.push_back(id);
  }
  // No merge takes up a change to the jobs.
  custody.digest = hash_bytes(wire::encode(held) + wire::encode(map.jobs)) | 1;
  return custody;
}

std::vector<Member> those_up(std::vector<Member> members) {
  std::erase_if(members, [](const Member& member) { return !member.up; });
  return members;
}

Term top_term(const PartitionMap& map) {
  Term top = 0;
  for (const Partition& partition : map.partitions) top = std::max(top, partition.term);
  return top;
}

Votes::Votes(const PartitionMap& map, const Situation& situation)
    : map_(map), situation_(situation) {
  for (const Presence& node : situation.nodes) {
    if (!node.stopped && node.cluster == map.cluster && !node.vote.lineage.empty())
      voters_.push_back(&node);
  }
}

const Presence* Votes::leader() const {
  const Presence* best = nullptr;
  std::tuple<bool, uint32_t, size_t, uint32_t, uint64_t> best_rank;
  for (const Presence* voter : voters_) {
    const Lineage& lineage = voter->vote.lineage;
    bool superseded = false;
    bool undoes_nothing = true;
    size_t support = 0;
    for (const Presence* other : voters_) {
      const Vote& vote = other->vote;
      superseded |= epoch_of(vote.lineage) > epoch_of(lineage) && includes(vote.lineage, lineage);
      undoes_nothing &= includes(lineage, vote.changed);
      support += includes(lineage, vote.lineage) ? 1 : 0;
    }
    const std::tuple rank(undoes_nothing, last_put_back(lineage), support, epoch_of(lineage),
                          voter->member.incarnation);
    if (superseded || rank <= best_rank) continue;
    best = voter;
    best_rank = rank;
  }
  return best;
}

// A machine's or a rack's nodes count once, unless some partition lets its copies come together.
bool Votes::could_take_writes(const std::vector<Member>& members) const {
  const Machines machines(map_);
  Spread loosest = machines.limit();
  for (const Partition& partition : map_.partitions) loosest.loosen_to(partition.fallback.spread);
  return machines.places(loosest, [&](const Member& member) {
    return std::ranges::count(members, member.id, &Member::id) > 0;
  }) >= map_.copies;
}

// Each node that acknowledges a write has saved the map of its time. So only the members that do
// not vote can have gone on to take writes, and only while every voter was down or out of touch.
// Any other node that took part is listed in some voter's map, if only as a candidate, unless those
// members were enough to take writes by themselves. Being down in the map proves nothing, nor
// does being a minority. So a member that may still have its map is waited for, unless a voter has
// been running all along and such members are too few to take writes by themselves.
//
// A member that is down edits the map only if one that is up admits it, or if none of those has
// been in touch for kOutsiderWait. So it has not, if all of those vote and one has kept in touch.
// But it may edit at once if they are outnumbered.
Turnout Votes::turnout() const {
  Turnout turnout;
  std::vector<Member> unknown;
  std::vector<Member> silent;  // Those that did not vote, the forgotten included.
  size_t voted = 0;
  bool one_ran_on = false;
  bool one_kept_in_touch = false;
  bool all_up_voted = true;
  for (const Member& member : map_.members) {
    bool has_voted = false;
    bool remembers_all = false;
    for (const Presence* voter : voters_) {
      if (voter->member.id != member.id) continue;
      const bool ran_on = member.up && voter->member.incarnation == member.incarnation;
      has_voted = true;
      remembers_all |= ran_on || voter->ancestry.continues(member);
      one_ran_on |= ran_on;
      one_kept_in_touch |= ran_on && voter->vote.in_touch;
    }
    if (!has_voted && has_seen_no_map(member, situation_)) continue;
    all_up_voted &= remembers_all || !member.up;
    voted += has_voted && !is_candidate(member) ? 1 : 0;
    if (!has_voted) silent.push_back(member);
  }
  if (std::ranges::all_of(silent, is_candidate) && !could_take_writes(silent)) silent.clear();
  for (const Member& member : silent) {
    if (situation_.forgets(member.id)) {
      turnout.forgotten.push_back(member);
      continue;
    }
    const bool emptied = std::ranges::any_of(situation_.nodes, [&](const Presence& node) {
      return (node.member.id == member.id || node.member.address == member.address) &&
             !node.stopped && (node.vote.cast || node.cluster != map_.cluster);
    });
    (emptied ? turnout.emptied : turnout.absent).push_back(member);
    unknown.push_back(member);
  }
  const bool too_few = !could_take_writes(unknown);
  const bool none_can_tell = turnout.absent.empty() && voted > unknown.size();
  // By an edit that no voter heard of.
  const auto may_be_up = [&](const Member& member) {
    return is_candidate(member) || std::ranges::any_of(voters_, [&](const Presence* voter) {
             return std::ranges::count(voter->vote.admitting, member.id) > 0;
           });
  };
  const bool none_went_on = all_up_voted && one_kept_in_touch && !is_outnumbered(map_) &&
                            std::ranges::none_of(silent, may_be_up);
  turnout.suffices = unknown.empty() || none_went_on || (one_ran_on && too_few) ||
                     (none_can_tell && (one_ran_on || too_few));
  turnout.may_hide_writes = !none_went_on && could_take_writes(silent);
  return turnout;
}

bool Votes::any_proposes() const {
  return std::ranges::any_of(voters_, [](const Presence* voter) { return voter->vote.proposes; });
}

bool Votes::any_has_objects() const {
  return std::ranges::any_of(voters_,
                             [](const Presence* voter) { return voter->report.objects_of != 0; });
}

bool Votes::all_are_bound() const {
  return std::ranges::all_of(voters_, [](const Presence* voter) {
    return voter->vote.floor >= epoch_of(voter->vote.lineage) + kRecoveryGap;
  });
}

// The overruled on which this map has at rest just the copies that they have in their own. These
// are compared with their chain-mates before they are used, so what they have taken meanwhile
// prevails. There are none unless each copy that has become outdated has a mate among them that has
// not.
std::vector<const Presence*> Votes::voters_at_rest() const {
  std::vector<const Presence*> resting;
  for (const Presence* voter : voters_) {
    const auto member = map_.find(voter->member.id);
    const uint64_t digest = voter->vote.custody.digest;
    if (!member || digest == 0 || includes(map_.lineage, voter->vote.lineage) ||
        !voter->ancestry.continues(map_.members[*member]))
      continue;
    const auto has_gone_on = [index = *member](const Partition& each) {
      return !each.chain.empty() && has_data(each, index);
    };
    const Custody here = custody_of(map_, voter->member.id);
    if (here.digest == digest && here.outdated.empty() &&
        std::ranges::none_of(map_.partitions, has_gone_on))
      resting.push_back(voter);
  }
  const auto is_whole_on_one = [&](PartitionId id) {
    return id < kPartitions && std::ranges::any_of(resting, [&](const Presence* voter) {
             return has_data(map_.partitions[id], map_.find(voter->member.id).value()) &&
                    !std::ranges::binary_search(voter->vote.custody.outdated, id);
           });
  };
  for (const Presence* voter : resting) {
    if (!std::ranges::all_of(voter->vote.custody.outdated, is_whole_on_one)) return {};
  }
  return resting;
}

PartitionMap Votes::recovered_map(uint64_t run) const {
  PartitionMap map = map_;
  Term term = 0;
  size_t overruled = 0;
  bool undoes_a_change = false;
  const Turnout members = turnout();
  bool loses_writes = members.may_hide_writes;
  const std::vector<const Presence*> resting = voters_at_rest();
  for (const Presence* voter : resting) set_outdated_aside(map, *voter);
  for (const Presence* voter : voters_) {
    const Vote& vote = voter->vote;
    map.epoch = std::max(map.epoch, vote.floor);
    term = std::max(term, vote.top_term + kTermGap);
    map.lineage.insert(map.lineage.end(), vote.lineage.begin(), vote.lineage.end());
    map.lost_partitions = std::max(map.lost_partitions, vote.lost_partitions);
    overruled += includes(map_.lineage, vote.lineage) ? 0 : 1;
    if (includes(map_.lineage, vote.changed) || std::ranges::count(resting, voter) > 0) continue;
    undoes_a_change = true;
    loses_writes |= !map_.find(voter->member.id) &&
                    std::ranges::count(map_.members, voter->member.address, &Member::address) == 0;
  }
  map.lineage = extended(std::move(map.lineage), {run, map.epoch});
  for (Partition& partition : map.partitions) {
    partition.term = term;
    partition.no_room = partition.handover = false;
  }
  // No segment continues these. One that comes back after all may have gone its own way.
  for (const Member& member : members.forgotten)
    map.members[map.find(member.id).value()].progress = UINT64_MAX;
  if (loses_writes || (undoes_a_change && overruled >= map.copies)) ++map.lost_partitions;
  return map;
}

}  // namespace leasehold::control
