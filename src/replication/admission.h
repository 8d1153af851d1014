// Whether a node takes an operation now, and what it tells the sender.
#pragma once

#include "replication/replica.h"

namespace leasehold::replication {

// Gives the refusal, if there is one. Nothing has been done then.
Verdict admit(const Locked& at, const Upload& upload);
void answer(const Locked& at, const Waiter& waiter, const Operation& op, Status status);
// Says what holds the memory.
std::string why_full(const store::Store& store, uint64_t size);

}  // namespace leasehold::replication
