// A node's statistics as JSON. docs/reference/metrics.md lists the fields.
#pragma once

#include <nlohmann/json.hpp>

#include "node/worker.h"
#include "queue/service.h"

namespace leasehold::node {

// The fields that come from the engine and from the process.
nlohmann::json engine_statistics(cluster::Engine& engine, int segment_file);

// How many items the node heads, and the figures of the queues that have the most.
nlohmann::json queue_statistics(queue::Service& service);
nlohmann::json job_statistics(cluster::Jobs& jobs);

// Leaves out the names of clients, and whatever is named outside a job's prefix.
nlohmann::json statistics_for_job(const nlohmann::json& all, const std::string& prefix);

}  // namespace leasehold::node
