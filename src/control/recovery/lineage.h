// Says which maps a map has taken the place of. Epochs alone cannot: an etcd that has gone back to
// a backup gives them out again, to other maps.
//
// No editor sends two maps with the same run and epoch. So that pair names a map, and a lineage is
// the runs that led to it, the oldest first. A run with id 0 stands for all that is too old to be
// remembered, and for the maps of releases that kept no lineage.
#pragma once

#include <algorithm>
#include <vector>

#include "wire/partition_map.h"

namespace leasehold::control {

using Lineage = std::vector<EditRun>;

inline uint32_t epoch_of(const Lineage& lineage) {
  return lineage.empty() ? 0 : lineage.back().last;
}

// All that `includes` needs of an older lineage.
inline Lineage tip_of(const Lineage& lineage) {
  return lineage.empty() ? Lineage{} : Lineage{lineage.back()};
}

// Whether the map of `older` is that of `newer`, or came before it.
inline bool includes(const Lineage& newer, const Lineage& older) {
  return older.empty() || std::ranges::any_of(newer, [&tip = older.back()](const EditRun& run) {
           return (run.id == 0 || run.id == tip.id) && run.last >= tip.last;
         });
}

// Likewise, but not merely because that map is too old to be remembered.
inline bool surely_includes(Lineage newer, const Lineage& older) {
  std::erase_if(newer, [](const EditRun& run) { return run.id == 0; });
  return includes(newer, older);
}

// The epoch of the last map that led to both.
inline uint32_t fork_of(const Lineage& a, const Lineage& b) {
  uint32_t epoch = 0;
  for (const EditRun& run : a) {
    const auto same = std::ranges::find(b, run.id, &EditRun::id);
    if (same != b.end()) epoch = std::max(epoch, std::min(run.last, same->last));
  }
  return epoch;
}

// A map that is put back is a run of its own, with an even id.
inline uint64_t put_back_id(uint64_t run) { return run << 1; }

// The epoch of the last map that was put back, or 0.
inline uint32_t last_put_back(const Lineage& lineage) {
  uint32_t epoch = 0;
  for (const EditRun& run : lineage) {
    if (run.id != 0 && run.id % 2 == 0) epoch = run.last;
  }
  return epoch;
}

// The lineage of the map `tip`, which follows all that these runs led to.
Lineage extended(Lineage runs, EditRun tip);

}  // namespace leasehold::control
