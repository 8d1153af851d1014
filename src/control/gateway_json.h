// etcd's JSON gateway writes bytes in base64 and 64-bit numbers as strings, and leaves out fields
// that are zero or empty.
#pragma once

#include <nlohmann/json.hpp>

#include "control/etcd.h"

namespace leasehold::control {

nlohmann::json range_json(const KeyRange& range);
nlohmann::json transaction_json(const Transaction& transaction);

// These throw nlohmann::json::exception on a reply of the wrong shape.
int64_t number_in(const nlohmann::json& object, const char* name);
Outcome outcome_in(const nlohmann::json& reply, const Transaction& transaction);

}  // namespace leasehold::control
