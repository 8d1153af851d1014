// Invariant: a layer is used only after its holders have been compared with every other member of
// the chain that it was, but for those that have been written off.
//
// One node's word is not enough. It may have come back on a snapshot of its segment, or the map may
// be from a backup of etcd, and it cannot know. Every acknowledged write went through a chain-mate,
// which has a higher version in the first case, and a newer map in the second.
//
// The holders were in sync, so the one with the highest version has all that was acknowledged. The
// joiners came after them, and so had no write that they lacked.
//
// The last chain is the last that the head wrote to, which may be older than the map's: the editor
// goes on changing the joiners of a head whose crash it has yet to notice. So a joiner that leaves
// still counts until the head says that it has adopted that map. The same edit notes the head's
// progress, which exposes any snapshot from before then.
#include <numeric>

#include "base/probe.h"
#include "control/planner/draft.h"

namespace leasehold::control {
namespace {

// For a holder whose joiners have been heard. Any true term may be that of another layer's chain.
constexpr Term kNoChain = kMaxTerm + 1;

bool was_joiner_of(const OldCopy& old, const Layer& layer) {
  return old.stopped_in != 0 && std::ranges::count(layer, old.stopped_in, &Copy::stopped_in) > 0;
}

// Whether the head was in sync in the old map's chain, so that this is no new chain.
bool is_continued(const Draft& draft, PartitionId id) {
  const std::vector<Copy>& chain = draft.map.partitions[id].chain;
  return !chain.empty() &&
         std::ranges::any_of(draft.old.partitions[id].chain, [&](const Copy& was) {
           return !is_joining(was) && draft.old.members[was.member].incarnation ==
                                          draft.map.members[chain[0].member].incarnation;
         });
}

void hear_joiners(Draft& draft, PartitionId id) {
  Partition& partition = draft.map.partitions[id];
  for (OldCopy& old : partition.fallback.old_copies) {
    const auto version = old.stopped_in != 0 ? draft.last_version(old.member, id) : std::nullopt;
    if (!version) continue;
    for (Layer& layer : partition.dormant) {
      if (was_joiner_of(old, layer)) note_joiners_version(layer, old.joined_in, *version);
    }
    old.joined_in = old.stopped_in = 0;
  }
}

// What a holder must have to speak for the layer. Nothing until the whole chain has been heard.
std::optional<Version> version_to_match(const Draft& draft, PartitionId id, const Layer& layer) {
  for (const OldCopy& old : draft.map.partitions[id].fallback.old_copies) {
    if (was_joiner_of(old, layer)) return std::nullopt;
  }
  Version highest = 0;
  for (const Copy& holder : layer) {
    const std::optional<Version> version = draft.last_version(holder.member, id);
    if (!version) return std::nullopt;
    highest = std::max({highest, *version, holder.reached});
  }
  return highest;
}

void compare_holders(Draft& draft, PartitionId id, Layer& layer) {
  if (std::ranges::count(layer, 0U, &Copy::stopped_in) == std::ssize(layer)) return;
  const std::optional<Version> highest = version_to_match(draft, id, layer);
  if (!highest) return;
  Partition& partition = draft.map.partitions[id];
  draft.new_term(id);
  for (const Copy& holder : std::exchange(layer, {})) {
    if (draft.last_version(holder.member, id) == highest) {
      layer.push_back(at_rest(holder));
    } else {
      LH_PROBE("control.outdated_holder_set_aside");
      set_aside(partition, holder);
    }
  }
  if (!layer.empty()) return;
  // No tombstones were kept against a snapshot, so no merge is sure to be right.
  partition.fallback.margin = 0;
  partition.fallback.lost.clear();
}

}  // namespace

// An earlier version may be from its old copy, of a write that went no further.
void note_joiners_version(Layer& layer, Term joined_in, Version version) {
  if (version < first_version(joined_in)) return;
  for (Copy& holder : layer) holder.reached = std::max(holder.reached, version);
}

void track_former_joiners(Draft& draft, PartitionId id) {
  Partition& partition = draft.map.partitions[id];
  const std::vector<Copy>& chain = partition.chain;
  for (OldCopy& old : partition.fallback.old_copies) {
    const Member& member = draft.map.members[old.member];
    for (const Copy& was : draft.old.partitions[id].chain) {
      const auto is_same = [&](const Copy& copy) {
        return copy.member == old.member && copy.since == was.since;
      };
      if (draft.old.members[was.member].id != member.id || !is_joining(was) ||
          old.stopped_in != 0 || std::ranges::any_of(chain, is_same) || !is_continued(draft, id))
        continue;
      if (old.left_in == 0) old.joined_in = was.since;
      old.left_in = member.up ? draft.map.epoch : member.changed;
    }
    if (old.left_in != 0 &&
        (chain.empty() || draft.has_adopted(draft.map.members[chain[0].member], old.left_in)))
      old.joined_in = old.left_in = 0;
  }
}

void doubt_layers_of(Draft& draft, MemberIndex member) {
  for (PartitionId id = 0; id < draft.map.partition_count(); ++id) {
    for (Layer& layer : draft.map.partitions[id].dormant) {
      for (Copy& holder : layer) {
        if (holder.member != member || holder.stopped_in != 0) continue;
        holder.stopped_in = kNoChain;
        draft.new_term(id);
      }
    }
  }
}

void compare_last_chains(Draft& draft) {
  if (!allows_reopening(draft)) return;
  for (PartitionId id = 0; id < draft.map.partition_count(); ++id) {
    hear_joiners(draft, id);
    for (Layer& layer : draft.map.partitions[id].dormant) compare_holders(draft, id, layer);
  }
}

std::vector<MemberIndex> absent_from_last_chains(const PartitionMap& map,
                                                 const Partition& partition) {
  std::vector<MemberIndex> absent;
  for (const Layer& layer : partition.dormant) {
    if (std::ranges::any_of(layer, std::bind_front(speaks_for_layer, std::cref(map)))) continue;
    for (const Copy& holder : layer) absent.push_back(holder.member);
    for (const OldCopy& old : partition.fallback.old_copies) {
      if (was_joiner_of(old, layer)) absent.push_back(old.member);
    }
  }
  if (map.cold_since != 0 && !absent.empty()) {  // Any member would count towards the quorum.
    absent.resize(map.members.size());
    std::iota(absent.begin(), absent.end(), 0);
  }
  std::erase_if(absent, [&](MemberIndex member) { return map.members[member].up; });
  return absent;
}

}  // namespace leasehold::control
