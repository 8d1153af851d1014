// While every copy of a partition is down, a chain above them takes the new writes. Once they are
// back, that chain becomes a layer and is merged into the oldest, so the bulk of the data stays
// where it is. The other way round, full nodes would evict to hold it, only to send it back.
#include "base/probe.h"
#include "control/draft.h"

namespace leasehold::control {

bool can_revive_oldest_layer(const Draft& draft, const Partition& partition) {
  const auto is_back = [&](const Layer& layer) {
    return std::ranges::any_of(layer, [&](const Copy& copy) { return draft.is_up(copy); });
  };
  return !partition.dormant.empty() && partition.fallback.merging == 0 &&
         partition.fallback.layered_in != 0 && std::ranges::all_of(partition.dormant, is_back);
}

// Only the newer layers have versions from `layered_in` on, and they are restored newest first. So
// such an entry can be served as soon as it has come.
void put_oldest_layer_first(Partition& partition) {
  if (partition.dormant.size() == 1) return;
  LH_PROBE("control.stand_ins_merged");
  std::rotate(partition.dormant.begin(), partition.dormant.end() - 1, partition.dormant.end());
  partition.fallback.merging = partition.fallback.layered_in;
}

void retire_stand_in_chains(Draft& draft) {
  for (PartitionId id = 0; id < kPartitions; ++id) {
    Partition& partition = draft.map.partitions[id];
    std::vector<Copy>& chain = partition.chain;
    if (chain.empty() || !can_revive_oldest_layer(draft, partition)) continue;
    const auto joiners = std::ranges::find_if(chain, is_joining);
    if (!is_giving_way(partition)) {
      for (auto copy = chain.begin(); copy != joiners; ++copy) copy->state = CopyState::kLeaving;
      draft.new_term(id);
    } else if (std::all_of(chain.begin(), joiners,
                           [&](const Copy& copy) { return draft.has_agreed(id, copy); })) {
      Layer layer;
      for (const Copy& copy : std::exchange(chain, {})) {
        is_joining(copy) ? set_aside(partition, copy, /*stand_in=*/true)
                         : layer.push_back({.member = copy.member, .since = copy.since});
      }
      partition.dormant.insert(partition.dormant.begin(), std::move(layer));
      draft.new_term(id);
    }
  }
}

}  // namespace leasehold::control
