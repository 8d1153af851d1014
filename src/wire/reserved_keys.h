// The keys that nodes and saves know by their form alone. A value under one would be taken for a
// queue's item or for the cluster's own record, so no plain put may have one.
#pragma once

#include <string_view>

#include "leasehold/result.h"

namespace leasehold::wire {

Result<> check_not_reserved(std::string_view key);

}  // namespace leasehold::wire
