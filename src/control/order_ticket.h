// Invariant: a node takes no order that its giver has stopped waiting for.
//
// An order is sent twice. The first request does nothing, and gets {"confirm": REQUEST}, which has
// a ticket: the node's process, and a reading of its clock. The giver sends that back with
// "within_ms", the time that it will still wait. No two machines' clocks are compared.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>

#include "base/clock.h"
#include "leasehold/result.h"

namespace leasehold::control {

bool is_confirmation(const nlohmann::json& request);

// The answer to a request that is none.
std::string ask_to_confirm(nlohmann::json request, uint64_t process, Time now);

// When a confirmed order lapses: kOrderTimeout after its ticket at the latest. kUnavailable if it
// has, or if the ticket is another process's.
Result<Time> deadline_of_order(const nlohmann::json& request, uint64_t process, Time now);

}  // namespace leasehold::control
