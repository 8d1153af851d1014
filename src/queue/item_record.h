// What the segment keeps of an item beside its value. An item has no reads to count, so its terms
// hold its age, its deliveries, their limit and the claim that it is under. One that was stored by
// 0.2.0 may have no terms.
//
// Invariant: loading a record gives the count of deliveries that the item had when it was saved. A
// claim stands for one of them.
#pragma once

#include "queue/backlog.h"
#include "replication/item_terms.h"

namespace leasehold::queue {

inline bool has_record(store::Object object) { return object && object.has(store::kHasTerms); }

// Times here are the segment's.
inline std::optional<Time> recorded_arrival(store::Object object, Time now) {
  const auto waited =
      has_record(object) ? replication::waited_in(object.terms(), now) : std::nullopt;
  if (!waited) return std::nullopt;
  return std::chrono::milliseconds(now / 1ms - *waited);
}

// When its lease ends is not kept, since that may have been renewed anywhere.
inline void load_record(store::Object object, Item& item, Time now) {
  if (!has_record(object)) return void(item.seen = item.saved.seen = true);
  const store::Terms& terms = object.terms();
  const wire::Deliveries stored = replication::deliveries_in(terms, now);
  item.seen = item.saved.seen = stored.again;
  item.confirmed = (terms.verified & replication::kConfirmedBit) != 0;
  if (stored.count == 0 && terms.claim() == 0) return;
  item.deliveries = item.saved.deliveries = stored.count;
  item.max_deliveries = stored.limit;
  if (terms.claim() == 0) return;
  item.claim.id = terms.claim();
  item.claim.lease = Claim::Lease::kLive;
  item.saved.claimed = true;
  item.claim.counted = item.deliveries < UINT16_MAX;
  item.deliveries += item.claim.counted ? 1 : 0;
}

inline void save_record(store::Object object, const Item& item, Time now) {
  if (!has_record(object)) return;
  object.change_terms([&](store::Terms& terms) {
    wire::Deliveries stored = replication::deliveries_in(terms, now);
    stored.count = item.deliveries_to_save();
    stored.limit = item.max_deliveries;
    stored.again |= item.seen;
    replication::set_counts(terms, stored);
    replication::set_waited(terms, stored.waited_ms, now);
    terms.verified |= item.confirmed ? replication::kConfirmedBit : 0;
    terms.set_claim(item.claimed() ? item.claim.id : 0);
  });
}

}  // namespace leasehold::queue
