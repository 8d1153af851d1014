// Gets an item its place in a queue, by storing a reservation.
//
// Invariant: a reservation stands only if it was stored within a turn that found room for it, or
// while its item had a place already. Any other is removed, and its writer gets in line again.
#pragma once

#include "client/core/call.h"
#include "wire/queue_messages.h"

namespace leasehold::client {

struct Reserving {
  std::string_view queue;
  const QueueOptions& bounds;
  std::string_view item;
  ReserveOptions options;
};

// These give false if the item is finished or has ended.
Result<bool> reserve(Core& core, const Reserving& task);
// For the put of a part. Nothing but such puts renews a reservation that this has made.
Result<bool> reserve_unless_placed(Call& call, const Reserving& task);

Result<> unreserve(Core& core, std::string_view queue, std::string_view item);

}  // namespace leasehold::client
