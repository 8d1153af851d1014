#include "control/votes.h"

#include <set>

#include "base/check.h"

namespace leasehold::control {
namespace {

constexpr Term kTermGap = 8;  // For edits that no voter has seen.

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
  std::tuple<std::ptrdiff_t, uint32_t, uint64_t> best_rank;
  for (const Presence* voter : voters_) {
    const Lineage& lineage = voter->vote.lineage;
    const auto support = std::ranges::count_if(
        voters_, [&](const Presence* other) { return includes(lineage, other->vote.lineage); });
    const std::tuple rank(support, epoch_of(lineage), voter->member.incarnation);
    if (rank <= best_rank) continue;
    best = voter;
    best_rank = rank;
  }
  return best;
}

// Members that are gone with their machine count once, as they do for the safety of objects.
size_t Votes::count_losses(const std::vector<Member>& members, bool are_gone) const {
  std::set<std::string> hosts;
  return std::ranges::count_if(members, [&](const Member& member) {
    const auto is_there = [&](const Presence* voter) { return voter->member.host == member.host; };
    return !are_gone || std::ranges::any_of(voters_, is_there) || hosts.insert(member.host).second;
  });
}

// A write is acknowledged by `copies` nodes, and each had saved the map of its time. So a later
// map that took one is known to a voter, unless the members that are absent or emptied are that
// many, or have taken in new nodes. Either way, the voters were down meanwhile. That is ruled out
// by their being most of the members, or by one that has run all along. If `copies` members that
// were up are unknown, it takes both, since the voters may be the first of a stop in turn. None of
// this matters if every member that is up has run all along.
Turnout Votes::turnout() const {
  Turnout turnout;
  size_t members = 0;
  size_t up = 0;
  size_t ran_on = 0;
  for (const Member& member : map_.members) {
    if (is_candidate(member) || situation_.forgets(member.id)) continue;
    ++members;
    up += member.up ? 1 : 0;
    bool voted = false;
    for (const Presence* voter : voters_) {
      voted |= voter->member.id == member.id;
      ran_on += member.up && voter->member.incarnation == member.incarnation ? 1 : 0;
    }
    if (voted) continue;
    const bool emptied = std::ranges::any_of(situation_.nodes, [&](const Presence& node) {
      return (node.member.id == member.id || node.member.address == member.address) &&
             !node.stopped && (node.vote.cast || node.cluster != map_.cluster);
    });
    (emptied ? turnout.emptied : turnout.absent).push_back(member);
  }
  const bool one_ran_on = ran_on > 0;
  const bool most_voted = 2 * (turnout.absent.size() + turnout.emptied.size()) < members;
  const size_t unknown =
      count_losses(turnout.absent, one_ran_on) + count_losses(turnout.emptied, true);
  const size_t absent_up = count_losses(those_up(turnout.absent), one_ran_on);
  const size_t unknown_up = absent_up + count_losses(those_up(turnout.emptied), true);
  turnout.suffices = unknown == 0 || (one_ran_on && ran_on == up) ||
                     (unknown < map_.copies ? most_voted || one_ran_on
                                            : most_voted && absent_up < map_.copies &&
                                                  (unknown_up < map_.copies || one_ran_on));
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

PartitionMap Votes::recovered_map(uint64_t run) const {
  PartitionMap map = map_;
  Term term = 0;
  size_t overruled = 0;
  for (const Presence* voter : voters_) {
    const Vote& vote = voter->vote;
    map.epoch = std::max(map.epoch, vote.floor);
    term = std::max(term, vote.top_term + kTermGap);
    map.lineage.insert(map.lineage.end(), vote.lineage.begin(), vote.lineage.end());
    overruled += includes(map_.lineage, vote.lineage) ? 0 : 1;
  }
  LH_CHECK(term <= kMaxTerm);
  map.lineage = extended(std::move(map.lineage), {run, map.epoch});
  for (Partition& partition : map.partitions) {
    partition.term = term;
    partition.no_room = partition.handover = false;
  }
  // They were enough to take writes.
  if (overruled >= map.copies) ++map.lost_partitions;
  return map;
}

}  // namespace leasehold::control
