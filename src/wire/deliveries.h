// What goes with a queue's item, beside its value, when it is copied, saved or loaded.
#pragma once

#include "wire/codec.h"

namespace leasehold::wire {

struct Deliveries {
  static constexpr uint32_t kLongestWait = 1U << 29;  // Six days.

  uint16_t count = 0;
  uint16_t limit = 0;
  bool again = false;      // A caller may have had it, whatever the count.
  uint32_t waited_ms = 0;  // In its queue, until it was saved or sent on.

  bool operator==(const Deliveries&) const = default;
  LH_FIELDS(m.count, m.limit, m.again, m.waited_ms)
};

}  // namespace leasehold::wire
