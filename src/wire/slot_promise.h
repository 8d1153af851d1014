// Asks a copy for a place in its object table, before room is reserved and so anything is evicted.
#pragma once

#include "wire/messages.h"

namespace leasehold::wire {

struct PromiseSlot {
  static constexpr Type kType{36};
  uint64_t id = 0;  // Of the write that will use the slot.
  std::string_view key;
  uint64_t size = 0;
  bool tentative = false;  // As in a Put.
  LH_FIELDS(m.id, m.key, m.size, m.tentative)
};

}  // namespace leasehold::wire
