// The connection over which each claim was last granted or renewed, for the takes that wait for
// stragglers. One that has closed is the first sign of a taker's death. It ends no lease.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "cluster/types.h"

namespace leasehold::queue {

class TakerLinks {
 public:
  void note(uint64_t claim, const cluster::Waiter& taker, Time now, Duration lease) {
    if (links_.size() >= sweep_at_) {
      absl::erase_if(links_, [&](const auto& each) { return each.second.until < now; });
      sweep_at_ = kFirstSweepAt + 2 * links_.size();
    }
    links_[claim] = {taker.outlet, now + lease};
  }
  bool has_closed(uint64_t claim) const {
    const auto link = links_.find(claim);
    if (link == links_.end()) return false;
    const std::shared_ptr<cluster::Outlet> outlet = link->second.outlet.lock();
    return outlet == nullptr || outlet->closed();
  }

 private:
  static constexpr size_t kFirstSweepAt = 64;
  struct Link {
    std::weak_ptr<cluster::Outlet> outlet;
    Time until;
  };

  absl::flat_hash_map<uint64_t, Link> links_;
  size_t sweep_at_ = kFirstSweepAt;
};

}  // namespace leasehold::queue
