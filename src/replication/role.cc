#include "replication/role.h"

#include "base/check.h"

namespace leasehold::replication {
namespace {

using Peers = std::span<const std::shared_ptr<Peer>>;

bool is_filled(const Copy& copy) { return copy.state != CopyState::kJoining; }

size_t count_returned(const Partition& partition) {
  return std::count_if(partition.chain.begin(), partition.chain.end(), [&](const Copy& copy) {
    return partition.fallback.find(copy.member) != nullptr;
  });
}

// No write is acknowledged on fewer than `copies` nodes, so if no more have held the partition
// since it was whole, each of them has every write.
OldCopies old_copies_of(const PartitionMap& map, const Partition& partition) {
  const Fallback& fallback = partition.fallback;
  if (!fallback.covers() || fallback.old_copies.empty()) return OldCopies::kNone;
  const size_t holders =
      fallback.old_copies.size() + partition.chain.size() - count_returned(partition);
  return holders > map.copies_of(partition) || fallback.margin + 1 < map.copies_of(partition)
             ? OldCopies::kBehind
             : OldCopies::kCurrent;
}

void add_layers(Role& role, const PartitionMap& map, const Partition& partition, uint16_t self,
                Peers peers) {
  const std::optional<uint16_t> restorer = restorer_of(map, partition);
  role.layers = {.count = static_cast<uint32_t>(partition.dormant.size()),
                 .restorer = restorer ? peers[*restorer] : nullptr};
  for (const Layer& layer : partition.dormant) {
    for (const Copy& copy : layer) {
      if (copy.member != self) continue;
      role.holding = Holding::kLayer;
      role.base = role.since = copy.since;
    }
  }
  if (restorer == self && role.head && !is_giving_way(partition)) {
    role.repairs = wire::Origin::kRestore;
    role.next = role.head;
  }
}

Holding holding_of(const Copy& copy) {
  if (copy.state == CopyState::kJoining) return Holding::kPartialCopy;
  return copy.state == CopyState::kLeaving ? Holding::kLeavingCopy : Holding::kWholeCopy;
}

void add_chain(Role& role, const PartitionMap& map, const Partition& partition, size_t place,
               Peers peers) {
  const std::vector<Copy>& chain = partition.chain;
  role.base = role.since = chain[place].since;
  role.holding = holding_of(chain[place]);
  role.place = place;
  role.duty = map.members[chain[place].member].up ? Duty::kFollower : Duty::kSuspended;
  if (role.in_chain() && place == 0 && !role.joining())
    role.duty = partition.handover || is_giving_way(partition) ? Duty::kHandingOver : Duty::kHead;
  for (const Copy& other : chain) {
    if (&other == &chain[place]) continue;
    role.others.push_back(peers[other.member]);
    if (other.state != CopyState::kJoining) ++role.filled_others;
  }
  if (place + 1 == chain.size()) return;
  const Copy& next = chain[place + 1];
  role.next = peers[next.member];
  role.next_since = next.since;
  role.next_returned = partition.fallback.find(next.member) != nullptr;
  // A handover is about to put another copy before the joiner.
  if (role.in_chain() && !role.joining() && next.state == CopyState::kJoining &&
      !partition.handover && !partition.fallback.unchecked(next.member) &&
      !fill_is_put_off(map, partition))
    role.repairs = wire::Origin::kFill;
}

bool awaits_old_copy(const PartitionMap& map, const Partition& partition) {
  return std::ranges::any_of(partition.fallback.old_copies, [&](const OldCopy& copy) {
    return !copy.checked && (map.members[copy.member].up || fill_is_put_off(map, partition));
  });
}

// The holders from when the partition was last whole are those that came first.
bool replaces_lost_copy(const PartitionMap& map, const Partition& partition, const Copy& joiner) {
  const Fallback& fallback = partition.fallback;
  if (map.members[joiner.member].untried || are_enough(map, partition, is_filled) ||
      std::ranges::count(fallback.heirs, joiner.member) > 0)
    return false;
  const OldCopy* own = fallback.find(joiner.member);
  if (own == nullptr || !own->has_claim()) return true;
  int earlier =
      map.copies_of(partition) - 1 - fallback.margin;  // Those that have been written off.
  for (const OldCopy& old : fallback.old_copies)
    earlier += old.has_claim() && old.since < own->since;
  for (const Copy& copy : partition.chain)
    earlier += is_filled(copy) && fallback.find(copy.member) == nullptr && copy.since < own->since;
  return earlier >= map.copies_of(partition);
}

void add_holders(Role& role, const Partition& partition, uint16_t self, Peers peers) {
  const auto add = [&](const auto& copies) {
    for (const auto& copy : copies) {
      if (copy.member != self) role.holders.push_back(peers[copy.member]);
    }
  };
  add(partition.chain);
  for (const Layer& layer : partition.dormant) add(layer);
  add(partition.fallback.old_copies);
}

}  // namespace

bool has_new_predecessor(const Role& was, const Role& now) {
  const auto id_of = [](const std::shared_ptr<Peer>& peer) { return peer->member.id; };
  return std::ranges::any_of(Peers(now.others).first(now.place), [&](const auto& peer) {
    return std::ranges::count(Peers(was.others).first(was.place), id_of(peer), id_of) == 0;
  });
}

bool give_same_roles(Member was, const Member& now) {
  was.progress = now.progress;
  was.waited = now.waited;
  was.full = now.full;
  was.sponsors = now.sponsors;
  was.refusals = now.refusals;
  return was == now;
}

Role role_in(const PartitionMap& map, PartitionId id, uint16_t self, Peers peers) {
  const Partition& partition = map.partitions[id];
  const std::vector<Copy>& chain = partition.chain;
  const Fallback& fallback = partition.fallback;
  const bool all_up = std::all_of(chain.begin(), chain.end(),
                                  [&](const Copy& copy) { return map.members[copy.member].up; });
  const bool holders_outside =
      !partition.dormant.empty() || count_returned(partition) < fallback.old_copies.size();
  const bool has_past_holders = !fallback.old_copies.empty() || !partition.dormant.empty();
  // A copy that is down may have left already, in a map that a client has and this node has not.
  Role role{.term = partition.term,
            .old_copies = old_copies_of(map, partition),
            .enough_copies = all_up && fallback.announced_in == 0 &&
                             are_enough(map, partition, [](const Copy&) { return true; }),
            .lacks_copies = !are_enough(map, partition, is_filled),
            .has_past_holders = has_past_holders,
            .may_fall_back = fallback.covers() && has_past_holders,
            .records_misses = fallback.covers() && (!all_up || holders_outside),
            .awaits_old_copy = awaits_old_copy(map, partition),
            .merging = fallback.merging,
            .void_before = fallback.void_before,
            .lost_in = partition.lost_in,
            .absent_before = partition.absent_before()};
  if (const AbsentCopy* own = partition.absent_on(map.members[self].id)) {
    role.holding = Holding::kLayer;
    role.base = role.since = own->since;
  }
  if (!chain.empty() && chain[0].member != self) role.head = peers[chain[0].member];
  if (!partition.dormant.empty()) add_layers(role, map, partition, self, peers);
  for (size_t place = 0; place < chain.size(); ++place) {
    if (chain[place].member != self) continue;
    LH_CHECK(role.holding == Holding::kNothing);
    add_chain(role, map, partition, place, peers);
    role.replaces_lost_copy = role.joining() && replaces_lost_copy(map, partition, chain[place]);
  }
  if (const OldCopy* old = fallback.find(self)) {
    LH_CHECK(role.holding == Holding::kNothing || role.joining());
    role.base = old->since;
    role.since = std::max(role.since, role.base);
    role.holding = old->checked ? Holding::kPartialCopy : Holding::kUncheckedCopy;
  }
  if (role.next || role.incomplete()) add_holders(role, partition, self, peers);
  return role;
}

}  // namespace leasehold::replication
