#include "replication/deadlines.h"

namespace leasehold::replication {
namespace {

// A larger value's time is mostly that of its bytes, and its client waits for as long as they move.
constexpr uint64_t kLargestTimed = kMiB;
// A shorter lag is not worth noting, and one says nothing once it is this old.
constexpr Duration kLagScale = 100ms;

}  // namespace

bool sheds(Replica& replica, Context& context, uint64_t deadline, Duration needed) {
  const uint64_t latest_start = deadline - std::min(deadline, Replica::ticks_in(needed));
  if (deadline == 0 || replica.time_since(latest_start, replica.time_of(context)) <= 0s)
    return false;
  ++replica.requests_shed;
  return true;
}

const char* reason_to_shed(const Locked& at, const Operation& write) {
  if (write.size > kLargestTimed) return nullptr;
  const Peer* next = at.role().next.get();
  const bool lags = next != nullptr && at.shard.now() < Time(next->lag_holds_until.load());
  if (!sheds(at.replica, at.context, write.deadline, Duration(lags ? next->lag.load() : 0)))
    return nullptr;
  return lags ? kCopyBehind : kOverdue;
}

void note_lag(const Locked& at, const Pending& pending) {
  Peer* next = at.role().next.get();
  const Duration lag = at.shard.now() - pending.attempt.since;
  if (next == nullptr || pending.repair) return;
  next->pace.note_answer(lag, pending.op.size, at.shard.now());
  if (lag < kLagScale || pending.op.size > kLargestTimed) return;
  next->lag = lag.count();
  next->lag_holds_until = (at.shard.now() + kLagScale).count();
}

}  // namespace leasehold::replication
