// Finds keys. Any in-sync copy may answer, but each evicts on its own, so a key is a miss only when
// every one of them lacks it. Only the head grants a `reads` object.
#pragma once

#include "client/core/round.h"
#include "client/reads/carried_values.h"
#include "client/reads/holding.h"

namespace leasehold::client {

struct Found {
  // It is never 0 again, since the first turn prefers this host. Any usual number of copies divides
  // 120.
  uint8_t next_turn() const { return turn % 120 + 1; }

  size_t index = 0;  // Into the caller's keys.
  std::optional<Error> error;
  bool present = false;
  std::shared_ptr<Holding> holding;
  Bytes carried;  // The value, if it came with the grant.

  uint64_t hash = 0;
  Term term = 0;
  uint32_t lacking = 0;    // A bit for each copy that has said so, in that term.
  Version up_to = 0;       // See wire::Concede.
  Version waited_for = 0;  // See wire::Search.
  Version on_layer = 0;    // For its next attempt only. See wire::Search.
  bool at_head = false;    // A copy has said that the object has `reads`.
  bool head_is_damaged = false;
  bool conceding = false;
  uint8_t asked = 0;
  uint8_t turn = 0;         // Each one starts with another copy.
  bool unanswered = false;  // In its last attempt.
  bool done = false;
};
using FoundList = absl::InlinedVector<Found, kFewKeys>;

enum class Want : uint8_t {
  kPresence,
  kLease,
  kNearLease,    // On a value so large that a copy on this host is worth waiting for.
  kLeasedValue,  // A lease that will be read at once.
  kValue,        // The same, and it is not needed afterwards.
};

Result<> check_wait(Duration wait);

// Settles each item as present, missing or failed. To want a value, it needs `values`.
void look_up(Call& call, Keys keys, std::span<Found> items, Want want,
             CarriedValues* values = nullptr);

// Null if the node's grant makes no sense. `value` is set to what it carried, within the reply.
std::shared_ptr<Holding> hold(Call& call, const Reply& reply, Time asked_at,
                              Bytes* value = nullptr);

}  // namespace leasehold::client
