// Brings a client's counts to the heads. A count's first attempt leaves as a release does, and
// nobody waits for its reply. The janitor makes the rest, as does any later call of the client that
// touches the key. So a client sees the effect of its own reads at once.
#pragma once

#include "client/call.h"

namespace leasehold::client {

// It does not flush the reactor. False if it leaves the janitor something to send.
bool make_first_attempts(Core& core, rpc::Reactor& reactor, Time now);
// Sends them until each is acknowledged, or the call ends.
Result<> deliver_counts(Call& call, Counts::Tickets tickets);
// The same for all counts, as the client closes.
void deliver_last_counts(Core& core);
// The same for all the counts of those keys, which costs little if they have none. If it fails,
// Counts::has_any_for() tells which keys are affected.
Result<> settle_own_reads(Call& call, std::span<const uint64_t> hashes);

}  // namespace leasehold::client
