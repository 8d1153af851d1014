// Asks a copy for a place in its object table, before room is reserved and so anything is evicted.
#pragma once

#include "wire/messages.h"

namespace leasehold::wire {

// For so long after it has promised room, a node keeps readers from leasing it.
inline constexpr Duration kEarmarkTime = std::chrono::seconds(1);

// kExists says that the put repeats a queue's part, and so needs no room.
struct PromiseSlot {
  static constexpr Type kType{36};
  uint64_t id = 0;  // Of the write that will use the slot.
  std::string_view key;
  uint64_t size = 0;
  bool tentative = false;  // As in a Put.
  uint32_t reads = 0;
  bool if_absent = false;  // A copy that has the key then answers kBusy.
  Duration wait{0};
  LH_FIELDS(m.id, m.key, m.size, m.tentative, m.reads, m.if_absent, m.wait)
};

}  // namespace leasehold::wire
