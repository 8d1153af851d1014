// How the terms of an object with no reads hold its wire::Deliveries. See queue/item_record.h.
//
//   verified = | confirmed:1 | arrival, high:14 | unseen:1 | count:16 |
//   ended    = | arrival, low:16                           | limit:16 |
//
// `unseen` is the opposite of `again`, since an item whose record has zeros may have been seen.
// `arrival` is the segment's time in milliseconds, which wraps after 12 days, or 0 if it is
// unknown.
#pragma once

#include "store/object.h"
#include "wire/deliveries.h"

namespace leasehold::replication {

// It does not go with the item. See wire::Confirm.
inline constexpr uint32_t kConfirmedBit = 1U << 31;
inline constexpr uint32_t kUnseenBit = 1U << 16;
inline constexpr uint32_t kHighArrivalBits = kConfirmedBit - 2 * kUnseenBit;
inline constexpr uint32_t kLastArrival = (1U << 30) - 1;

inline std::optional<uint32_t> waited_in(const store::Terms& terms, Time now) {
  const uint32_t arrival = (terms.verified & kHighArrivalBits) >> 1 | terms.ended >> 16;
  if (arrival == 0) return std::nullopt;
  return (now / 1ms - arrival) & kLastArrival;
}

inline void set_waited(store::Terms& terms, uint32_t waited_ms, Time now) {
  const int64_t since = now / 1ms - std::min(waited_ms, wire::Deliveries::kLongestWait);
  const uint32_t arrival = (since & kLastArrival) == 0 ? kLastArrival : since & kLastArrival;
  terms.verified = (terms.verified & ~kHighArrivalBits) | arrival >> 16 << 17;
  terms.ended = arrival << 16 | (terms.ended & UINT16_MAX);
}

inline wire::Deliveries deliveries_in(const store::Terms& terms, Time now) {
  return {static_cast<uint16_t>(terms.verified), static_cast<uint16_t>(terms.ended),
          (terms.verified & kUnseenBit) == 0, waited_in(terms, now).value_or(0)};
}

// The time of its arrival stays.
inline void set_counts(store::Terms& terms, const wire::Deliveries& deliveries) {
  terms.verified =
      (terms.verified & kHighArrivalBits) | (deliveries.again ? 0 : kUnseenBit) | deliveries.count;
  terms.ended = terms.ended >> 16 << 16 | deliveries.limit;
}

}  // namespace leasehold::replication
