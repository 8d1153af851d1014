// Takes a copy that holds up writes out of its chain, though its member stays up. It is an end of a
// cut link of which neither end can go (cuts.cc), and the ledger then finds a member that the rest
// can reach. Or a handover has overtaken its writes, and it rejoins at once.
//
// Invariant: a complete copy leaves only once it has said that it answers no reads, and another
// stays. It keeps its data, as one that has gone down does.
#include "base/probe.h"
#include "control/planner/ledger.h"

namespace leasehold::control {
namespace {

constexpr Duration kDetourWait = 2 * kComplaintWait;  // A member that can go has gone by then.

bool complains(const Draft& draft, MemberIndex from, MemberIndex about) {
  const Presence* node = draft.presence(draft.map.members[from]);
  return node != nullptr &&
         std::ranges::count(node->report.unreachable, draft.map.members[about].id) > 0;
}

// A complete copy is not given up for a link that no write waits for.
bool is_in_the_way(Draft& draft, const Ledger& ledger, const Copy& from, const Copy& to) {
  const std::vector<Member>& members = draft.map.members;
  if (!ledger.are_cut_apart(from.member, to.member)) return false;
  if (!is_joining(to) && !complains(draft, from.member, to.member)) return false;
  const auto kind = is_joining(to) ? Timers::Kind::kInTheWay : Timers::Kind::kDetour;
  return draft.timers.age(kind, members[from.member].id, members[to.member].id) >= kDetourWait;
}

bool can_be_done_without(const Draft& draft, const Ledger& ledger, PartitionId id,
                         MemberIndex member) {
  const Partition& partition = draft.map.partitions[id];
  if (are_enough(draft.map, partition, [&](const Copy& each) { return each.member != member; }))
    return true;
  for (size_t i = 0; i < draft.map.members.size(); ++i) {
    if (draft.map.members[i].up && ledger.takes_copies(i) && !holds(partition, i) &&
        ledger.reaches(id, i, member) &&
        !ledger.is_crowded(id, i, member, Ledger::Fit::kEvenIfCrowded))
      return true;
  }
  return false;
}

bool is_overtaken(const Draft& draft, PartitionId id, MemberIndex member) {
  const Presence* node = draft.presence(draft.map.members[member]);
  const PartitionTerm now{id, draft.map.partitions[id].term};
  return node != nullptr && std::ranges::count(node->report.overtaken, now) > 0;
}

// Of two complete copies, the one that is cut from more members goes. The earlier stays in a tie,
// so that the head need not change.
std::optional<MemberIndex> find_obstacle(Draft& draft, const Ledger& ledger, PartitionId id) {
  const Partition& partition = draft.map.partitions[id];
  const std::vector<Copy>& chain = partition.chain;
  if (!std::ranges::all_of(chain, std::bind_front(&Draft::is_up, &draft))) return std::nullopt;
  for (size_t i = 1; i < chain.size(); ++i) {
    if (is_overtaken(draft, id, chain[i].member)) return chain[i].member;
    if (!is_in_the_way(draft, ledger, chain[i - 1], chain[i])) continue;
    std::vector<MemberIndex> ends{chain[i].member};
    if (!is_joining(chain[i])) {
      if (!partition.dormant.empty()) continue;
      ends.push_back(chain[i - 1].member);
    }
    std::ranges::stable_sort(ends, std::greater(),
                             [&](MemberIndex end) { return ledger.count_cut_links(end); });
    for (const MemberIndex end : ends) {
      if (can_be_done_without(draft, ledger, id, end)) return end;
    }
  }
  return std::nullopt;
}

}  // namespace

void go_round_an_obstacle(Draft& draft, Ledger& ledger, PartitionId id) {
  const std::optional<MemberIndex> obstacle = find_obstacle(draft, ledger, id);
  if (!obstacle) return;
  Partition& partition = draft.map.partitions[id];
  const auto copy = std::ranges::find(partition.chain, *obstacle, &Copy::member);
  if (!is_joining(*copy) && !(copy->state == CopyState::kLeaving && draft.has_agreed(id, *copy))) {
    copy->state = CopyState::kLeaving;
    draft.detoured.insert(id);
    return;
  }
  LH_PROBE("control.went_round_an_obstacle");
  ledger.set_aside(id, *copy);
}

}  // namespace leasehold::control
