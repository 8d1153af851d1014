// How copies advance and leave. Every acknowledged write that is not counted as lost is on each
// in-sync copy of the chain, or on each holder of one dormant layer.
#include <set>

#include "base/probe.h"
#include "control/draft.h"

namespace leasehold::control {
namespace {

bool is_current(const Draft& draft, const PartitionTerm& claim) {
  return claim.partition < kPartitions && draft.map.partitions[claim.partition].term == claim.term;
}

// The first joiner, if `member` is the copy that fills it.
Copy* filled_by(Partition& partition, MemberIndex member) {
  const auto joiner = std::find_if(partition.chain.begin(), partition.chain.end(), is_joining);
  if (joiner == partition.chain.begin() || joiner == partition.chain.end()) return nullptr;
  return std::prev(joiner)->member == member ? &*joiner : nullptr;
}

bool restores(const Partition& partition, MemberIndex member) {
  return !partition.chain.empty() && !partition.dormant.empty() &&
         partition.dormant.front().front().member == member;
}

void apply_report(Draft& draft, MemberIndex from, const Report& report) {
  PartitionMap& map = draft.map;
  for (const PartitionTerm& claim : report.filled) {
    if (!is_current(draft, claim)) continue;
    if (Copy* joiner = filled_by(map.partitions[claim.partition], from)) {
      joiner->state = CopyState::kInSync;
      Member& receiver = map.members[joiner->member];
      if (!receiver.full) receiver.refusals = 0;
      draft.new_term(claim.partition);
    }
  }
  for (const PartitionTerm& claim : report.restored) {
    if (!is_current(draft, claim) || !restores(map.partitions[claim.partition], from)) continue;
    LH_PROBE("control.layer_restored");
    std::vector<Layer>& dormant = map.partitions[claim.partition].dormant;
    dormant.erase(dormant.begin());
    draft.new_term(claim.partition);
  }
  for (const PartitionTerm& claim : report.no_room) {
    if (!is_current(draft, claim)) continue;
    Partition& partition = map.partitions[claim.partition];
    partition.no_room = true;
    if (const Copy* joiner = filled_by(partition, from)) {
      Member& receiver = map.members[joiner->member];
      if (!receiver.full) count_failure(receiver.refusals);
      receiver.full = true;
      draft.stuck.push_back(claim.partition);
    }
  }
}

// Whether a member that is down can no longer be answering under an older map.
bool is_fenced(const Draft& draft, const Member& member) {
  if (member.changed == draft.map.epoch) return false;
  const Presence* node = draft.presence(member);
  // One that is back as it was keeps its copies.
  if (node != nullptr && node == draft.running(member.id) && !member.shunned) return false;
  return draft.time_in_state(member) >= kFenceWait || draft.has_adopted(member, member.changed) ||
         (node != nullptr && node->stopped);
}

// The dead are dropped only in favour of a copy that is known to have outlived them. Otherwise, of
// two that died together, the one noticed last would be left as the only holder.
bool may_drop(const Draft& draft, const std::vector<Copy>& chain, const std::vector<bool>& fenced) {
  uint32_t marked = 0;
  for (const Copy& copy : chain) {
    if (draft.is_up(copy)) continue;
    if (!fenced[copy.member]) return false;
    marked = std::max(marked, draft.map.members[copy.member].changed);
  }
  if (marked == 0) return false;
  const auto survivor =
      std::find_if(chain.begin(), chain.end(), [&](const Copy& copy) { return draft.is_up(copy); });
  return survivor == chain.end() || draft.has_adopted(draft.map.members[survivor->member], marked);
}

void drop_from(Draft& draft, PartitionId id) {
  Partition& partition = draft.map.partitions[id];
  Layer stopped;
  std::erase_if(partition.chain, [&](const Copy& copy) {
    if (draft.is_up(copy)) return false;
    if (!is_joining(copy)) stopped.push_back({.member = copy.member, .since = copy.since});
    return true;
  });
  if (partition.chain.empty() || is_joining(partition.chain.front())) {
    LH_PROBE("control.layer_made");
    partition.dormant.insert(partition.dormant.begin(), std::move(stopped));
    if (!partition.chain.empty()) partition.chain.front().state = CopyState::kInSync;
  }
  draft.new_term(id);
}

}  // namespace

void apply_reports(Draft& draft) {
  for (size_t i = 0; i < draft.map.members.size(); ++i) {
    const Presence* node = draft.presence(draft.map.members[i]);
    if (node != nullptr) apply_report(draft, i, node->report);
  }
}

void drop_down_copies(Draft& draft) {
  std::vector<bool> fenced;
  for (const Member& member : draft.map.members) {
    fenced.push_back(!member.up && is_fenced(draft, member));
  }
  for (PartitionId id = 0; id < kPartitions; ++id) {
    if (may_drop(draft, draft.map.partitions[id].chain, fenced)) drop_from(draft, id);
  }
}

void void_layers(Draft& draft, MemberIndex member) {
  for (PartitionId id = 0; id < kPartitions; ++id) {
    std::vector<Layer>& dormant = draft.map.partitions[id].dormant;
    const auto layer = std::find_if(dormant.begin(), dormant.end(),
                                    [member](const Layer& each) { return holds(each, member); });
    if (layer == dormant.end()) continue;
    std::erase_if(*layer, [member](const Copy& copy) { return copy.member == member; });
    if (layer->empty()) {
      // Older layers go too: they may hold versions that the lost one had replaced or removed.
      LH_PROBE("control.layer_lost");
      dormant.erase(layer, dormant.end());
      ++draft.map.lost_partitions;
    }
    draft.new_term(id);
  }
}

void retire_replaced(Draft& draft) {
  std::set<std::tuple<MemberIndex, PartitionId, Term>> agreed;
  for (size_t i = 0; i < draft.map.members.size(); ++i) {
    const Presence* node = draft.presence(draft.map.members[i]);
    if (node == nullptr) continue;
    for (const PartitionTerm& claim : node->leaving) agreed.emplace(i, claim.partition, claim.term);
  }
  for (PartitionId id = 0; id < kPartitions; ++id) {
    Partition& partition = draft.map.partitions[id];
    std::vector<Copy>& chain = partition.chain;
    const auto old =
        std::find_if(chain.begin(), chain.end(), [](const Copy& copy) { return copy.replaced; });
    const auto staying = std::count_if(chain.begin(), chain.end(), [&](const Copy& copy) {
      return !copy.replaced && !is_joining(copy) && draft.is_up(copy);
    });
    for (Copy& copy : chain) {
      const bool needed = !copy.replaced || staying < draft.map.copies;
      if (copy.state != CopyState::kLeaving || !needed) continue;
      LH_PROBE("control.leaving_called_off");
      copy.state = CopyState::kInSync;
      draft.new_term(id);
    }
    if (old == chain.end() || staying < draft.map.copies) continue;
    if (old->state == CopyState::kLeaving && agreed.contains({old->member, id, partition.term})) {
      chain.erase(old);
      draft.new_term(id);
    } else {
      old->state = CopyState::kLeaving;
    }
  }
}

}  // namespace leasehold::control
