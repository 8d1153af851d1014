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

}  // namespace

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
  for (const Partition& partition : map_.ordinary()) loosest.loosen_to(partition.fallback.spread);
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

bool Votes::overrules(const Presence* voter) const {
  return !includes(map_.lineage, voter->vote.lineage);
}

bool Votes::all_are_bound() const {
  return std::ranges::all_of(voters_, [this](const Presence* voter) {
    return voter->vote.floor >= epoch_of(voter->vote.lineage) + kRecoveryGap &&
           (voter->vote.is_overruled || !overrules(voter));
  });
}

PartitionMap Votes::recovered_map(uint64_t run) const {
  PartitionMap map = map_;
  Term term = 0;
  std::vector<const Presence*> followers;
  std::vector<const Presence*> overruled;
  for (const Presence* voter : voters_) {
    const Vote& vote = voter->vote;
    map.epoch = std::max(map.epoch, vote.floor);
    term = std::max(term, vote.top_term + kTermGap);
    map.lost_partitions = std::max(map.lost_partitions, vote.lost_partitions);
    (overrules(voter) ? overruled : followers).push_back(voter);
  }
  for (Partition& partition : map.partitions) {
    partition.term = term;
    partition.no_room = partition.handover = false;
  }
  const Turnout members = turnout();
  bool loses_writes = !take_up_jobs(map, overruled) || members.may_hide_writes;
  for (const Presence* voter : take_up_copies(map, followers, overruled)) {
    const bool is_a_stranger =
        !map_.find(voter->member.id) &&
        std::ranges::count(map_.members, voter->member.address, &Member::address) == 0;
    loses_writes |= is_a_stranger || overruled.size() >= map.copies;
  }
  for (const Presence* voter : voters_)
    map.lineage.insert(map.lineage.end(), voter->vote.lineage.begin(), voter->vote.lineage.end());
  map.lineage = extended(std::move(map.lineage), {run, map.epoch});
  // No segment continues these. One that comes back after all may have gone its own way.
  for (const Member& member : members.forgotten)
    map.members[map.find(member.id).value()].progress = UINT64_MAX;
  if (loses_writes) ++map.lost_partitions;
  return map;
}

}  // namespace leasehold::control
