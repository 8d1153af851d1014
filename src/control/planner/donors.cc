// Copies evict apart, so each may have plain values that no other has. A joiner is filled by the
// copy before it, and must get those of the copy that it replaces.
//
// Invariant: a move's joiner comes in sync only behind its donor. A handover puts the donor there.
#include "base/probe.h"
#include "control/planner/draft.h"

namespace leasehold::control {

bool donor_is_out_of_place(const PartitionMap& map, const Partition& partition) {
  const std::vector<Copy>& chain = partition.chain;
  const auto joiner = std::ranges::find_if(chain, is_joining);
  return joiner != chain.end() && std::ranges::any_of(chain.begin(), joiner, &Copy::replaced) &&
         !joiner[-1].replaced && is_whole(map, partition);
}

// order_chains() calls off a handover that takes too long. Writes then get a pause.
void put_donors_last(Draft& draft) {
  for (PartitionId id = 0; id < draft.map.partition_count(); ++id) {
    Partition& partition = draft.map.partitions[id];
    std::vector<Copy>& chain = partition.chain;
    const auto joiner = std::ranges::find_if(chain, is_joining);
    if (joiner == chain.end()) continue;
    if (!partition.handover) {
      partition.handover =
          donor_is_out_of_place(draft.map, partition) &&
          std::ranges::all_of(chain, std::bind_front(&Draft::is_up, &draft)) &&
          (partition.term != draft.old.partitions[id].term ||
           draft.timers.age(Timers::Kind::kRest, id, partition.term) >= kHandoverPause);
    } else if (draft.may_reorder(id)) {
      LH_PROBE("control.donor_put_last");
      std::stable_partition(chain.begin(), joiner, std::not_fn(&Copy::replaced));
      draft.new_term(id);
    }
  }
}

}  // namespace leasehold::control
