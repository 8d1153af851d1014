#include "client/core/admin_request.h"

#include <nlohmann/json.hpp>

#include "base/error.h"
#include "client/core/questions.h"

namespace leasehold::client {

Result<std::string> AdminRequest::send(Call& call, Endpoint& node, Duration silence_timeout) {
  const auto exchange = [&](const std::string& json) -> Result<std::string> {
    Questions<wire::Admin> question(call);
    question.add(node, wire::Admin{json}, silence_timeout);
    auto answer = std::move(question.ask()[0]);
    LH_TRY(answer);
    return std::move(answer->text);
  };
  Result<std::string> answer = exchange(json_);
  LH_TRY(answer);
  nlohmann::json reply = nlohmann::json::parse(*answer, nullptr, /*allow_exceptions=*/false);
  if (!reply.is_object() || !reply["confirm"].is_object()) return answer;
  nlohmann::json& order = reply["confirm"];
  json_ = order.dump();
  order["within_ms"] = std::max<int64_t>(call.remaining() / 1ms, 0);
  return exchange(order.dump());
}

}  // namespace leasehold::client
