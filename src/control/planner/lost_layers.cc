// Invariant: no copy that may have data is erased for the loss of another, unless an operator says
// so, and none is served.
//
// A lost layer may have replaced or removed any older value, and nothing that is left says which.
// To serve the older copies may take keys back in time, and to drop them loses keys that nobody had
// touched. So the partition waits, unless there is nothing to choose between. The loss is counted
// when it opens. A single partition never waits, since its values can be made again.
#include <span>

#include "base/probe.h"
#include "control/planner/absent_copies.h"
#include "control/planner/losses.h"

namespace leasehold::control {
namespace {

bool is_lost(const Layer& layer) { return layer.empty(); }

// The layers of a merge are in no order, so any of them may be older than the lost one.
auto first_in_doubt(auto& partition) {
  return partition.fallback.merging != 0 ? partition.dormant.begin()
                                         : std::ranges::find_if(partition.dormant, is_lost);
}

bool may_have_older_data(const Draft& draft, PartitionId id) {
  const Partition& partition = draft.map.partitions[id];
  const Term merging = partition.fallback.merging;
  const bool chain_merges = merging != 0 && !partition.chain.empty();
  if (chain_merges && !partition.chain[0].sparse) return true;
  const std::span older(first_in_doubt(partition), partition.dormant.end());
  const auto has_some = [&](const auto& copy) {
    // It was only ever a part of a newer chain, which has all that it has.
    const bool is_newer =
        merging == 0 ? copy.sparse && older.size() == 1 : chain_merges && copy.since >= merging;
    return !is_newer && draft.last_version(copy.member, id) != Version{0};
  };
  return std::ranges::any_of(partition.fallback.old_copies, has_some) ||
         std::ranges::any_of(
             older, [&](const Layer& layer) { return std::ranges::any_of(layer, has_some); });
}

// The chain keeps only its own writes, and not what a merge has brought it so far.
void drop_older_data(Partition& partition) {
  LH_PROBE("control.layer_lost");
  Fallback& fallback = partition.fallback;
  const auto keep_place = [&](MemberIndex member) {
    if (std::ranges::count(fallback.heirs, member) == 0) fallback.heirs.push_back(member);
  };
  for (const Layer& layer : std::span(first_in_doubt(partition), partition.dormant.end())) {
    for (const Copy& holder : layer) {
      if (!holder.sparse) keep_place(holder.member);
    }
  }
  partition.dormant.erase(first_in_doubt(partition), partition.dormant.end());
  std::erase_if(fallback.old_copies, [&](const OldCopy& old) {
    if (old.has_claim()) keep_place(old.member);
    return !holds(partition.chain, old.member);
  });
  fallback.layered_in = partition.dormant.empty() ? 0 : partition.term;
  if (fallback.merging == 0) return;
  LH_PROBE("control.merge_lost");
  fallback.void_before = std::max(fallback.void_before, std::exchange(fallback.merging, 0));
}

void open_on_older_data(Partition& partition) {
  LH_PROBE("control.older_copies_chosen");
  std::erase_if(partition.dormant, is_lost);
  fall_back(partition);
}

}  // namespace

void settle_lost_layers(Draft& draft) {
  for (PartitionId id = 0; id < draft.map.partition_count(); ++id) {
    Partition& partition = draft.map.partitions[id];
    if (!has_lost_layer(partition)) continue;
    if (partition.single) {
      LH_PROBE("single.given_up");
      lose_absent_copies(draft, id, Loss::kRecordLost);
      partition.lost_in = draft.new_term(id);
      drop_older_data(partition);
      continue;
    }
    const std::optional<Verb> choice = choice_for_partition(draft.situation, draft.map, id);
    const bool afresh = choice == Verb::kRecoverEmpty || !may_have_older_data(draft, id);
    if (!afresh && !choice) continue;
    draft.new_term(id);
    afresh ? drop_older_data(partition) : open_on_older_data(partition);
    note_loss(draft.map, id);
  }
}

}  // namespace leasehold::control
