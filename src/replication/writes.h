// What a put, a remove or a count does on one node, when nothing else is pending on its key.
//
// Invariant: a put is taken back only when a later copy refuses it and no reader can have seen it.
#pragma once

#include "replication/replica.h"

namespace leasehold::replication {

Verdict apply_write(const Locked& at, Upload& upload, Pending& pending);
// Publishes a staged value or takes it back, and gives the answer for the write's sender.
Status finish_write(const Locked& at, Pending& pending, Status status);

}  // namespace leasehold::replication
