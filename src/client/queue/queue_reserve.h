// Gets an item its place in a queue, by storing a reservation.
//
// Invariant: a reservation stands only if it was stored within a turn that found room for it, or
// while its item had a place already. Any other is removed, and its writer gets in line again.
#pragma once

#include <absl/functional/function_ref.h>

#include "client/core/call.h"
#include "wire/queue_messages.h"

namespace leasehold::client {

struct Reserving {
  std::string_view queue;
  const QueueOptions& bounds;
  std::string_view item;
  ReserveOptions options;
  bool may_rename = false;  // See Names, in queue_parts.h.
};

// It gives false if the item is finished or has ended.
Result<bool> reserve(Core& core, const Reserving& task);

enum class PlaceIs : uint8_t { kUsed, kUnused };
// Calls `put` once the item has a place. Only later puts renew a reservation that this has made.
Result<> put_in_a_place(Call& call, const Reserving& task, absl::FunctionRef<PlaceIs()> put);

// For a reserve whose caller will not hear of it. The place stays if another call has had it too.
void undo_reserve(Core& core, std::string_view queue, std::string_view item);
Result<> unreserve(Core& core, std::string_view queue, std::string_view item);

}  // namespace leasehold::client
