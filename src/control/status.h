// Describes the cluster to operators. It goes by the map, so every node tells the same story,
// except that each also knows which peers leave its own writes or pings unanswered.
#pragma once

#include <memory>
#include <nlohmann/json_fwd.hpp>
#include <set>

#include "leasehold/result.h"
#include "wire/partition_map.h"

namespace leasehold::control {

struct Status {
  std::shared_ptr<const PartitionMap> map = std::make_shared<PartitionMap>();
  uint8_t copies = 0;
  bool editor = false;
  bool etcd_reachable = false;
  Result<> health;
  std::set<NodeId> silent;       // Peers that this node has complained of lately, or cannot ping.
  bool caught_up = false;        // See Readiness.
  bool stalling = false;         // See Stalls.
  bool stopped = false;          // This process has been ordered to exit.
  uint32_t stop_refused_in = 0;  // The epoch of the last such order that it did not obey.
};

// The "cluster" object of a node's statistics.
nlohmann::json describe(const Status& status);

// The members' addresses, and for each partition the indexes of those in its chain, and of those
// with a layer or an old copy.
nlohmann::json describe_placement(const PartitionMap& map);

// Whether writes are waiting for a member to be dropped.
bool is_failing_over(const PartitionMap& map);
bool is_handing_over(const PartitionMap& map);

// Logs the members that came or went, and any loss.
void log_changes(const PartitionMap& from, const PartitionMap& to);

}  // namespace leasehold::control
