// Records an operator's request in etcd, where whichever node is the editor finds it.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "control/context.h"

namespace leasehold::control {

// A drain that has "repeats": true only asks whether the order stands. If not, the error has this.
inline constexpr const char* kDrainUndone = "the drain was undone";

// The order that a request such as {"op": "drain", "node": ADDRESS_OR_ID} stands for.
Result<Order> parse_order(const nlohmann::json& request, const PartitionMap& map);
Result<JobRecord> job_order_in(const nlohmann::json& request);

// The order to stop the whole cluster. Only a process that the map lists can take it.
Result<Order> stop_order(const Context& context, bool forced);

// Makes one attempt, and sends no write after `deadline`. To forget a node that is running is
// kInvalidArgument, and so is a drain that would leave fewer than `copies` nodes, or too little
// room, with the orders that came before it.
void record_order(Context& context, const Order& order, Time deadline, uint64_t kept_here,
                  Callback<> done);

}  // namespace leasehold::control
