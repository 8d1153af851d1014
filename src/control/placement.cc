// Brings every chain up to strength, from the first map on. Repair has no limit on copies in
// flight, since a short chain takes no writes; the data plane paces the bytes.
#include "base/probe.h"
#include "control/ledger.h"

namespace leasehold::control {
namespace {

using Fit = Ledger::Fit;

constexpr int kMaxFirstMapRounds = 64;

size_t staying(const std::vector<Copy>& chain) {
  return std::count_if(chain.begin(), chain.end(), [](const Copy& copy) { return !copy.replaced; });
}

// Of the copies on members that are up, the one whose member heads fewest chains for its share.
std::vector<Copy>::iterator best_head(const Draft& draft, const Ledger& ledger,
                                      std::vector<Copy>& copies) {
  const auto best = std::min_element(copies.begin(), copies.end(), [&](auto& a, auto& b) {
    return std::pair(!draft.is_up(a), ledger.head_excess(a.member)) <
           std::pair(!draft.is_up(b), ledger.head_excess(b.member));
  });
  return draft.is_up(*best) ? best : copies.end();
}

// Revival voids the other holders, so it must not rest on a registration that has outlived its
// process. Waiting for all of them, not just one, also lets the choice among them be even.
bool holders_have_answered(const Draft& draft) {
  const auto answered = [&](const Copy& copy) {
    const Member& member = draft.map.members[copy.member];
    return !member.up || draft.has_adopted(member, member.changed);
  };
  const std::vector<Partition>& partitions = draft.map.partitions;
  return std::all_of(partitions.begin(), partitions.end(), [&](const Partition& each) {
    return !each.chain.empty() || each.dormant.empty() ||
           std::all_of(each.dormant[0].begin(), each.dormant[0].end(), answered);
  });
}

// Gives the newest layer to a holder that is up: as the chain if there is none, else to restore.
// Only one holder is revived, since holders may differ in the writes that were in flight.
void wake_layer(Draft& draft, Ledger& ledger, PartitionId id) {
  Partition& partition = draft.map.partitions[id];
  while (!partition.dormant.empty()) {
    Layer& layer = partition.dormant.front();
    const auto holder = best_head(draft, ledger, layer);
    if (holder == layer.end() || (!partition.chain.empty() && draft.is_up(layer.front()))) return;
    draft.new_term(id);
    if (!partition.chain.empty()) return std::iter_swap(layer.begin(), holder);
    LH_PROBE("control.layer_revived");
    ledger.change(id, [&](auto& chain) { chain = {*holder}; });
    partition.dormant.erase(partition.dormant.begin());
  }
}

// A fresh chain is worth starting if it can take writes, and no holder is about to be readmitted.
bool may_start_chain(const Draft& draft, const Ledger& ledger, PartitionId id) {
  const PartitionMap& map = draft.map;
  const std::vector<Layer>& dormant = map.partitions[id].dormant;
  if (!dormant.empty() && std::any_of(dormant[0].begin(), dormant[0].end(), [&](const Copy& copy) {
        const Member& holder = map.members[copy.member];
        return draft.running(holder.id) != nullptr && !holder.shunned;
      })) {
    return false;
  }
  size_t free = 0;
  for (size_t i = 0; i < map.members.size() && free < map.copies; ++i) {
    free += ledger.fits(id, i, Fit::kEvenIfDraining, {}) ? 1 : 0;
  }
  return free == map.copies;
}

void recruit(Draft& draft, Ledger& ledger, PartitionId id) {
  const std::vector<Copy>& chain = draft.map.partitions[id].chain;
  const size_t copies = draft.map.copies;
  if (staying(chain) >= copies) return;
  const bool fresh = chain.empty();
  if (fresh && !may_start_chain(draft, ledger, id)) return;
  // A copy that was on its way out already has the data.
  ledger.change(id, [](auto& each) {
    for (Copy& copy : each) copy.replaced = false;
  });
  for (const Fit fit : {Fit::kGood, Fit::kEvenIfFull, Fit::kEvenOnSameHost, Fit::kEvenIfDraining}) {
    while (chain.size() < copies) {
      const auto member = ledger.pick(id, fit);
      if (!member) break;
      ledger.append(id, *member, fresh ? CopyState::kInSync : CopyState::kJoining);
    }
  }
}

// A joiner with no room is dropped if its move was only for balance, or if another can stand in.
void reroute(Draft& draft, Ledger& ledger, PartitionId id) {
  const Partition& partition = draft.map.partitions[id];
  if (partition.term != draft.old.partitions[id].term) return;
  const std::vector<Copy>& chain = partition.chain;
  const MemberIndex joiner = std::find_if(chain.begin(), chain.end(), is_joining)->member;
  const bool optional = std::any_of(chain.begin(), chain.end(), [&](const Copy& copy) {
    return copy.replaced && ledger.takes_copies(copy.member);
  });
  const auto other = optional ? std::nullopt : ledger.pick(id, Fit::kGood, joiner);
  if (!optional && !other) return;
  LH_PROBE("control.full_joiner_dropped");
  ledger.change(id, [joiner](auto& each) {
    std::erase_if(each, [joiner](const Copy& copy) { return copy.member == joiner; });
  });
  draft.new_term(id);
  if (other) ledger.append(id, *other, CopyState::kJoining);
}

// The first map holds no data yet, so its moves finish at once and its chains can be reordered.
void polish_first_map(Draft& draft, Ledger& ledger) {
  bool moved = true;
  for (int round = 0; moved && round < kMaxFirstMapRounds; ++round) {
    moved = false;
    start_moves(draft, ledger);
    for (PartitionId id = 0; id < kPartitions; ++id) {
      ledger.change(id, [&](auto& chain) {
        moved |= std::erase_if(chain, [](const Copy& copy) { return copy.replaced; }) > 0;
        chain.back().state = CopyState::kInSync;
      });
    }
  }
  for (int pass = 0; pass < 2; ++pass) {
    for (PartitionId id = 0; id < kPartitions; ++id) {
      ledger.change(
          id, [&](auto& chain) { std::iter_swap(chain.begin(), best_head(draft, ledger, chain)); });
    }
  }
}

// Moving while nodes come and go would move the same data twice.
bool membership_has_settled(const Draft& draft) {
  uint32_t changed = 0;
  for (const Member& member : draft.map.members) changed = std::max(changed, member.changed);
  return draft.timers.age(Timers::Kind::kMembership, changed) >= kSettleTime &&
         changed != draft.map.epoch;
}

}  // namespace

void place_copies(Draft& draft) {
  Ledger ledger(draft);
  for (const PartitionId id : draft.stuck) reroute(draft, ledger, id);
  const bool may_revive = holders_have_answered(draft);
  for (PartitionId id = 0; id < kPartitions; ++id) {
    if (may_revive || !draft.map.partitions[id].chain.empty()) wake_layer(draft, ledger, id);
  }
  for (PartitionId id = 0; id < kPartitions; ++id) recruit(draft, ledger, id);
  if (draft.old.epoch == 0) {
    polish_first_map(draft, ledger);
  } else if (membership_has_settled(draft)) {
    start_moves(draft, ledger);
  }
}

}  // namespace leasehold::control
