// A node's statistics in Prometheus's text format. Every figure comes from one Node::stats().
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>

namespace leasehold::metrics {

std::string exposition(const nlohmann::json& stats);

}  // namespace leasehold::metrics
