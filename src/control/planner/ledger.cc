#include "control/planner/ledger.h"

#include <cmath>

namespace leasehold::control {
namespace {

// A member has an eighth of a mean share in flight at most, so a join takes about eight rounds.
int move_limit(const PartitionMap& map, const Shares& shares) {
  const size_t mean = size_t{kPartitions} * map.copies / std::max<size_t>(shares.takers, 1);
  return std::max(4, static_cast<int>(mean / 8));
}

// Who will have the partition once its layers are gone.
std::vector<MemberIndex> lasting_holders(const PartitionMap& map, const Partition& partition) {
  const bool layered = !partition.dormant.empty();
  std::vector<MemberIndex> holders;
  const auto add = [&](bool joining) {
    for (const Copy& copy : partition.chain) {
      if (!copy.replaced && !copy.sparse && is_joining(copy) == joining)
        holders.push_back(copy.member);
    }
  };
  add(false);
  if (layered) std::ranges::copy(expected_back(map, partition), std::back_inserter(holders));
  add(true);
  if (layered && holders.size() > map.copies_of(partition))
    holders.resize(map.copies_of(partition));
  return holders;
}

std::vector<std::set<MemberIndex>> cut_links_of(const Draft& draft) {
  const std::vector<Member>& members = draft.map.members;
  std::vector<std::set<MemberIndex>> cut(members.size());
  if (secrets_differ(draft)) return cut;
  for (size_t from = 0; from < members.size(); ++from) {
    const Presence* node = draft.presence(members[from]);
    if (node == nullptr || !members[from].up) continue;
    for (const NodeId id : node->survey.missed) {
      const std::optional<MemberIndex> to = draft.map.find(id);
      if (!to || !members[*to].up) continue;
      cut[from].insert(*to);
      cut[*to].insert(from);
    }
  }
  return cut;
}

}  // namespace

Ledger::Ledger(Draft& draft, PartitionId first)
    : draft_(draft),
      first_(first),
      shares_(shares_of(draft.map, draft.map.copies_of(draft.map.partitions[first]))),
      tallies_(draft.map.members.size()),
      cut_(cut_links_of(draft)),
      move_limit_(move_limit(draft.map, shares_)),
      random_(draft.map.cluster + draft.map.epoch) {
  for (size_t id = first; id < end(); ++id) count(id, 1);
}

void Ledger::count(PartitionId id, int sign) {
  const Partition& partition = draft_.map.partitions[id];
  for (const MemberIndex member : lasting_holders(draft_.map, partition))
    tallies_[member].lasting += sign;
  bool head = true;
  for (const Copy& copy : partition.chain) {
    Tally& tally = tallies_[copy.member];
    (copy.replaced ? tally.outgoing : tally.load) += sign;
    if (!copy.replaced) tally.by_shard[id % segment::kShards] += sign;
    if (is_joining(copy)) tally.incoming += sign;
    if (!copy.replaced && std::exchange(head, false)) tally.heads += sign;
  }
}

void Ledger::change(PartitionId id, absl::FunctionRef<void(std::vector<Copy>&)> edit) {
  count(id, -1);
  edit(draft_.map.partitions[id].chain);
  count(id, 1);
}

void Ledger::append(PartitionId id, MemberIndex member, CopyState state) {
  const Partition& partition = draft_.map.partitions[id];
  const bool sparse =
      !partition.dormant.empty() && (partition.chain.empty() || partition.chain[0].sparse);
  change(id, [&](auto& chain) {
    chain.push_back(
        {.member = member, .state = state, .since = draft_.new_term(id), .sparse = sparse});
  });
}

void Ledger::move(PartitionId id, MemberIndex donor, MemberIndex receiver) {
  change(id, [donor](auto& chain) {
    for (Copy& copy : chain) copy.replaced = copy.member == donor;
  });
  append(id, receiver, CopyState::kJoining);
}

void Ledger::set_aside(PartitionId id, Copy copy) {
  change(id, [&](auto& chain) {
    control::set_aside(draft_.map.partitions[id], copy, /*stand_in=*/is_joining(copy));
    std::erase(chain, copy);
  });
  draft_.new_term(id);
}

bool Ledger::reaches(PartitionId id, MemberIndex member, std::optional<MemberIndex> without) const {
  return cut_[member].empty() ||
         std::ranges::none_of(draft_.map.partitions[id].chain, [&](const Copy& copy) {
           return copy.member != without && are_cut_apart(member, copy.member);
         });
}

bool Ledger::is_crowded(PartitionId id, MemberIndex member, std::optional<MemberIndex> without,
                        Fit fit) const {
  const Partition& partition = draft_.map.partitions[id];
  Neighbours neighbours(draft_.map.members[member]);
  for (const Copy& copy : partition.chain) {
    if (!copy.replaced && copy.member != without) neighbours.count(draft_.map.members[copy.member]);
  }
  return !neighbours.leave_room(partition.fallback.spread) ||
         (fit < Fit::kEvenIfCrowded && !neighbours.leave_room(shares_.limit));
}

bool Ledger::suits(PartitionId id, MemberIndex member, Fit fit,
                   std::optional<MemberIndex> donor) const {
  const Partition& partition = draft_.map.partitions[id];
  // A donor that is complete fills its successor.
  const bool donor_leaves_at_once = std::ranges::any_of(
      partition.chain, [&](const Copy& copy) { return copy.member == donor && is_joining(copy); });
  return draft_.map.members[member].up && !holds(partition, member) &&
         partition.absent_on(draft_.map.members[member].id) == nullptr &&
         (fit >= Fit::kEvenIfCut ||
          reaches(id, member, donor_leaves_at_once ? donor : std::nullopt)) &&
         (fit >= Fit::kEvenIfDraining || takes_copies(member)) &&
         (fit >= Fit::kEvenIfFull || !draft_.map.members[member].full) &&
         !is_crowded(id, member, donor, fit);
}

bool Ledger::fits(PartitionId id, MemberIndex member, Fit fit,
                  std::optional<MemberIndex> donor) const {
  return suits(id, member, fit, donor) &&
         draft_.map.partitions[id].fallback.find(member) == nullptr;
}

// The oldest comes first, since it is the likeliest to have been complete.
std::optional<MemberIndex> Ledger::pick_old(PartitionId id, Fit fit,
                                            std::optional<MemberIndex> donor) const {
  const Partition& partition = draft_.map.partitions[id];
  // A merge with no room may last, and a short chain can confirm no remove or miss.
  if (restorer_of(draft_.map, partition) && !is_stuck_merge(partition)) return std::nullopt;
  const auto rank = [](const OldCopy& old) { return std::pair(!old.has_claim(), old.since); };
  const OldCopy* oldest = nullptr;
  for (const OldCopy& old : partition.fallback.old_copies) {
    if (old.stopped_in != 0) continue;  // It has yet to say what it had.
    if ((oldest == nullptr || rank(old) < rank(*oldest)) && suits(id, old.member, fit, donor))
      oldest = &old;
  }
  return oldest == nullptr ? std::nullopt : std::optional(oldest->member);
}

std::optional<MemberIndex> Ledger::pick_heir(PartitionId id,
                                             std::optional<MemberIndex> donor) const {
  const Partition& partition = draft_.map.partitions[id];
  if (!partition.dormant.empty()) return std::nullopt;
  for (const MemberIndex heir : partition.fallback.heirs) {
    if (suits(id, heir, Fit::kGood, donor)) return heir;
  }
  return std::nullopt;
}

std::optional<MemberIndex> Ledger::pick(PartitionId id, Fit fit, std::optional<MemberIndex> donor,
                                        const RoomNeeded& room) {
  if (lacks_quorum(draft_.map)) return std::nullopt;
  std::optional<MemberIndex> emptiest;
  float least = 0;  // A float, so that equal shares tie.
  size_t ties = 0;
  const Partition& partition = draft_.map.partitions[id];
  const bool stands_in = partition.chain.empty() || partition.chain[0].sparse ||
                         fill_is_put_off(draft_.map, partition);
  const auto load = stands_in ? &Tally::load : &Tally::lasting;
  for (size_t i = 0; i < tallies_.size(); ++i) {
    const auto member = static_cast<MemberIndex>(i);
    if (!fits(id, member, fit, donor)) continue;
    if (room && draft_.room_of(member) < room(member)) continue;
    const auto fullness =
        static_cast<float>((tallies_[i].*load + 1) / std::max(shares_.target[i], 1e-3));
    if (emptiest && fullness > least) continue;
    ties = emptiest && fullness == least ? ties + 1 : 1;
    least = fullness;
    if (draw(ties) == 0) emptiest = member;
  }
  return emptiest;
}

}  // namespace leasehold::control
