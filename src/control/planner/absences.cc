// Times the wait for a member that is down. Each map has the time so far, and a new editor adds how
// long it has held that map. No two clocks are compared, so the wait is never cut short.
#include "control/planner/draft.h"

namespace leasehold::control {
namespace {

// Time in which no member ran does not count.
bool has_kept_running(const Draft& draft) {
  return std::ranges::any_of(draft.old.members, [&](const Member& member) {
    return member.up && draft.presence(member) != nullptr && draft.presence(member)->goes_on();
  });
}

bool is_waited_for(const Member& member) {
  return member.awaited() || (!member.up && member.singles_wait > 0s);
}

}  // namespace

Duration time_awaited(const Draft& draft, const Member& member) {
  if (member.changed == draft.map.epoch) return 0s;
  const Duration before = has_kept_running(draft) && !is_stopped(draft.old)
                              ? member.waited + draft.situation.map_age
                              : 0s;
  return draft.timers.age(Timers::Kind::kAwaited, member.id, member.changed, before);
}

// Members that went down together come back one after another. So each return starts the wait
// again for those that have been down about as long. A node that keeps restarting, or a rollout,
// does not put off the repair of one that died well before.
void await_companions(Draft& draft, const Member& returned, Duration wait) {
  const Duration absence = time_awaited(draft, returned);
  for (Member& member : draft.map.members) {
    if (!is_waited_for(member)) continue;
    const Duration waited = time_awaited(draft, member);
    if (waited > 2 * absence) continue;
    for (Duration* own : {&member.rejoin_wait, &member.singles_wait}) {
      if (*own > 0s) *own = std::max(*own, waited + std::min(wait, *own));
    }
  }
}

// This is worth no edit of its own.
void time_absences(Draft& draft) {
  if (!differ(draft.old, draft.map)) return;
  const bool running = has_kept_running(draft) && !is_stopped(draft.old);
  for (Member& member : draft.map.members) {
    member.waited = is_waited_for(member) && running ? time_awaited(draft, member) : 0s;
  }
}

}  // namespace leasehold::control
