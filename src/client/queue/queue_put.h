// Puts items in a queue. A run of them goes to one partition, so it travels as one message.
//
// Invariant: once an item may have been stored under a key, it is given no other. It is put under
// that key again, or as a standby for it, and is then never confirmed. See wire::Confirm.
#pragma once

#include "client/core/call.h"

namespace leasehold::client {

std::vector<Result<>> put_items(Core& core, std::string_view queue, const QueueOptions& bounds,
                                std::span<const QueueItem> items, const QueuePutOptions& options);

}  // namespace leasehold::client
