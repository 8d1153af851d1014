// The steps of a get, for callers that count its reads later.
#pragma once

#include "client/reads/holding.h"

namespace leasehold::client {

// Client::get_leased() with Leases::kCounted, HandOver::kLater and no wait.
std::vector<Maybe<Lease>> get_uncounted(Call& call, const std::shared_ptr<Core>& core, Keys keys,
                                        const BufferSource& buffers);

}  // namespace leasehold::client
