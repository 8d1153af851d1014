#include "cluster/outlooks.h"

#include "base/probe.h"

namespace leasehold::cluster {
namespace {

Outlook outlook_at(const Locked& at, const JobTable& jobs, const wire::AskOutlook& value) {
  const uint64_t size = std::min(value.size, store::kMaxValue);
  const JobRecord* job = job_of(jobs.records, value.key);
  const Time now = at.shard.now();
  Outlook outlook =
      at.replica.store()
          .outlook(size, job != nullptr ? &jobs.account_of(*job) : nullptr, now)
          .worst_with(at.shard.outlook_for_slot(store::record_size({.key = value.key}, size, 1)));
  if (const std::shared_ptr<Peer>& next = at.role().next) {
    outlook.wait = to_age(next->pace.wait(now));
    outlook.busy = static_cast<uint8_t>(100 * next->pace.busy(now));
  }
  return outlook;
}

// The pace counts only whole values. `heard_at` counts their pieces too, but is coarse.
Duration unheard(const Locked& at) {
  const std::shared_ptr<Peer>& next = at.role().next;
  if (!next) return kNever;
  return std::min({next->pace.unheard(at.shard.now()),
                   at.replica.clock().now() - Time(next->heard_at.load()),
                   at.context.links.since_moved(*next)});
}

}  // namespace

wire::NodeOutlook outlook_for(Engine& engine, Context& context, const JobTable& jobs,
                              const wire::AskOutlook& value) {
  const Locked at = engine.replica.lock(context, Key(value.key));
  return {outlook_at(at, jobs, value), to_age(unheard(at))};
}

// One that has its room already has done its harm.
bool spills(Engine& engine, Context& context, const JobTable& jobs, uint64_t write,
            const wire::AskOutlook& value, const Spill& bounds) {
  if (bounds == Spill{} ||
      !bounds.applies_to(outlook_at(engine.replica.lock(context, Key(value.key)), jobs, value)))
    return false;
  context.guard.unlock();
  return !engine.rooms.holds(write);
}

wire::Response spilt() {
  LH_PROBE("placed.spilt");
  return {.status = Status::kFull,
          .why = {"the node is short of room or slow, and another may not be", Reason::kSpilt}};
}

}  // namespace leasehold::cluster
