// Whether a node takes an operation now, and what it tells the sender.
#pragma once

#include "replication/replica.h"
#include "wire/recent_writes.h"

namespace leasehold::replication {

// Gives the refusal, if there is one. Nothing has been done then.
Verdict admit(const Locked& at, const Upload& upload);
// What goes with kTooOld.
wire::RecentWrites recent_writes(const Locked& at);
// `why_copy_is_full` is what a later copy has said.
void answer(const Locked& at, const Waiter& waiter, const Operation& op, Status status,
            const wire::Why& why_copy_is_full = {});
// Says what holds the memory.
wire::Why why_full(const store::Store& store, uint64_t size);

}  // namespace leasehold::replication
