// Stops a whole cluster. Every member goes down in one edit, so no copy moves, and each chain comes
// to rest as it was. A process that finds itself stopped exits, and only a later one is readmitted.
#include "control/planner/draft.h"

namespace leasehold::control {

bool stop_if_ordered(Draft& draft) {
  std::vector<Member>& members = draft.map.members;
  // An order that has outlived the process which took it must not stop the next start.
  const auto is_current_stop = [&](const Order& order) {
    const auto taker = std::ranges::find(members, order.node, &Member::incarnation);
    return order.verb == Verb::kStop && taker != members.end() && !taker->stopped;
  };
  if (std::ranges::none_of(draft.situation.orders, is_current_stop)) return false;
  for (Member& member : members) {
    if (member.up) draft.set_up(member, false);
    member.stopped = true;
  }
  return true;
}

bool is_stopped(const PartitionMap& map) {
  const auto is_due = [](const Member& member) { return member.stopped && member.awaited(); };
  return std::cmp_greater_equal(std::ranges::count_if(map.members, is_due),
                                std::max<size_t>(count_up(map), 1));
}

}  // namespace leasehold::control
