// Single partitions keep one copy, of values that can be made again. They stop, reopen and move as
// any partition does, and are spread by memory alone. The rest of the planner counts on the
// ordinary ones only, so a member is never kept in, or waited for, for the sake of these.
//
// Invariant: a single partition waits for its member until that has been written off, or has been
// down for the whole of its --rejoin-wait while the cluster ran. Time for which it is shunned, but
// runs and is in touch with some member, does not count. See absent_copies.cc for what follows.
#include <cmath>
#include <set>

#include "base/probe.h"
#include "control/planner/absent_copies.h"
#include "control/planner/ledger.h"
#include "control/planner/rounds.h"

namespace leasehold::control {
namespace {

constexpr double kLeastLead = 1 + 1e-6;  // Each move then lowers the sum of the squared excesses.

bool is_within_reach(const Draft& draft, const Member& member) {
  const Presence* node = draft.running(member.id);
  return node != nullptr && std::ranges::any_of(draft.map.members, [&](const Member& other) {
           const Presence* peer = other.up ? draft.presence(other) : nullptr;
           return peer != nullptr && std::ranges::count(peer->survey.missed, member.id) == 0 &&
                  std::ranges::count(node->survey.missed, other.id) == 0;
         });
}

// For a member that is down. One that is shunned has a whole wait to restart in, like any other.
Duration time_gone(const Draft& draft, const Member& member) {
  if (!member.shunned) return time_awaited(draft, member);
  return draft.timers.age(Timers::Kind::kOutOfReach, member.id, member.changed);
}

// A node that has returned during an outage of etcd needs a moment to register after it.
bool is_overdue(const Draft& draft, Member& member) {
  if (member.up) {
    member.singles_wait = member.rejoin_wait;
    return false;
  }
  if (member.shunned ? is_within_reach(draft, member) : draft.running(member.id) != nullptr)
    return false;
  // In this order, so that the timer runs while the member is awaited.
  if (time_gone(draft, member) < member.singles_wait || member.awaited() ||
      draft.timers.time_in_touch() < kReregisterTime || !allows_fresh_copies(draft.map))
    return false;
  if (!member.shunned) member.singles_wait = 0s;
  return true;
}

bool has_stopped_serving(const Draft& draft, const Member& member) {
  const auto knows = [&](const Member& other) {
    return other.up && draft.has_adopted(other, member.changed);
  };
  return std::cmp_greater_equal(std::ranges::count_if(draft.map.members, knows),
                                fewest_to_fence_one_copy(draft.map));
}

// Each value here is an only copy, and a node that is short of room evicts for what it receives. So
// only the members that have most room receive any: half of their memory, or else some.
std::vector<bool> find_receivers(const Draft& draft, const Ledger& ledger) {
  const std::vector<Member>& members = draft.map.members;
  std::vector<int> room(members.size(), -1);
  for (size_t i = 0; i < members.size(); ++i) {
    const Presence* node = draft.presence(members[i]);
    if (!ledger.takes_copies(i) || members[i].full || node == nullptr) continue;
    room[i] = ledger.is_roomy(i) ? 2 : node->room.evicts_for_copies ? 0 : 1;
  }
  const int most = std::ranges::max(room);
  std::vector<bool> receives;
  receives.reserve(room.size());
  for (const int own : room) receives.push_back(own == most);
  return receives;
}

std::optional<MemberIndex> emptiest_receiver(const Ledger& ledger,
                                             const std::vector<bool>& receives, PartitionId id,
                                             MemberIndex donor, Ledger::Fit fit) {
  std::optional<MemberIndex> emptiest;
  for (size_t i = 0; i < receives.size(); ++i) {
    if (receives[i] && (!emptiest || ledger.excess(i) < ledger.excess(*emptiest)) &&
        ledger.can_receive(i) && ledger.fits(id, i, fit, donor))
      emptiest = i;
  }
  return emptiest;
}

// If one does, it only has its hands full in this round.
bool any_fits(const Ledger& ledger, const std::vector<bool>& receives, PartitionId id,
              MemberIndex donor) {
  for (size_t i = 0; i < receives.size(); ++i) {
    if (receives[i] && ledger.fits(id, i, Ledger::Fit::kGood, donor)) return true;
  }
  return false;
}

double least_excess(const Ledger& ledger, const std::vector<bool>& receives) {
  double least = INFINITY;
  for (size_t i = 0; i < receives.size(); ++i) {
    if (receives[i] && ledger.takes_copies(i) && ledger.can_receive(i))
      least = std::min(least, ledger.excess(i));
  }
  return least;
}

}  // namespace

// They get their copies in the next edit.
void add_singles_if_wanted(Draft& draft) {
  PartitionMap& map = draft.map;
  std::vector<PrefixHash>& listed = map.single_prefixes.hashes;
  if (map.has_singles() && listed.empty()) return;
  std::set<PrefixHash> wanted(listed.begin(), listed.end());
  bool wants_all = false;  // A node cannot tell where the values that it once had were.
  for (const auto& [id, node] : draft.newest) {
    wanted.insert(node->report.single_prefixes.begin(), node->report.single_prefixes.end());
    wants_all |= node->report.wants_singles && !map.has_singles();
  }
  if ((wanted.size() == listed.size() && !wants_all) || lacks_quorum(map)) return;
  if (wants_all || wanted.size() > kMostSinglePrefixes) wanted.clear();
  listed.assign(wanted.begin(), wanted.end());
  if (map.has_singles()) return;
  LH_PROBE("single.partitions_added");
  // A map that was put back may have had them before.
  add_singles(map, std::ranges::max(map.partitions, {}, &Partition::term).term);
}

void end_waits_of_singles(Draft& draft) {
  PartitionMap& map = draft.map;
  if (!map.has_singles()) return;
  std::vector<bool> overdue;
  for (Member& member : map.members)
    overdue.push_back(is_overdue(draft, member) && has_stopped_serving(draft, member));
  if (std::ranges::count(overdue, true) == 0) return;
  for (PartitionId id = kPartitions; id < kAllPartitions; ++id) {
    if (!map.partitions[id].dormant.empty())
      go_on_without(draft, id, [&](MemberIndex member) -> bool { return overdue[member]; });
  }
}

void count_singles_given_up(Draft& draft) {
  for (PartitionId id = kPartitions; id < draft.old.partition_count(); ++id) {
    if (draft.map.partitions[id].given_up_in() > draft.old.partitions[id].given_up_in())
      ++draft.map.lost_singles;
  }
}

void start_single_moves(Draft& draft, Ledger& ledger) {
  using Fit = Ledger::Fit;
  if (!is_between_rounds(draft, ledger.first())) return;
  const std::vector<bool> receives = find_receivers(draft, ledger);
  const std::vector<bool> everyone(receives.size(), true);
  double least = least_excess(ledger, receives);
  for (PartitionId id = ledger.first(); id < ledger.end(); ++id) {
    if (!is_quiet(draft, id)) continue;
    const MemberIndex donor = draft.map.partitions[id].chain[0].member;
    const bool must_go = !ledger.takes_copies(donor);
    const auto leads = [&](double excess) {
      return ledger.excess(donor) > 0 && ledger.excess(donor) - excess > kLeastLead &&
             draft.map.partitions[id].dormant.empty();
    };
    if (!ledger.can_give(donor) || !(must_go || leads(least))) continue;
    auto receiver = emptiest_receiver(ledger, receives, id, donor, Fit::kGood);
    // A drain that is stuck for room is started all the same, so that the statistics say why.
    if (!receiver && must_go && !any_fits(ledger, receives, id, donor))
      receiver = emptiest_receiver(ledger, everyone, id, donor, Fit::kEvenIfFull);
    if (!receiver || !(must_go || leads(ledger.excess(*receiver)))) continue;
    LH_PROBE("single.moved");
    ledger.move(id, donor, *receiver);
    least = least_excess(ledger, receives);
  }
}

}  // namespace leasehold::control
