#include "cluster/outlooks.h"

#include "base/probe.h"

namespace leasehold::cluster {

wire::NodeOutlook outlook_for(Engine& engine, Context& context, const JobTable& jobs,
                              const wire::AskOutlook& value) {
  const uint64_t size = std::min(value.size, store::kMaxValue);
  const JobRecord* job = job_of(jobs.records, value.key);
  const Locked at = engine.replica.lock(context, Key(value.key));
  const Time now = at.shard.now();
  wire::NodeOutlook node{
      engine.replica.store()
          .outlook(size, job != nullptr ? &jobs.account_of(*job) : nullptr, now)
          .worst_with(at.shard.outlook_for_slot(store::record_size({.key = value.key}, size, 1)))};
  if (const std::shared_ptr<Peer>& next = at.role().next) {
    node.outlook.wait = to_age(next->pace.wait(now));
    // The second also counts the pieces of a large value, but is coarse.
    node.unheard = to_age(std::min(next->pace.unheard(now),
                                   engine.replica.clock().now() - Time(next->heard_at.load())));
  }
  return node;
}

// One that has its room already has done its harm.
bool spills(Engine& engine, Context& context, const JobTable& jobs, uint64_t write,
            const wire::AskOutlook& value, const Spill& bounds) {
  if (bounds == Spill{} || !bounds.applies_to(outlook_for(engine, context, jobs, value).outlook))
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
