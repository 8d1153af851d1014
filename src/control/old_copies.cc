// Keeps what leaves a chain until the partition is whole again, and falls back on it.
//
// Invariant: each write acknowledged since the partition was whole is on `margin + 1` of its
// holders, as a value, a tombstone or a checkpoint. So after the loss of one, the newest entry
// among the rest is right.
#include "base/probe.h"
#include "control/draft.h"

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
    partition.dormant.push_back({{.member = old.member, .since = old.since}});
  }
  partition.dormant = split_unlike(partition.dormant);
  Term& merging = partition.fallback.merging;
  merging = std::max(merging, partition.chain.empty() ? partition.term : partition.chain[0].since);
  if (partition.dormant.empty()) merging = 0;
}

// Older layers go too: they may hold versions that the lost one had replaced or removed. So may
// what a merge has brought so far, and the chain keeps only its own writes.
void lose(Partition& partition, std::vector<Layer>::iterator layer) {
  LH_PROBE("control.layer_lost");
  partition.dormant.erase(layer, partition.dormant.end());
  if (partition.fallback.merging == 0) return;
  LH_PROBE("control.merge_lost");
  partition.dormant.clear();
  Fallback& fallback = partition.fallback;
  fallback.void_before = std::max(fallback.void_before, std::exchange(fallback.merging, 0));
}

}  // namespace

void set_aside(Partition& partition, const Copy& copy) {
  for (OldCopy& old : partition.fallback.old_copies) {
    if (old.member != copy.member) continue;
    old.checked = false;
    return;
  }
  partition.fallback.old_copies.push_back({copy.member, copy.since});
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
  partition.dormant.erase(partition.dormant.begin());
  if (partition.dormant.empty()) partition.fallback.merging = 0;
}

void write_off(Draft& draft, MemberIndex member) {
  const auto is_member = [member](const auto& copy) { return copy.member == member; };
  for (PartitionId id = 0; id < kPartitions; ++id) {
    Partition& partition = draft.map.partitions[id];
    const auto layer = std::find_if(partition.dormant.begin(), partition.dormant.end(),
                                    [member](const Layer& each) { return holds(each, member); });
    const bool in_layer = layer != partition.dormant.end();
    if (!in_layer && std::erase_if(partition.fallback.old_copies, is_member) == 0) continue;
    const bool covered = partition.fallback.margin > 0;
    if (covered) --partition.fallback.margin;
    if (!in_layer) continue;
    draft.new_term(id);
    std::erase_if(*layer, is_member);
    if (!layer->empty()) continue;
    if (covered) {
      partition.dormant.erase(layer);
      fall_back(partition);
    } else {
      lose(partition, layer);
      ++draft.map.lost_partitions;
    }
  }
}

// With no margin left, old copies could not make up for a loss. But one whose node is awaited, or
// is just back, still saves a fill.
void release_old_copies(Draft& draft) {
  for (Partition& partition : draft.map.partitions) {
    const std::vector<Copy>& chain = partition.chain;
    const bool whole =
        partition.dormant.empty() &&
        std::count_if(chain.begin(), chain.end(), std::not_fn(is_joining)) >= draft.map.copies;
    if (whole) partition.fallback.margin = draft.map.copies - 1;
    if (!whole && partition.fallback.margin > 0) continue;
    std::erase_if(partition.fallback.old_copies, [&](const OldCopy& old) {
      const Member& member = draft.map.members[old.member];
      const bool expected = member.awaited() || (member.up && member.changed == draft.map.epoch);
      return !holds(chain, old.member) && (whole || !expected);
    });
  }
}

}  // namespace leasehold::control
