// Keeps what leaves a chain until the partition is whole again, and falls back on it.
//
// Invariant: each write acknowledged since the partition was whole is on `margin + 1` of its
// holders, as a value, a tombstone or a checkpoint. So after the loss of one, the newest entry
// among the rest is right. No more than `spread` allows are on one machine or in one rack, so one
// that has cost the margin that much costs it no more, however often it comes back empty. A
// stand-in that took nothing costs none.
#include "base/probe.h"
#include "control/planner/absent_copies.h"
#include "control/planner/machines.h"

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

bool is_paid_for(const Fallback& fallback, const Member& member) {
  Neighbours neighbours(member);
  for (const Machine& machine : fallback.lost) neighbours.count(machine);
  return !neighbours.leave_room(fallback.spread);
}

// Counts the loss of a holder, and says whether the others make up for it.
bool spend_margin(Fallback& fallback, const Member& gone) {
  if (is_paid_for(fallback, gone)) return true;
  if (fallback.margin == 0) {
    fallback.lost.clear();
    return false;
  }
  --fallback.margin;
  fallback.lost.push_back({gone.host, gone.kernel, gone.rack});
  return true;
}

void clear_notes_on_layers(Partition& partition) {
  for (Copy& copy : partition.chain) copy.sparse = false;
  for (OldCopy& old : partition.fallback.old_copies) {
    if (old.left_in == 0) old.joined_in = old.stopped_in = 0;
  }
  partition.fallback.had_fresh_copies = false;
  partition.fallback.announced_in = 0;
}

// All of a whole partition is on the copies that stay, so from now on it is as safe as they are.
void begin_anew(const PartitionMap& map, Partition& partition, Spread limit) {
  Fallback& fallback = partition.fallback;
  fallback.margin = map.copies_of(partition) - 1;
  fallback.lost.clear();
  fallback.layered_in = 0;
  fallback.heirs.clear();
  const auto stays = [](const Copy& copy) { return !is_joining(copy) && !copy.replaced; };
  Spread& spread = fallback.spread;
  spread.per_machine = std::min(spread.per_machine, map.copies_of(partition));
  for (const auto most : {&Spread::per_machine, &Spread::per_rack}) {
    Spread tighter = spread;
    for (tighter.*most = limit.*most; tighter.*most < spread.*most; ++(tighter.*most)) {
      if (count_apart(map, partition.chain, tighter, stays) >= map.copies_of(partition))
        spread = tighter;
    }
  }
}

}  // namespace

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

OldCopy& set_aside(Partition& partition, const Copy& copy, bool stand_in) {
  for (OldCopy& old : partition.fallback.old_copies) {
    if (old.member != copy.member) continue;
    old.checked = false;
    return old;
  }
  return partition.fallback.old_copies.emplace_back(OldCopy{
      .member = copy.member, .since = copy.since, .stand_in = stand_in, .sparse = copy.sparse});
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

void write_off(Draft& draft, PartitionId id, MemberIndex member, Loss why) {
  Partition& partition = draft.map.partitions[id];
  const Member& gone = draft.map.members[member];
  if (why != Loss::kHeldElsewhere) lose_absent_copy(draft, id, gone.id, why);
  if (!has_data(partition, member)) return;
  const bool keeps_data = why == Loss::kDamaged;
  const Presence* farewell = draft.running(gone.id) == nullptr ? draft.presence(gone) : nullptr;
  const bool unused = farewell != nullptr && stood_in_unused(draft.map, id, member, *farewell);
  const bool covered = unused || spend_margin(partition.fallback, gone);
  const auto is_member = [member](const auto& copy) { return copy.member == member; };
  if (!keeps_data) std::erase_if(partition.fallback.old_copies, is_member);
  const auto layer = std::ranges::find_if(
      partition.dormant, [member](const Layer& each) { return holds(each, member); });
  if (layer == partition.dormant.end()) return;
  draft.new_term(id);
  if (keeps_data) set_aside(partition, *std::ranges::find_if(*layer, is_member));
  std::erase_if(*layer, is_member);
  // Old copies cannot begin a chain but by a merge, and with no margin that is an operator's
  // choice.
  const bool strands_old_copies = partition.chain.empty() && partition.dormant.size() == 1 &&
                                  !partition.fallback.old_copies.empty() && unused &&
                                  !partition.fallback.covers();
  if (!layer->empty() || !covered || strands_old_copies) return;  // See lost_layers.cc.
  partition.dormant.erase(layer);
  if (!unused || partition.fallback.covers()) fall_back(partition);
  if (partition.dormant.empty()) partition.fallback.merging = 0;
}

void write_off(Draft& draft, MemberIndex member, Loss why) {
  for (PartitionId id = 0; id < draft.map.partition_count(); ++id) {
    std::erase(draft.map.partitions[id].fallback.heirs, member);
    write_off(draft, id, member, why);
  }
}

// With no margin left, old copies could not make up for a loss. But one that was complete still
// saves a fill, and is what an operator could go back to. So only stand-ins are released then, and
// only while the chain has all of the partition.
void release_old_copies(Draft& draft) {
  const Spread limit = Machines(draft.map).limit();
  // Copies come together only once the other machines have left the cluster for good.
  const bool may_loosen = count_up(draft.map) >= draft.map.copies;
  for (PartitionId id = 0; id < draft.map.partition_count(); ++id) {
    Partition& partition = draft.map.partitions[id];
    std::vector<Copy>& chain = partition.chain;
    if (partition.dormant.empty()) clear_notes_on_layers(partition);
    track_former_joiners(draft, id);
    if (may_loosen) partition.fallback.spread.loosen_to(limit);
    const bool whole = is_whole(draft.map, partition);
    if (whole) begin_anew(draft.map, partition, limit);
    if (!whole && partition.fallback.covers()) continue;
    std::erase_if(partition.fallback.old_copies, [&](const OldCopy& old) {
      const Member& member = draft.map.members[old.member];
      const bool expected = member.awaited() || (member.up && member.changed == draft.map.epoch);
      const bool is_of_use =
          expected || old.has_claim() || old.left_in != 0 || !partition.dormant.empty();
      return !holds(chain, old.member) && (whole || !is_of_use);
    });
  }
}

}  // namespace leasehold::control
