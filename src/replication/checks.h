// How a joiner finds which values of its old copy are out of date, and how the head settles one
// that is in doubt.
#pragma once

#include "replication/replica.h"

namespace leasehold::replication {

// Asks the head about a value of an old copy, and drops it if it is out of date.
void check(const Locked& at, store::Object value);
void pump_checks(const Locked& at);
// `held` is the head's version, or 0. kAbsent says that the head has only evicted the key.
void on_check_reply(const Locked& at, uint32_t id, Status status, Version held);

// On the head, follows up by sending a value that is in doubt down the chain again, or else its
// lack of one.
void confirm(const Locked& at, const Key& key);
// The head's side of both.
Verdict answer_check(const Locked& at, Pending& pending);

}  // namespace leasehold::replication
