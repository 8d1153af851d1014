// Evens out who heads the chains, without moving data. New copies join at the end, so a member that
// has joined or restarted would otherwise head none. A handover holds up a partition's writes for
// two edits, so it waits until all else is done, and is used only on a marked difference.
#include "base/probe.h"
#include "control/draft.h"

namespace leasehold::control {
namespace {

constexpr size_t kMaxHandovers = 32;
constexpr double kTolerance = 0.15;  // As a fraction of a member's fair number of heads.

class HeadCounts {
 public:
  explicit HeadCounts(const PartitionMap& map)
      : heads_(map.members.size()), fair_(map.members.size()) {
    for (const Partition& partition : map.partitions) {
      if (!partition.chain.empty()) ++heads_[partition.chain[0].member];
      for (const Copy& copy : partition.chain) fair_[copy.member] += 1.0 / map.copies;
    }
  }

  // The place of a copy that should head the chain instead, or 0. Counts it as the head.
  size_t choose(const std::vector<Copy>& chain) {
    const auto best = std::min_element(chain.begin(), chain.end(), [&](auto& a, auto& b) {
      return ratio(a.member, 1) < ratio(b.member, 1);
    });
    if (ratio(chain[0].member, -1) - ratio(best->member, 1) <= kTolerance) return 0;
    --heads_[chain[0].member];
    ++heads_[best->member];
    return best - chain.begin();
  }

 private:
  double ratio(MemberIndex member, int extra) const {
    return (heads_[member] + extra) / fair_[member];
  }

  std::vector<int> heads_;
  std::vector<double> fair_;
};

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

}  // namespace

void balance_heads(Draft& draft) {
  HeadCounts counts(draft.map);
  bool at_rest = true;
  for (PartitionId id = 0; id < kPartitions; ++id) {
    const Partition& partition = draft.map.partitions[id];
    at_rest &= is_quiet(draft, id) && partition.dormant.empty() && !partition.handover;
    if (partition.handover) finish_handover(draft, counts, id);
  }
  // The pause before each batch keeps the share of writes that are held up small.
  if (!at_rest || differ(draft.old, draft.map) ||
      draft.timers.age(Timers::Kind::kRest, draft.old.epoch) < kHandoverPause) {
    return;
  }
  // Each batch starts somewhere else, so that one that is called off is not tried again at once.
  size_t started = 0;
  for (uint32_t i = 0; i < kPartitions && started < kMaxHandovers; ++i) {
    Partition& partition = draft.map.partitions[(i + draft.map.epoch * 251) % kPartitions];
    partition.handover = counts.choose(partition.chain) != 0;
    started += partition.handover ? 1 : 0;
  }
}

}  // namespace leasehold::control
