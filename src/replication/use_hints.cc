#include "replication/use_hints.h"

#include "replication/messages.h"

namespace leasehold::replication {
namespace {

// A hot object is hinted again when it has been idle, by the clock or by what has been evicted
// since, and otherwise for one grant in so many.
constexpr uint32_t kIdleQueueTime = store::queue_time(100ms);
constexpr uint64_t kHintEvery = 64;

}  // namespace

bool worth_a_hint(const Locked& at, store::Object object, uint32_t grants) {
  if (at.role().others.empty() || object.has(store::kMirror)) return false;
  // No copy can evict it before a count has come, and that tells of the use.
  if (object.counted() && object.terms().ended < object.terms().reads) return false;
  const uint32_t last_used = object.slot().queued;
  const bool idle = store::is_queue(object.place()) &&
                    (store::queue_time(at.shard.now()) - last_used > kIdleQueueTime ||
                     at.replica.store().turnover().has_stepped_since(last_used));
  // The other copies see no holder, so to them it ages. They hear of each new window of its leases.
  const lease::Timing& timing = at.replica.store().options().timing;
  const Duration since_window = at.shard.now() + timing.span() - object.slot().lease.expiry();
  const bool held_for_long = object.place() == store::Place::kLeased &&
                             (since_window == 0s || since_window > timing.window() ||
                              at.replica.store().turnover().has_stepped_since(
                                  store::queue_time(at.shard.now() - since_window)));
  return object.slot().heat < store::kMaxHeat || idle || held_for_long ||
         -at.shard.counters()[store::kGrants] % kHintEvery < grants;
}

void note_grant(const Locked& at, store::Object object) {
  for (const auto& peer : at.role().others)
    tell(at, peer, wire::Hint{object.key(), object.version()}, Traffic::kIdleHint);
}

void take_hint(const Locked& at, const Key& key, const wire::Hint& hint) {
  if (const store::Object object = at.find_version(key, hint.version))
    at.shard.note_remote_lease(object);
}

}  // namespace leasehold::replication
