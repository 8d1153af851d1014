// Makes a client's write take effect once, however often it is sent.
//
// Invariant: a retry raises a fence, so that no attempt before it can land
// afterwards. Then the log says whether one has landed already.
#pragma once

#include "replication/replica.h"

namespace leasehold::replication {

// Gives a client's write its version. If an earlier attempt has taken effect, that is its version,
// and `pending.op` is marked as resent.
Verdict give_version(const Locked& at, Pending& pending);

// Moves a client's first attempt into the present term, if the head has not changed since its own.
// Any retry of it has then come here too, and raised the fence.
void carry_forward(const Locked& at, Upload& write);

// What this copy's log says of a write that the head has fenced off, but joined too late to know.
std::pair<Status, Version> recall(const Locked& at, const wire::Recall& write);

// For a write whose key has no value here any more. An old copy may have an earlier one.
Verdict pass_on_absence(const Locked& at, Pending& pending);

// A remove above a dormant layer takes effect, but cannot tell whether the key was there. It is
// logged under this id.
constexpr uint64_t blind_id(uint64_t id) { return id == 0 ? 0 : ~id; }

}  // namespace leasehold::replication
