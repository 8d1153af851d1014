// Every edit costs every node and client some work, and holds up the calls that meet it. So fills
// end in rounds: one edit takes all that were under way. New moves start once that round's last
// step is over. Each wait here has a limit, so that one slow copy holds up no other for long.
#include "control/planner/rounds.h"

#include "base/probe.h"

namespace leasehold::control {
namespace {

// The first joiner, if it is being filled or is checking its old copy.
bool is_filling(const Draft& draft, const Partition& partition) {
  const auto joiner = std::ranges::find_if(partition.chain, is_joining);
  return joiner != partition.chain.end() && joiner != partition.chain.begin() &&
         draft.is_up(*joiner) && draft.is_up(joiner[-1]) && !partition.no_room &&
         (partition.fallback.unchecked(joiner->member) || !fill_is_put_off(draft.map, partition));
}

std::bitset<kAllPartitions> reported_in(const Draft& draft) {
  std::bitset<kAllPartitions> reported;
  for (const Presence& node : draft.situation.nodes) {
    for (const auto* claims : {&node.report.filled, &node.report.checked}) {
      for (const PartitionTerm& claim : *claims) {
        if (is_current(draft, claim)) reported.set(claim.partition);
      }
    }
  }
  return reported;
}

struct Round {
  Duration longest_wait;
  std::bitset<kAllPartitions> ended;
  bool all_have_ended = true;
  bool is_overdue = false;
};

}  // namespace

std::bitset<kAllPartitions> fills_held_back(Draft& draft) {
  const std::bitset<kAllPartitions> reported = reported_in(draft);
  if (reported.none()) return {};
  Round moves{kLongestMoveRound};
  Round repairs{kLongestRepairRound};
  for (PartitionId id = 0; id < draft.map.partition_count(); ++id) {
    const Partition& partition = draft.map.partitions[id];
    // Calls wait for a partition that has layers.
    if (!partition.dormant.empty() || !is_filling(draft, partition)) continue;
    Round& round = is_whole(draft.map, partition) ? moves : repairs;
    round.ended[id] = reported[id];
    round.all_have_ended &= reported[id];
    round.is_overdue |= reported[id] && draft.timers.age(Timers::Kind::kFilled, id,
                                                         partition.term) >= round.longest_wait;
  }
  std::bitset<kAllPartitions> held;
  for (const Round* round : {&moves, &repairs}) {
    if (!round->all_have_ended && !round->is_overdue) held |= round->ended;
  }
  if (held.any()) LH_PROBE("control.fill_awaited_its_round");
  return held;
}

bool is_between_rounds(Draft& draft, PartitionId first) {
  bool is_under_way = false;
  for (uint32_t id = first; id < first + kPartitions; ++id) {
    const Partition& partition = draft.map.partitions[id];
    const bool moves = std::ranges::any_of(partition.chain, &Copy::replaced) && !partition.no_room;
    is_under_way |= (moves || partition.handover) &&
                    draft.timers.age(Timers::Kind::kMove, id) < kLongestMoveRound;
  }
  return !is_under_way;
}

// One partition speaks for all of a member's.
bool awaits_answers(const PartitionMap& map, const Situation& situation) {
  if (situation.map_age >= kLongestAnswer || map.partitions.empty()) return false;
  std::vector<std::optional<PartitionTerm>> quiet(map.members.size());
  std::vector<std::optional<PartitionTerm>> leaving(map.members.size());
  for (PartitionId id = 0; id < map.partition_count(); ++id) {
    const Partition& partition = map.partitions[id];
    if (partition.handover) quiet[partition.chain[0].member] = {id, partition.term};
    for (const Copy& copy : partition.chain) {
      if (copy.state == CopyState::kLeaving) leaving[copy.member] = {id, partition.term};
    }
  }
  const auto lacks = [](const std::vector<PartitionTerm>& claims,
                        std::optional<PartitionTerm> one) {
    return one && std::ranges::count(claims, *one) == 0;
  };
  return std::ranges::any_of(situation.nodes, [&](const Presence& node) {
    const std::optional<MemberIndex> index = map.find(node.member.id);
    return index &&
           (lacks(node.report.quiet, quiet[*index]) || lacks(node.leaving, leaving[*index]));
  });
}

}  // namespace leasehold::control
