// Puts chains in order, without moving data. A replica set keeps the order that most of its chains
// have, so a member that restarts comes back as its tail, and nothing is handed over. In a stray
// partition, each member of a set keeps to its end. Members with no set share the heading evenly.
// One that clients cannot reach goes last.
//
// A handover holds up a partition's writes for two edits, so it waits until all else is done.
#include <cmath>

#include "base/probe.h"
#include "control/planner/alike.h"
#include "control/planner/replica_sets.h"

namespace leasehold::control {
namespace {

// Most batches of puts meet even a few, so few rounds are best.
constexpr size_t kMaxHandovers = 256;
constexpr double kTolerance = 0.15;  // As a fraction of a member's fair number of heads.

class ChainOrder {
 public:
  explicit ChainOrder(const PartitionMap& map) : members_(map.members.size()) {
    std::vector<size_t> depth(map.members.size());
    for (const Partition& partition : map.partitions) {
      for (size_t i = 0; i < partition.chain.size(); ++i) {
        const MemberIndex member = partition.chain[i].member;
        members_[member].heads += i == 0 ? 1 : 0;
        members_[member].fair_heads += 1.0 / map.copies;
        if (mates_in(map, partition.chain, member) + 1 == map.copies) depth[member] += i;
      }
    }
    const std::vector<std::vector<MemberIndex>> mates = mates_of(map);
    for (size_t i = 0; i < mates.size(); ++i) {
      const auto is_ahead = [&](size_t mate) {
        return std::pair(depth[mate], mate) < std::pair(depth[i], i);
      };
      if (!mates[i].empty()) members_[i].place = 2 * std::ranges::count_if(mates[i], is_ahead);
    }
  }

  void put_last(MemberIndex member) { members_[member].place = SIZE_MAX; }

  // How badly the chain is out of order. If that is only a matter of evenness, it is by how much
  // the head would still be ahead of the best other copy, had they changed places.
  double gap(const std::vector<Copy>& chain) const {
    if (!std::ranges::is_sorted(chain, {}, std::bind_front(&ChainOrder::place, this)))
      return INFINITY;
    return ratio(chain[0], -1) - ratio(*best_head(chain), 1);
  }
  bool is_out_of_order(const std::vector<Copy>& chain) const { return gap(chain) > kTolerance; }

  // Counts its new head as such.
  std::vector<Copy> arrange(std::vector<Copy> chain) {
    --members_[chain[0].member].heads;
    std::swap(chain[0], chain[best_head(chain) - chain.cbegin()]);
    std::ranges::stable_sort(chain, {}, std::bind_front(&ChainOrder::place, this));
    ++members_[chain[0].member].heads;
    return chain;
  }

  bool is_owed(const std::vector<Copy>& chain, MemberIndex member) const {
    return members_[member].heads == 0 && best_head(chain)->member == member &&
           is_out_of_order(chain);
  }

 private:
  static constexpr size_t kNoSet = 1;  // After the heads of sets, and before their other members.

  struct Standing {
    size_t place = kNoSet;
    int heads = 0;
    double fair_heads = 0;
  };

  size_t place(const Copy& copy) const { return members_[copy.member].place; }

  double ratio(const Copy& copy, int extra) const {
    const Standing& member = members_[copy.member];
    return member.place == kNoSet ? (member.heads + extra) / member.fair_heads : 0;
  }

  std::vector<Copy>::const_iterator best_head(const std::vector<Copy>& chain) const {
    return std::ranges::min_element(
        chain, {}, [&](const Copy& copy) { return std::pair(place(copy), ratio(copy, 1)); });
  }

  std::vector<Standing> members_;
};

// A handover that the head does not complete is called off, so that writes go on.
void finish_handover(Draft& draft, ChainOrder& order, PartitionId id) {
  Partition& partition = draft.map.partitions[id];
  if (draft.may_reorder(id)) {
    LH_PROBE("control.head_handed_over");
    if (order.is_out_of_order(partition.chain)) partition.chain = order.arrange(partition.chain);
    draft.new_term(id);
  } else if (draft.situation.handovers_waived ||
             draft.timers.age(Timers::Kind::kHandover, id, partition.term) >= kHandoverTimeout) {
    LH_PROBE("control.handover_called_off");
    draft.new_term(id);
  }
}

// The widest gap goes first.
void start_handovers(PartitionMap& map, ChainOrder& order) {
  const auto gap = [&](const Alike& alike) { return order.gap(map.partitions[alike[0]].chain); };
  const auto is_due = [&](const Partition& each) { return order.is_out_of_order(each.chain); };
  if (std::ranges::none_of(map.partitions, is_due)) return;
  // Each batch starts somewhere else, so that one that is called off is not tried again at once.
  std::vector<Alike> uneven = quiet_partitions_by_holders(map, map.epoch * 251);
  std::erase_if(uneven, [&](const Alike& alike) { return !is_due(map.partitions[alike[0]]); });
  for (size_t started = 0; started < kMaxHandovers && !uneven.empty(); ++started) {
    const auto widest = std::ranges::max_element(uneven, {}, gap);
    Partition& partition = map.partitions[widest->back()];
    partition.handover = is_due(partition) && order.arrange(partition.chain) != partition.chain;
    widest->pop_back();
    if (widest->empty()) uneven.erase(widest);
  }
}

}  // namespace

void order_first_chains(PartitionMap& map) {
  ChainOrder order(map);
  for (int pass = 0; pass < 2; ++pass) {
    for (Partition& partition : map.partitions) partition.chain = order.arrange(partition.chain);
  }
}

bool awaits_first_heads(const PartitionMap& map, MemberIndex member) {
  const auto at_rest = [&](const Partition& each) { return is_at_rest(map, each); };
  if (!std::ranges::all_of(map.partitions, at_rest)) return false;
  const ChainOrder order(map);
  return std::ranges::any_of(map.partitions, [&](const Partition& each) {
    return (each.handover && holds(each.chain, member)) || order.is_owed(each.chain, member);
  });
}

void order_chains(Draft& draft) {
  ChainOrder order(draft.map);
  size_t left = most_outcasts(draft.map);
  for (size_t i = 0; i < draft.map.members.size() && left > 0; ++i) {
    const Presence* node = draft.presence(draft.map.members[i]);
    if (node == nullptr || !node->unreached || !draft.map.members[i].up) continue;
    order.put_last(i);
    --left;
  }
  bool at_rest = draft.membership_has_settled();
  for (PartitionId id = 0; id < kPartitions; ++id) {
    const Partition& partition = draft.map.partitions[id];
    at_rest &= is_at_rest(draft.map, partition) && !partition.handover;
    if (partition.handover) finish_handover(draft, order, id);
  }
  // The pause before each batch keeps the share of writes that are held up small.
  if (!at_rest || differ(draft.old, draft.map) ||
      draft.timers.age(Timers::Kind::kRest, draft.old.epoch) < kHandoverPause) {
    return;
  }
  start_handovers(draft.map, order);
}

}  // namespace leasehold::control
