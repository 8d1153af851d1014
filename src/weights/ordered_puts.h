// Puts a few objects at a time, so that the first are stored early and readers can follow. A value
// whose put is held up or refused goes under a spare key instead, and so to other nodes.
#pragma once

#include <absl/functional/function_ref.h>

#include "client/core/core.h"

namespace leasehold::weights {

// The keys are distinct. It stops at an error, or gives the number of the key that each is under.
Result<std::vector<uint8_t>> put_in_order(client::Core& core, std::span<const PutItem> items);

struct SomePuts {
  std::vector<std::optional<uint8_t>> spares;  // An item that has none may still land.
  Result<> result;
};
// The same, but it also stops once `is_enough`, and tells what it stored before it stopped.
SomePuts put_until(client::Core& core, std::span<const PutItem> items,
                   absl::FunctionRef<bool()> is_enough);

}  // namespace leasehold::weights
