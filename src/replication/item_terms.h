// How the terms of an object with no reads hold its wire::Deliveries. See queue/item_record.h.
//
//   verified = | confirmed:1 | waited_ms, high:14 | unseen:1 | count:16 |
//   ended    = | waited_ms, low:16                           | limit:16 |
//
// `unseen` is the opposite of `again`, since an item whose record has zeros may have been seen.
#pragma once

#include "store/object.h"
#include "wire/deliveries.h"

namespace leasehold::replication {

// It does not go with the item. See wire::Confirm.
inline constexpr uint32_t kConfirmedBit = 1U << 31;

inline wire::Deliveries deliveries_in(const store::Terms& terms) {
  return {static_cast<uint16_t>(terms.verified), static_cast<uint16_t>(terms.ended),
          (terms.verified >> 16 & 1) == 0,
          (terms.verified & ~kConfirmedBit) >> 17 << 16 | terms.ended >> 16};
}

inline void set_deliveries(store::Terms& terms, const wire::Deliveries& deliveries) {
  const uint32_t waited = std::min(deliveries.waited_ms, wire::Deliveries::kLongestWait);
  terms.verified = waited >> 16 << 17 | (deliveries.again ? 0 : 1U << 16) | deliveries.count;
  terms.ended = waited << 16 | deliveries.limit;
}

}  // namespace leasehold::replication
