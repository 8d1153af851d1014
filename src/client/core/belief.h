// The cluster that a program believed it was using when some work began. If the work's outcome is
// then dropped, as by a cancellation, so may be the news of another cluster.
#pragma once

#include "client/internals.h"

namespace leasehold::client {

class Belief {
 public:
  explicit Belief(const Client& client)
      : core_(Internals::core(client)), cluster_(Internals::core(client)->router.announced()) {}

  bool is_of(const Client& client) const { return core_.lock() == Internals::core(client); }
  // Has a later call tell of any cluster that has come since.
  void restore() const {
    if (const std::shared_ptr<Core> core = core_.lock()) core->router.announce_again(cluster_);
  }

 private:
  std::weak_ptr<Core> core_;
  uint64_t cluster_;
};

}  // namespace leasehold::client
