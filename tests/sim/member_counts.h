// How many members the nodes believe their cluster to have.
#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <vector>

namespace leasehold::sim {

class MemberCounts {
 public:
  void note_stored(uint32_t epoch, size_t members) { by_epoch_[epoch] = members; }

  // In the newest of the maps that the nodes hold, or 0. A later one may have gone with etcd.
  size_t in_newest_of(const std::vector<uint32_t>& held) const {
    const auto newest = by_epoch_.find(held.empty() ? 0 : std::ranges::max(held));
    return newest == by_epoch_.end() ? 0 : newest->second;
  }

 private:
  std::map<uint32_t, size_t> by_epoch_;
};

}  // namespace leasehold::sim
