#include "client/presence.h"

#include "base/error.h"
#include "client/core/round.h"

namespace leasehold::client {
namespace {

// Together these are well within the time that nodes give clients to connect again.
constexpr Duration kPresencePeriod = 2s;
constexpr Duration kPresenceTimeout = 4s;
constexpr Duration kFirstPresenceRetry = 50ms;

Result<> ping_a_member(Core& core, uint64_t choice) {
  Call call = Call::following_the_map(core, kPresenceTimeout);
  const auto routes = core.router.routes_of_any_cluster(call);
  LH_TRY(routes);
  std::vector<Endpoint*> up;
  for (size_t i = 0; i < (*routes)->endpoints.size(); ++i) {
    if ((*routes)->map.members[i].up) up.push_back((*routes)->endpoints[i]);
  }
  const Result<wire::Outcome> answer = up.empty()
                                           ? Error{Errc::kUnavailable, "no member is up"}
                                           : ask(call, *up[choice % up.size()], wire::Ping{});
  if (answer.ok()) return {};
  Call again = Call::following_the_map(core, kPresenceTimeout);
  core.router.refresh(again);
  return answer.error();
}

}  // namespace

void stay_connected(Core& core) {
  uint64_t choice = core.salt;
  Duration retry = kFirstPresenceRetry;
  while (!rpc::Task::current()->interrupted()) {
    const Result<> reached = ping_a_member(core, choice);
    if (reached.ok()) {
      retry = kFirstPresenceRetry;
      rpc::sleep(kPresencePeriod);
      continue;
    }
    ++choice;
    retry = reached.error().code == Errc::kUnavailable ? std::min(2 * retry, kPresencePeriod)
                                                       : kPresenceTimeout;
    rpc::sleep(retry);
  }
}

}  // namespace leasehold::client
