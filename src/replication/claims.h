// Decides which leases on a `reads` object count, on the node that granted them. A grant counts
// nothing, since it may never reach a caller. Its holder's word does: a wire::Count, or a
// claim (see base/claim.h).
//
// Invariant: a lease counts at most once, through all its renewals. An open claim counts only if it
// lapses while the node could have heard it given back. Only the granter can tell whether it has,
// so no other node counts a claimed lease as ended.
#pragma once

#include "base/claim.h"
#include "replication/replica.h"

namespace leasehold::replication {

// In all of these, `token` is the sequence number of a lease on `object`.
void take_claim(const Locked& at, store::Object object, uint64_t token, Claim claim);
// These two say whether they ended the object's last lease. The object may be gone afterwards.
bool release_counted(const Locked& at, store::Object object, uint64_t token);
// It submits the count. `object` is null unless the lease is of this process.
bool take_count(const Locked& at, const Key& key, store::Object object, uint64_t token,
                const wire::Count& count, Waiter waiter);
// How many of its leases are in force, but have been spent, given up or renewed.
uint64_t closed_claims(const Locked& at, store::Object object);

// Gives the new token, which its holder claims once it has it, or nothing if the lease is over.
std::optional<uint64_t> renew_counted(const Locked& at, store::Object object, uint64_t token);

// For the timer. It covers all the partitions of the shard.
void lapse_claims(const Locked& any);

}  // namespace leasehold::replication
