#include "control/membership/reach.h"

#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

namespace leasehold::control {
namespace {

constexpr Duration kPassOnEvery = 1s;  // However many clients complain.
constexpr Duration kComplaintLife = 10s;

}  // namespace

Result<std::string> Reach::take_complaint(const nlohmann::json& request) {
  const nlohmann::json process = request.value("process", nlohmann::json());
  if (!process.is_number_unsigned()) return fail(Errc::kInvalidArgument, "expected a process");
  const auto incarnation = process.get<uint64_t>();
  const Time now = context_.now();
  if (incarnation == context_.self.incarnation) {
    if (!unreached()) spdlog::warn("a client reaches other nodes, and cannot reach this one");
    unreached_until_ = now + kComplaintLife;
    return std::string("{}");
  }
  std::erase_if(passed_on_, [now](const auto& each) { return now - each.second >= kPassOnEvery; });
  const std::vector<Member>& members = context_.map->members;
  const auto member = std::ranges::find(members, incarnation, &Member::incarnation);
  if (member != members.end() && member->up && passed_on_.emplace(incarnation, now).second) {
    const nlohmann::json complaint{{"op", "unreached"}, {"process", incarnation}};
    context_.peers.call(*member, complaint.dump(), [](const Result<std::string>&) {});
  }
  return std::string("{}");
}

}  // namespace leasehold::control
