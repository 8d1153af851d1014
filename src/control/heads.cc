// Evens out who heads the chains, without moving data. New copies join at the end, so a member that
// has joined or restarted would otherwise head none. A handover holds up a partition's writes for
// two edits, so it waits until all else is done, and is used only on a marked difference.
// A member that clients cannot reach is made to head none.
#include "base/probe.h"
#include "control/alike.h"

namespace leasehold::control {
namespace {

constexpr size_t kMaxHandovers =
    256;  // Most batches of puts meet even a few, so few rounds are best.
constexpr double kTolerance = 0.15;  // As a fraction of a member's fair number of heads.
constexpr double kUnreachedRatio = 2 * kPartitions;  // Outweighs any other.

class HeadCounts {
 public:
  explicit HeadCounts(const PartitionMap& map)
      : heads_(map.members.size()), fair_(map.members.size()) {
    for (const Partition& partition : map.partitions) {
      if (!partition.chain.empty()) ++heads_[partition.chain[0].member];
      for (const Copy& copy : partition.chain) fair_[copy.member] += 1.0 / map.copies;
    }
  }

  void spare(MemberIndex member) { spared_.insert(member); }

  // By how much the head would still be ahead of the best other copy, had they changed places.
  double gap(const std::vector<Copy>& chain) const {
    return ratio(chain[0].member, -1) - ratio(least_busy(chain)->member, 1);
  }

  // The place of a copy that should head the chain instead, or 0. Counts it as the head.
  size_t choose(const std::vector<Copy>& chain) {
    if (gap(chain) <= kTolerance) return 0;
    const auto best = least_busy(chain);
    --heads_[chain[0].member];
    ++heads_[best->member];
    return best - chain.begin();
  }

  bool is_owed(const std::vector<Copy>& chain, MemberIndex member) const {
    return heads_[member] == 0 && least_busy(chain)->member == member && gap(chain) > kTolerance;
  }

 private:
  std::vector<Copy>::const_iterator least_busy(const std::vector<Copy>& chain) const {
    return std::min_element(chain.begin(), chain.end(), [&](const Copy& a, const Copy& b) {
      return ratio(a.member, 1) < ratio(b.member, 1);
    });
  }

  double ratio(MemberIndex member, int extra) const {
    return spared_.contains(member) ? kUnreachedRatio : (heads_[member] + extra) / fair_[member];
  }

  std::vector<int> heads_;
  std::vector<double> fair_;
  std::set<MemberIndex> spared_;
};

bool is_at_rest(const PartitionMap& map, const Partition& partition) {
  return is_quiet(map, partition) && partition.dormant.empty();
}

// A handover that the head does not complete is called off, so that writes go on.
void finish_handover(Draft& draft, HeadCounts& counts, PartitionId id) {
  Partition& partition = draft.map.partitions[id];
  const Presence* head = draft.presence(draft.map.members[partition.chain[0].member]);
  const PartitionTerm claim{id, partition.term};
  const bool waived = draft.situation.handovers_waived;
  if (!waived && head != nullptr &&
      std::count(head->report.quiet.begin(), head->report.quiet.end(), claim) > 0) {
    LH_PROBE("control.head_handed_over");
    std::swap(partition.chain[0], partition.chain[counts.choose(partition.chain)]);
    draft.new_term(id);
  } else if (waived ||
             draft.timers.age(Timers::Kind::kHandover, id, partition.term) >= kHandoverTimeout) {
    LH_PROBE("control.handover_called_off");
    draft.new_term(id);
  }
}

// The widest gap goes first. A member that is back thus heads the runs that it did before.
void start_handovers(PartitionMap& map, HeadCounts& counts) {
  const auto gap = [&](const Alike& alike) { return counts.gap(map.partitions[alike[0]].chain); };
  const auto is_uneven = [&](const Partition& each) { return counts.gap(each.chain) > kTolerance; };
  if (std::ranges::none_of(map.partitions, is_uneven)) return;
  // Each batch starts somewhere else, so that one that is called off is not tried again at once.
  std::vector<Alike> uneven = quiet_partitions_by_holders(map, map.epoch * 251);
  std::erase_if(uneven, [&](const Alike& alike) { return gap(alike) <= kTolerance; });
  for (size_t started = 0; started < kMaxHandovers && !uneven.empty(); ++started) {
    const auto widest = std::ranges::max_element(uneven, {}, gap);
    Partition& partition = map.partitions[widest->back()];
    partition.handover = counts.choose(partition.chain) != 0;
    widest->pop_back();
    if (widest->empty()) uneven.erase(widest);
  }
}

}  // namespace

bool awaits_first_heads(const PartitionMap& map, MemberIndex member) {
  const auto at_rest = [&](const Partition& each) { return is_at_rest(map, each); };
  if (!std::ranges::all_of(map.partitions, at_rest)) return false;
  const HeadCounts counts(map);
  return std::ranges::any_of(map.partitions, [&](const Partition& each) {
    return (each.handover && holds(each.chain, member)) || counts.is_owed(each.chain, member);
  });
}

void balance_heads(Draft& draft) {
  HeadCounts counts(draft.map);
  size_t left = most_outcasts(draft.map);
  for (size_t i = 0; i < draft.map.members.size() && left > 0; ++i) {
    const Presence* node = draft.presence(draft.map.members[i]);
    if (node == nullptr || !node->unreached || !draft.map.members[i].up) continue;
    counts.spare(i);
    --left;
  }
  bool at_rest = draft.membership_has_settled();
  for (PartitionId id = 0; id < kPartitions; ++id) {
    const Partition& partition = draft.map.partitions[id];
    at_rest &= is_at_rest(draft.map, partition) && !partition.handover;
    if (partition.handover) finish_handover(draft, counts, id);
  }
  // The pause before each batch keeps the share of writes that are held up small.
  if (!at_rest || differ(draft.old, draft.map) ||
      draft.timers.age(Timers::Kind::kRest, draft.old.epoch) < kHandoverPause) {
    return;
  }
  start_handovers(draft.map, counts);
}

}  // namespace leasehold::control
