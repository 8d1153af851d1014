// Lists a prefix, a page at a time.
#pragma once

#include "client/core/core.h"

namespace leasehold::client {

// A caller that puts nothing with one copy need not hear that a single partition is down.
enum class Among : uint8_t { kAll, kOrdinary };

Result<ListPage> list_page(Core& core, std::string_view prefix, uint64_t cursor, size_t limit,
                           Among among);

}  // namespace leasehold::client
