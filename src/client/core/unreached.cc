#include "client/core/unreached.h"

#include <fmt/format.h>

#include "client/core/core.h"
#include "client/core/round.h"
#include "rpc/executor.h"

namespace leasehold::client {
namespace {

constexpr Duration kAnswerTime = 3s;
constexpr Duration kListenEvery = 250ms;
constexpr Duration kPingGap = 500ms;

// The process that the map lists as up there.
std::optional<uint64_t> listed_at(const Routes& routes, const Endpoint& node) {
  for (size_t i = 0; i < routes.endpoints.size(); ++i) {
    if (routes.endpoints[i] == &node && routes.map.members[i].up)
      return routes.map.members[i].incarnation;
  }
  return std::nullopt;
}

void complain(Core& core, const Routes& routes, uint64_t incarnation) {
  Call call = Call::in_background(core, kAnswerTime);
  const size_t first = call.random() % routes.endpoints.size();
  for (size_t step = 0; step < routes.endpoints.size(); ++step) {
    const size_t i = (first + step) % routes.endpoints.size();
    const Member& member = routes.map.members[i];
    if (!member.up || member.incarnation == incarnation ||
        routes.endpoints[i]->suspect(boot_time()))
      continue;
    const std::string request = fmt::format(R"({{"op":"unreached","process":{}}})", incarnation);
    if (ask(call, *routes.endpoints[i], wire::Admin{request}).ok() || call.remaining() <= 0s)
      return;
  }
}

Duration answer_time(Core& core, const Endpoint& node) {
  return kAnswerTime + core.timeouts.allowance(node, rpc::Effect::kNone, boot_time());
}

// A node that is only late owes an answer already. A ping would take a connection from the calls,
// or dial another.
bool is_heard_unasked(Core& core, Endpoint& node, Time began) {
  for (; !node.was_heard(); rpc::sleep(kListenEvery)) {
    if (boot_time() - began >= answer_time(core, node) || rpc::Task::current()->interrupted())
      return false;
    node.tidy(boot_time());
  }
  return true;
}

// The budget may refuse the ping at once, which is no evidence yet.
bool answers_a_ping(Core& core, Endpoint& node) {
  Call ping = Call::in_background(core, answer_time(core, node));
  return ask(ping, node, wire::Ping{}).ok() || is_heard_unasked(core, node, ping.started());
}

}  // namespace

// One failure may be this client's own. So it complains only of a process that has failed again
// since another node answered.
void watch_unreached(Core& core, Endpoint& node) {
  node.listen();
  std::optional<uint64_t> missed;
  for (bool over = false; !over && !rpc::Task::current()->interrupted(); rpc::sleep(kPingGap)) {
    const std::shared_ptr<const Routes> routes = core.router.current();
    const std::optional<uint64_t> listed = listed_at(*routes, node);
    over = !listed ||
           (missed ? answers_a_ping(core, node) : is_heard_unasked(core, node, boot_time()));
    if (over) continue;
    if (missed == listed) complain(core, *routes, *listed);
    Call call = Call::following_the_map(core, kAnswerTime);
    over = !core.router.bring_up_to_date(call).ok();
    missed = listed;
  }
}

}  // namespace leasehold::client
