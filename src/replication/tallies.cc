#include "replication/tallies.h"

#include "base/probe.h"

namespace leasehold::replication {
namespace {

uint32_t stamp_of(store::Object object) {
  return object.slot().stamp.load(std::memory_order_relaxed);
}

const Tally* in_memory(const Locked& at, store::Object object) {
  const auto& all = at.extras.counts.unrecorded;
  const auto entry = all.find(object.id());
  return entry != all.end() && entry->second.stamp == stamp_of(object) ? &entry->second.tally
                                                                       : nullptr;
}

}  // namespace

Tally tally_of(const Locked& at, store::Object object) {
  const Tally* unrecorded = in_memory(at, object);
  return unrecorded != nullptr ? *unrecorded : object.tally();
}

bool store_tally(const Locked& at, store::Object object, const Tally& tally, Duration hold) {
  const Time hold_until = at.shard.now() + hold;
  if (object.has_ledger()) return at.shard.set_tally(object, tally, hold_until);
  UnrecordedTally listed{stamp_of(object), tally};
  if (!listed.tally.shorten_to(Tally::kMostListed)) return false;
  const bool was_in_memory = in_memory(at, object) != nullptr;
  if (!at.shard.set_tally(object, tally, hold_until)) {
    Tally recorded = object.tally();
    recorded.known = tally.known;
    if (tally.ended >= object.terms().reads) recorded.ended = tally.ended;
    LH_CHECK(at.shard.set_tally(object, recorded, hold_until));
  } else if (!was_in_memory || object.has_ledger()) {
    at.extras.counts.unrecorded.erase(object.id());
    return true;
  }
  LH_PROBE("counts.listed_in_memory");
  at.extras.counts.unrecorded[object.id()] = std::move(listed);
  return true;
}

}  // namespace leasehold::replication
