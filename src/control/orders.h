// Records an operator's request in etcd, where whichever node is the editor finds it.
//
// Invariant: an order that is held back changes no state that its giver had not seen. Orders about
// one member are numbered, as are those to recover, and each is recorded only as the next. The
// editor may come much later, so a recovery also names its losses, a stop its process, and a job's
// order the job's last change.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "control/context.h"

namespace leasehold::control {

// A drain that has "repeats": true only asks whether the order stands. If not, the error has this.
inline constexpr const char* kDrainUndone = "the drain was undone";

// An order, and the state that it was given in.
struct Meaning {
  Order order;
  uint64_t follows = 0;  // The number of the last order on its subject.
  LH_FIELDS(m.follows, m.order)
};

bool is_numbered(Verb verb);

// The order that a request such as {"op": "drain", "node": ADDRESS_OR_ID} stands for.
Result<Order> parse_order(const nlohmann::json& request, const Context& context);
Result<JobRecord> job_order_in(const nlohmann::json& request);

// Each of these makes one attempt.

// Reads the state that a numbered order means, if it is given now.
void name_state(Context& context, const Order& order, Callback<Meaning> done);

// Sends no write after `deadline`, and etcd refuses one that is held back for kLeaseTtl. To forget
// a node that is running is kInvalidArgument. So is an order that another has overtaken, and a
// drain that would leave fewer than `copies` nodes, or too little room, with the earlier orders.
void record_order(Context& context, const Meaning& meaning, Time deadline, uint64_t kept_here,
                  Callback<> done);

void check_drain_stands(Context& context, NodeId id, Callback<> done);

}  // namespace leasehold::control
