#include "control/recovery/lineage.h"

#include <set>

namespace leasehold::control {

Lineage extended(Lineage runs, EditRun tip) {
  constexpr size_t kMaxRuns = 32;
  std::ranges::stable_sort(runs, std::greater(), &EditRun::last);
  Lineage lineage{tip};
  std::set<uint64_t> ids{tip.id};
  for (const EditRun& run : runs) {
    if (!ids.insert(run.id).second) continue;
    lineage.push_back({lineage.size() + 1 < kMaxRuns ? run.id : 0, run.last});
    if (lineage.back().id == 0) break;
  }
  std::ranges::reverse(lineage);
  return lineage;
}

}  // namespace leasehold::control
