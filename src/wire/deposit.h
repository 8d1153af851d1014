// How the writer of a fresh name sends the second copy itself. See README.md.
#pragma once

#include "wire/messages.h"

namespace leasehold::wire {

// To the last of two copies: the bytes of a put that its head is sent at the same time. The frame
// is followed by `size` bytes and four zeros. It has no reply, and stores nothing until the head's
// order comes.
// A second one with the same id takes the place of the first, so an empty one frees its room.
struct Deposit {
  static constexpr Type kType{63};
  uint64_t id = 0;  // The put's.
  std::string_view key;
  uint32_t size = 0;
  bool keep = false;
  uint32_t reads = 0;
  Spill spill;  // A node that is past these bounds evicts nothing for it.
  LH_FIELDS(m.id, m.key, m.size, m.keep, m.reads, m.spill)
};

}  // namespace leasehold::wire
