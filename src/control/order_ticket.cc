#include "control/order_ticket.h"

#include <nlohmann/json.hpp>

#include "base/error.h"
#include "control/timing.h"

namespace leasehold::control {

bool is_confirmation(const nlohmann::json& request) { return request.contains("within_ms"); }

std::string ask_to_confirm(nlohmann::json request, uint64_t process, Time now) {
  request["process"] = process;
  request["clock"] = now.count();
  return nlohmann::json{{"confirm", std::move(request)}}.dump();
}

Result<Time> deadline_of_order(const nlohmann::json& request, uint64_t process, Time now) {
  const nlohmann::json taker = request.value("process", nlohmann::json());
  const nlohmann::json clock = request.value("clock", nlohmann::json());
  const nlohmann::json within = request.value("within_ms", nlohmann::json());
  if (!taker.is_number_unsigned() || !clock.is_number_integer() || !within.is_number_unsigned())
    return fail(Errc::kInvalidArgument, "the order's ticket is malformed");
  const Time issued{clock.get<int64_t>()};
  if (taker != process || issued > now)
    return fail(Errc::kUnavailable, "the order was meant for another process");
  const auto allowed = std::min<uint64_t>(within.get<uint64_t>(), kOrderTimeout / 1ms);
  const Time deadline = issued + 1ms * static_cast<int64_t>(allowed);
  if (now > deadline) return fail(Errc::kUnavailable, "the order has come too late");
  return deadline;
}

}  // namespace leasehold::control
