// For workloads that hold leases themselves, rather than through a Session.
#pragma once

#include "bench/objects.h"
#include "bench/tally.h"
#include "leasehold/client.h"

namespace leasehold::bench {

// Appends the leases that are granted, and returns how many keys missed. An error ends the run.
size_t lease_all(const Client& client, Keys keys, std::vector<Lease>& leases);

// Reads the whole object under the lease, and counts a wrong or failed answer. The process
// prints its first failure.
void check_lease(const Lease& lease, const Objects& objects, ObjectId id, Tally& tally);

// Process `index`'s part of `total` things that are dealt out to `processes`.
constexpr size_t share_of(size_t total, size_t processes, size_t index) {
  return (total + processes - 1 - index) / processes;
}

}  // namespace leasehold::bench
