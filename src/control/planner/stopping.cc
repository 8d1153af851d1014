// Stops a whole cluster. Every member goes down in one edit, so no copy moves, and each chain comes
// to rest as it was. A process that finds itself stopped exits, and only a later one is readmitted.
//
// It takes no more writes by then. So if kept objects would end with it, it knows. Unless the stop
// is forced, it then stays, and is readmitted.
#include "control/planner/draft.h"

namespace leasehold::control {

bool stop_if_ordered(Draft& draft) {
  std::vector<Member>& members = draft.map.members;
  // An order that has outlived the process which took it must not stop the next start.
  const auto is_current_stop = [&](const Order& order) {
    const auto taker = std::ranges::find(members, order.node, &Member::incarnation);
    return (order.verb == Verb::kStop || order.verb == Verb::kForceStop) &&
           taker != members.end() && !taker->stopped;
  };
  const auto order = std::ranges::find_if(draft.situation.orders, is_current_stop);
  if (order == draft.situation.orders.end()) return false;
  for (Member& member : members) {
    obey(member, draft.situation.orders);  // This edit erases those too.
    if (member.up) draft.set_up(member, false);
    member.stopped = true;
    member.forced = order->verb == Verb::kForceStop;
    member.waited = 0s;
  }
  return true;
}

bool is_stopped(const PartitionMap& map) {
  const auto is_due = [](const Member& member) { return member.stopped && member.awaited(); };
  return std::cmp_greater_equal(std::ranges::count_if(map.members, is_due),
                                std::max<size_t>(count_up(map), 1));
}

}  // namespace leasehold::control
