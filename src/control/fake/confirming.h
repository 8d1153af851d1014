// For tests that call a Controller or an Agent directly: what a client does with an order.
#pragma once

#include <nlohmann/json.hpp>

#include "control/etcd/etcd.h"
#include "control/timing.h"

namespace leasehold::control {

using RequestHandler = std::function<void(const std::string& json, Callback<std::string> done)>;

inline void send_confirming(const RequestHandler& handle, const std::string& json,
                            const Callback<std::string>& done) {
  handle(json, [handle, done](const Result<std::string>& answer) {
    nlohmann::json reply = nlohmann::json::parse(answer.ok() ? *answer : "{}");
    if (!reply.contains("confirm")) return done(answer);
    reply["confirm"]["within_ms"] = kOrderTimeout / 1ms;
    handle(reply["confirm"].dump(), done);
  });
}

}  // namespace leasehold::control
