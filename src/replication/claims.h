// Decides which leases on a `reads` object count, on the node that granted them. A grant counts
// nothing, since it may never reach a caller. Its holder's word does: a verified release, or a
// claim (see base/claim.h).
//
// Invariant: a lease counts at most once, through all its renewals. An open claim counts only if it
// lapses while the node could have heard it given back.
#pragma once

#include "base/claim.h"
#include "replication/replica.h"

namespace leasehold::replication {

// In these three, `token` is the sequence number of a lease on `object`.
void take_claim(Replica& replica, Context& context, store::Object object, uint64_t token,
                Claim claim, wire::Reading name);
// Says whether it was the object's last lease. The object may be gone afterwards.
bool release_counted(Replica& replica, Context& context, store::Object object, uint64_t token,
                     wire::Reading name);
// Gives the new token, which its holder claims once it has it, or nothing if the lease is over.
std::optional<uint64_t> renew_counted(const Locked& at, store::Object object, uint64_t token);

// For the timer. It covers all the partitions of the shard.
void lapse_claims(const Locked& any);

}  // namespace leasehold::replication
