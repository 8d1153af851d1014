// Decides which leases on a `reads` object count, on the node that granted them. A grant counts
// nothing, since it may never reach a caller. Its holder's word does: a wire::Count, or a
// claim (see base/claim.h).
//
// Invariant: a lease counts at most once, through all its renewals. An open claim counts only if it
// lapses once the node has heard every release that was sent in time. Only the granter can tell
// whether it has, so no other node counts a claimed lease as ended.
#pragma once

#include "base/claim.h"
#include "replication/replica.h"

namespace leasehold::replication {

// Here, a `token` that is a number is the sequence number of a lease on `object`.
void take_claim(const Locked& at, store::Object object, uint64_t token, Claim claim);
// Says whether it ended the object's last lease. The object may be gone afterwards.
bool release_counted(const Locked& at, store::Object object, uint64_t token);
// Submits the count, and says whether that releases the lease. `object` is null unless the lease is
// of this process.
bool take_count(const Locked& at, const Key& key, store::Object object, const lease::Token& token,
                const wire::Count& count, Waiter waiter);
// For a count that has been judged or refused. See Counting::owes_release.
void release_after_count(const Locked& at, const Counting& count);

// Gives the new token, which its holder claims once it has it, or nothing if the lease is over.
std::optional<uint64_t> renew_counted(const Locked& at, store::Object object, uint64_t token);

// For the timer. It covers all the partitions of the shard.
void lapse_claims(const Locked& any);

}  // namespace leasehold::replication
