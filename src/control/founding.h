// Gives a real etcd its charter (charter.h), as `leasehold init` does.
#pragma once

#include <functional>

#include "control/options.h"

namespace leasehold::control {

struct FoundingOptions {
  // How long etcd must show no member. One that has just been emptied shows none yet.
  Duration roll_call{0};
  // Called between two looks at etcd, with the cause. It should sleep briefly. An error gives up.
  std::function<Result<>(const std::string& why)> pause;
};

// Blocks until a real etcd has a charter or a map, and says whether it had to give the charter.
// Beside members of an older cluster that do not put their map back, it is kInvalidArgument.
Result<bool> found_cluster(const ClusterOptions& cluster, const FoundingOptions& options);

}  // namespace leasehold::control
