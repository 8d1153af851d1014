// Nodes' statistics, fetched and put into words. Each node's are one JSON object in an array.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>

#include "leasehold/client.h"

namespace leasehold::cli {

nlohmann::json fetch_stats(const Client& client);

// The "cluster" object of the node with the newest map. Null for a node on its own. The
// copies of members that have not answered count as missing, though that map has them as up.
nlohmann::json newest_cluster(const nlohmann::json& nodes);

// What closed partitions wait for, in lines. Empty if there are none.
std::string describe_closed(const nlohmann::json& cluster);

// Empty if there are none.
std::string describe_jobs(const std::vector<JobInfo>& jobs);

// With `before`, an earlier fetch, counters are shown as rates. With null they are totals.
// Beyond `max_nodes`, the healthiest nodes appear only in the sums.
std::string describe_stats(const nlohmann::json& nodes, const nlohmann::json& before,
                           size_t max_nodes = SIZE_MAX);

}  // namespace leasehold::cli
