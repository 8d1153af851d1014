// Puts chains in order, without moving data. Each member heads an even share of its partitions, so
// that the writers of every host have a head there. The chains of a replica set are rotations of
// one ring, so each member passes its writes on over one link. One that clients cannot reach goes
// last, as does one that is demoted for being slow.
//
// A handover holds up a partition's writes for two edits, so it waits until the map stands still.
#include <cmath>

#include "base/probe.h"
#include "control/planner/alike.h"
#include "control/planner/replica_sets.h"
#include "segment/layout.h"

namespace leasehold::control {
namespace {

// Most batches of puts meet even a few, so few rounds are best.
constexpr size_t kMaxHandovers = 256;
constexpr double kTolerance = 0.15;  // As a fraction of a member's fair number of heads.
constexpr double kNoGap = -1e-9;     // Equal ratios may differ by rounding.
// A map that has stood this long with a repair unfinished may stand for far longer.
constexpr Duration kLull = 3s;

class ChainOrder {
 public:
  explicit ChainOrder(const PartitionMap& map) : map_(map), members_(map.members.size()) {
    for (size_t i = 0; i < members_.size(); ++i)
      members_[i].last = map.members[i].slow.is_held_back();
    for (PartitionId id = 0; id < kPartitions; ++id) {
      const std::vector<Copy>& chain = map.partitions[id].chain;
      if (chain.empty()) continue;
      count_head(id, chain, 1);
      const auto able = std::ranges::count_if(chain, std::not_fn(is_joining));
      for (const Copy& copy : chain)
        members_[copy.member].fair_heads += is_joining(copy) ? 0 : 1.0 / able;
    }
  }

  void put_last(MemberIndex member) { members_[member].last = true; }

  // How badly the chain is out of order. If that is only a matter of evenness, it is by how much
  // the head would still be ahead of the best other copy, had they changed places.
  double gap(const std::vector<Copy>& chain) const {
    if (!std::ranges::is_sorted(chain, {}, [&](const Copy& copy) { return place(chain, copy); }))
      return INFINITY;
    return ratio(chain[0], -1) - ratio(*best_head(chain), 1);
  }
  // Handovers begin when some chain is out of order, and then go to any that they can improve.
  bool is_out_of_order(const std::vector<Copy>& chain) const { return gap(chain) > kTolerance; }
  bool can_improve(const std::vector<Copy>& chain) const { return gap(chain) > kNoGap; }

  // Counts its new head as such.
  std::vector<Copy> arrange(PartitionId id, std::vector<Copy> chain) {
    count_head(id, chain, -1);
    std::swap(chain[0], chain[best_head(chain) - chain.cbegin()]);
    const std::vector<Copy> headed = chain;
    std::ranges::stable_sort(chain, {}, [&](const Copy& copy) { return place(headed, copy); });
    count_head(id, chain, 1);
    return chain;
  }

  // A host's placed values go where its node heads, and each shard has a fixed part of the table.
  int lead_in_shard(PartitionId id) const {
    const std::vector<Copy>& chain = map_.partitions[id].chain;
    return members_[chain[0].member].by_shard[id % segment::kShards] -
           members_[best_head(chain)->member].by_shard[id % segment::kShards];
  }

  bool is_owed(const std::vector<Copy>& chain, MemberIndex member) const {
    return members_[member].heads == 0 && best_head(chain)->member == member &&
           is_out_of_order(chain);
  }

 private:
  struct Standing {
    bool last = false;
    int heads = 0;
    double fair_heads = 0;
    std::array<int, segment::kShards> by_shard{};  // The parts of `heads`.
  };

  void count_head(PartitionId id, const std::vector<Copy>& chain, int sign) {
    members_[chain[0].member].heads += sign;
    members_[chain[0].member].by_shard[id % segment::kShards] += sign;
  }

  // A set's ring is in the order of the map's members.
  std::pair<bool, MemberIndex> place(const std::vector<Copy>& chain, const Copy& copy) const {
    const MemberIndex head = chain[0].member;
    const bool is_ring = mates_in(map_, chain, head) + 1 == std::ssize(chain);
    return {members_[copy.member].last, is_ring ? copy.member - head : 0};
  }

  double ratio(const Copy& copy, int extra) const {
    const Standing& member = members_[copy.member];
    return (member.heads + extra) / member.fair_heads;
  }

  std::vector<Copy>::const_iterator best_head(const std::vector<Copy>& chain) const {
    return std::ranges::min_element(chain, {}, [&](const Copy& copy) {
      return std::pair(members_[copy.member].last, ratio(copy, 1));
    });
  }

  const PartitionMap& map_;
  std::vector<Standing> members_;
};

// A handover that the head does not complete is called off, so that writes go on.
void finish_handover(Draft& draft, ChainOrder& order, PartitionId id) {
  Partition& partition = draft.map.partitions[id];
  if (draft.may_reorder(id)) {
    LH_PROBE("control.head_handed_over");
    if (order.can_improve(partition.chain)) partition.chain = order.arrange(id, partition.chain);
    draft.new_term(id);
  } else if (draft.situation.handovers_waived ||
             draft.timers.age(Timers::Kind::kHandover, id, partition.term) >= kHandoverTimeout) {
    LH_PROBE("control.handover_called_off");
    draft.new_term(id);
  }
}

// Their writes are held up already, so all go at once.
void relieve_newly_demoted(PartitionMap& map) {
  for (Partition& partition : map.partitions) {
    if (!is_at_rest(map, partition) || map.copies_of(partition) == 1) continue;
    const Slowness& head = map.members[partition.chain[0].member].slow;
    partition.handover |= head.stage == Slowness::Stage::kDemoted && head.since == map.epoch;
  }
}

// The widest gap goes first.
void start_handovers(PartitionMap& map, ChainOrder& order) {
  const auto chain_of = [&](const Alike& alike) -> auto& { return map.partitions[alike[0]].chain; };
  const auto is_due = [&](const Partition& each) {
    return is_at_rest(map, each) && order.is_out_of_order(each.chain);
  };
  if (std::ranges::none_of(map.ordinary(), is_due)) return;
  // Each batch starts somewhere else, so that one that is called off is not tried again at once.
  std::vector<Alike> uneven = quiet_partitions_by_holders(map, map.epoch * 251);
  std::erase_if(uneven, [&](const Alike& alike) {
    return !is_at_rest(map, map.partitions[alike[0]]) || !order.can_improve(chain_of(alike));
  });
  for (size_t started = 0; started < kMaxHandovers && !uneven.empty(); ++started) {
    const auto widest = std::ranges::max_element(
        uneven, {}, [&](const Alike& alike) { return order.gap(chain_of(alike)); });
    if (!order.can_improve(chain_of(*widest))) return;
    const auto id =
        std::ranges::max_element(*widest, {}, std::bind_front(&ChainOrder::lead_in_shard, &order));
    Partition& partition = map.partitions[*id];
    partition.handover = order.arrange(*id, partition.chain) != partition.chain;
    widest->erase(id);
    if (widest->empty()) uneven.erase(widest);
  }
}

}  // namespace

void order_first_chains(PartitionMap& map) {
  ChainOrder order(map);
  for (int pass = 0; pass < 2; ++pass) {
    for (PartitionId id = 0; id < kPartitions; ++id)
      map.partitions[id].chain = order.arrange(id, map.partitions[id].chain);
  }
}

bool awaits_first_heads(const PartitionMap& map, MemberIndex member) {
  const auto at_rest = [&](const Partition& each) { return is_at_rest(map, each); };
  if (!std::ranges::all_of(map.ordinary(), at_rest)) return false;
  const ChainOrder order(map);
  return std::ranges::any_of(map.ordinary(), [&](const Partition& each) {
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
  const auto is_suspect = [](const Member& member) { return member.up && member.suspected != 0; };
  bool may_start = draft.membership_has_settled() && !lacks_quorum(draft.map) &&
                   std::ranges::none_of(draft.map.members, is_suspect);
  bool at_rest = true;
  for (PartitionId id = 0; id < kPartitions; ++id) {
    const Partition& partition = draft.map.partitions[id];
    at_rest &= is_at_rest(draft.map, partition);
    may_start &= !partition.handover;
    if (partition.handover) finish_handover(draft, order, id);
  }
  relieve_newly_demoted(draft.map);
  // The pause before each batch keeps the share of writes that are held up small.
  const Duration pause = at_rest ? kHandoverPause : kLull;
  if (may_start && !differ(draft.old, draft.map) &&
      draft.timers.age(Timers::Kind::kRest, draft.old.epoch) >= pause)
    start_handovers(draft.map, order);
}

}  // namespace leasehold::control
