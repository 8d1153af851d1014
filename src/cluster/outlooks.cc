#include "cluster/outlooks.h"

#include "base/probe.h"

namespace leasehold::cluster {
namespace {

constexpr uint64_t kPassesInARoom = 1024;

uint64_t size_of(const wire::AskOutlook& value) { return std::min(value.size, store::kMaxValue); }

Outlook outlook_for_slot(const Locked& at, const wire::AskOutlook& value) {
  return at.shard.outlook_for_slot(store::record_size({.key = value.key}, size_of(value), 1));
}

Outlook outlook_at(const Locked& at, const JobTable& jobs, const wire::AskOutlook& value) {
  const JobRecord* job = job_of(jobs.records, value.key);
  const Time now = at.shard.now();
  Outlook outlook =
      at.replica.store()
          .outlook(size_of(value), job != nullptr ? &jobs.account_of(*job) : nullptr, now)
          .worst_with(outlook_for_slot(at, value));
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
  return {outlook_at(at, jobs, value), to_age(unheard(at)),
          static_cast<uint16_t>(bytes_that_decide_job(jobs.records, value.key))};
}

// A write that has its room already has done its harm.
bool SpillGate::refuses(Context& context, const JobTable& jobs, uint64_t write,
                        const wire::AskOutlook& value, const Spill& bounds) {
  if (bounds == Spill{}) return false;
  const store::Store& store = engine_.replica.store();
  const JobRecord* job = job_of(jobs.records, value.key);
  const Locked at = engine_.replica.lock(context, Key(value.key));
  const uint64_t cost = store.prices().cost(size_of(value), 1);
  if (pass_.turn == context.began && pass_.job == job && pass_.bounds == bounds &&
      cost <= pass_.bytes_left && !bounds.applies_to(outlook_for_slot(at, value))) {
    pass_.bytes_left -= cost;
    return false;
  }
  if (!bounds.applies_to(outlook_at(at, jobs, value))) {
    const uint64_t room = job != nullptr ? jobs.account_of(*job).share.load() : UINT64_MAX;
    pass_ = {context.began, job, bounds, std::min(room, store.capacity()) / kPassesInARoom};
    return false;
  }
  pass_ = {};
  context.guard.unlock();
  return !engine_.rooms.holds(write);
}

wire::Response spilt() {
  LH_PROBE("placed.spilt");
  return {.status = Status::kFull,
          .why = {"the node is short of room or slow, and another may not be", Reason::kSpilt}};
}

}  // namespace leasehold::cluster
