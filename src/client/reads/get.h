// The steps of a get, for callers that count its reads later.
#pragma once

#include "client/reads/holding.h"

namespace leasehold::client {

// Client::get_leased() with Leases::kCounted, HandOver::kLater and no wait.
std::vector<Maybe<Lease>> get_uncounted(Call& call, const std::shared_ptr<Core>& core, Keys keys,
                                        const BufferSource& buffers);

// A value is the caller's only if its count, if any, is in time. A late one gives kLeaseInvalid,
// and is to be looked up again, which finds a miss or a newer version.
Result<> result_of_count(const Holding& holding);

}  // namespace leasehold::client
