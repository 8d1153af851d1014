// Keeps what leaves a chain until the partition is whole again, and falls back on it.
//
// Invariant: each write acknowledged since the partition was whole is on `margin + 1` of its
// holders, as a value, a tombstone or a checkpoint. So after the loss of one, the newest entry
// among the rest is right. No more than `per_machine` of those are on one machine, so a machine
// that has cost the margin that much costs it no more. A stand-in that took nothing costs none.
#include "base/probe.h"
#include "control/draft.h"
#include "control/machines.h"

namespace leasehold::control {
namespace {

// One holder speaks for its layer only if all of them have seen every other holder's time. One that
// came later may lack a tombstone that the rest have, since a restore does not always bring those.
std::vector<Layer> split_unlike(const std::vector<Layer>& layers) {
  std::vector<Layer> split;
  for (const Layer& layer : layers) {
    Term latest = 0;
    for (const Copy& holder : layer) latest = std::max(latest, holder.since);
    const auto has_earlier = [&](const Layer& other) {
      return &other != &layer && std::any_of(other.begin(), other.end(),
                                             [&](const Copy& copy) { return copy.since < latest; });
    };
    if (std::none_of(layers.begin(), layers.end(), has_earlier)) {
      split.push_back(layer);
    } else {
      for (const Copy& holder : layer) split.push_back({holder});
    }
  }
  return split;
}

// Every old copy becomes a layer. Their order no longer matters, and all must be restored.
void fall_back(Partition& partition) {
  LH_PROBE("control.fell_back");
  set_aside_returned(partition);
  for (const OldCopy& old : std::exchange(partition.fallback.old_copies, {})) {
    partition.dormant.push_back(
        {{.member = old.member, .since = old.since, .sparse = !old.has_claim()}});
  }
  partition.dormant = split_unlike(partition.dormant);
  Term& merging = partition.fallback.merging;
  // A merge that took the newest layer first may now bring a key's versions in any order.
  const bool has_only_own_writes =
      !partition.chain.empty() &&
      (merging != partition.fallback.layered_in || partition.chain[0].since >= merging);
  merging = has_only_own_writes ? std::max(merging, partition.chain[0].since) : partition.term;
  if (partition.dormant.empty()) merging = 0;
}

// Older layers go too: they may hold versions that the lost one had replaced or removed. So may
// what a merge has brought so far, and the chain keeps only its own writes.
void lose(Partition& partition, std::vector<Layer>::iterator layer) {
  LH_PROBE("control.layer_lost");
  partition.dormant.erase(layer, partition.dormant.end());
  partition.fallback.layered_in = 0;
  if (partition.fallback.merging == 0) return;
  LH_PROBE("control.merge_lost");
  partition.dormant.clear();
  Fallback& fallback = partition.fallback;
  fallback.void_before = std::max(fallback.void_before, std::exchange(fallback.merging, 0));
}

bool is_paid_for(const Fallback& fallback, const Member& member) {
  return std::ranges::count_if(fallback.lost, [&](const Machine& machine) {
           return same_machine(machine, member);
         }) >= fallback.per_machine;
}

// Counts the loss of a holder, and says whether the others make up for it.
bool spend_margin(const PartitionMap& map, Fallback& fallback, const Member& gone) {
  if (!is_paid_for(fallback, gone)) {
    if (fallback.margin == 0) {
      fallback.lost.clear();
      return false;
    }
    --fallback.margin;
    fallback.lost.push_back({gone.host, gone.kernel});
  }
  const auto may_follow = [&](const Member& other) {
    return other.id != gone.id && is_paid_for(fallback, other);
  };
  if (fallback.margin == 0 && std::ranges::none_of(map.members, may_follow)) fallback.lost.clear();
  return true;
}

// All of a whole partition is on the copies that stay, so from now on it is as safe as they are.
void begin_anew(const PartitionMap& map, Partition& partition, size_t limit) {
  Fallback& fallback = partition.fallback;
  fallback.margin = map.copies - 1;
  fallback.lost.clear();
  fallback.layered_in = 0;
  const auto stays = [](const Copy& copy) { return !is_joining(copy) && !copy.replaced; };
  fallback.per_machine = std::min(fallback.per_machine, map.copies);
  while (fallback.per_machine > limit &&
         count_apart(map, partition.chain, fallback.per_machine - 1, stays) >= map.copies)
    --fallback.per_machine;
}

}  // namespace

void set_aside(Partition& partition, const Copy& copy, bool stand_in) {
  for (OldCopy& old : partition.fallback.old_copies) {
    if (old.member != copy.member) continue;
    old.checked = false;
    return;
  }
  partition.fallback.old_copies.push_back(
      {.member = copy.member, .since = copy.since, .stand_in = stand_in, .sparse = copy.sparse});
}

bool set_aside_returned(Partition& partition) {
  for (OldCopy& old : partition.fallback.old_copies) old.checked = false;
  return std::erase_if(partition.chain, [&](const Copy& copy) {
           return partition.fallback.find(copy.member) != nullptr;
         }) > 0;
}

void retire_layer(Partition& partition) {
  for (const Copy& holder : partition.dormant.front()) {
    if (!holds(partition.chain, holder.member)) set_aside(partition, holder);
  }
  for (Copy& copy : partition.chain) copy.sparse &= partition.dormant[0][0].sparse;
  partition.dormant.erase(partition.dormant.begin());
  if (partition.dormant.empty()) partition.fallback.merging = 0;
}

void write_off(Draft& draft, MemberIndex member) {
  const auto is_member = [member](const auto& copy) { return copy.member == member; };
  const Member& gone = draft.map.members[member];
  const Presence* farewell = draft.running(gone.id) == nullptr ? draft.presence(gone) : nullptr;
  for (PartitionId id = 0; id < kPartitions; ++id) {
    Partition& partition = draft.map.partitions[id];
    const bool unused = farewell != nullptr && stood_in_unused(draft.map, id, member, *farewell);
    const auto layer = std::find_if(partition.dormant.begin(), partition.dormant.end(),
                                    [member](const Layer& each) { return holds(each, member); });
    const bool in_layer = layer != partition.dormant.end();
    if (!in_layer && std::erase_if(partition.fallback.old_copies, is_member) == 0) continue;
    const bool covered = unused || spend_margin(draft.map, partition.fallback, gone);
    if (!in_layer) continue;
    draft.new_term(id);
    std::erase_if(*layer, is_member);
    if (!layer->empty()) continue;
    if (unused && !partition.fallback.covers()) {
      partition.dormant.erase(layer);
      if (partition.dormant.empty()) partition.fallback.merging = 0;
    } else if (covered) {
      partition.dormant.erase(layer);
      fall_back(partition);
    } else {
      lose(partition, layer);
      ++draft.map.lost_partitions;
    }
  }
}

// With no margin left, old copies could not make up for a loss. But one whose node is awaited, is
// just back, or only waits for the layers to go, still saves a fill.
void release_old_copies(Draft& draft) {
  const size_t limit = Machines(draft.map).limit();
  // Copies come together only once the other machines have left the cluster for good.
  const size_t least = count_up(draft.map) >= draft.map.copies ? limit : 0;
  for (PartitionId id = 0; id < kPartitions; ++id) {
    Partition& partition = draft.map.partitions[id];
    std::vector<Copy>& chain = partition.chain;
    for (Copy& copy : chain) copy.sparse &= !partition.dormant.empty();
    partition.fallback.per_machine = std::max<size_t>(partition.fallback.per_machine, least);
    const bool whole = is_whole(draft.map, partition);
    if (whole) begin_anew(draft.map, partition, limit);
    if (!whole && partition.fallback.covers()) continue;
    const bool layered = !partition.dormant.empty() || !draft.old.partitions[id].dormant.empty();
    std::erase_if(partition.fallback.old_copies, [&](const OldCopy& old) {
      const Member& member = draft.map.members[old.member];
      const bool can_rejoin = member.changed == draft.map.epoch || (layered && old.has_claim());
      const bool expected = member.awaited() || (member.up && can_rejoin);
      return !holds(chain, old.member) && (whole || !expected);
    });
  }
}

}  // namespace leasehold::control
