// Founds a cluster in a real etcd, as `leasehold init` does. See charter.h.
#pragma once

#include <functional>

#include "control/options.h"

namespace leasehold::control {

struct FoundingOptions {
  bool owns_etcd = false;  // So nobody has emptied it, and nobody will restore it.
  // Called between two looks at etcd, with the cause. It should sleep briefly. An error gives up.
  std::function<Result<>(const std::string& why)> pause;
  // Called after each look that finds the order standing, with only the nodes left to wait for.
  std::function<void()> standing = [] {};
};

// Blocks until etcd has a map. Says whether it had to
// give the order. Beside members of an older cluster that do not put their map back, or if the
// order ends with no cluster, it is kInvalidArgument.
Result<bool> found_cluster(const ClusterOptions& cluster, const FoundingOptions& options);

}  // namespace leasehold::control
