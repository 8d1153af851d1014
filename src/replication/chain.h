// Orders operations and passes them between nodes. A write is applied at the head, then at each
// copy in turn, and is acknowledged from the end back.
//
// Invariant: each copy has every write that a later copy has, at least staged. A copy answers no
// read of a key that it has staged or removed but not yet had acknowledged, unless the read came
// first. So whichever copies survive, the first has all that any reader has seen, and sending its
// pending writes on in the new term settles them. An answer between nodes speaks only for the chain
// of the term in which it was asked for.
//
// Invariant: an operation that has been sent holds its key until it is answered or its term ends,
// whatever else the map does. Its frame may otherwise still arrive, after a later operation on that
// key has come by another link. The receiver refuses a frame of an earlier term, and one whose link
// has been replaced.
//
// What an operation does on a node is in the files beside this one. They never call back into it,
// and leave any operation that they need in Locked::follow_up().
#pragma once

#include "replication/replica.h"

namespace leasehold::replication {

void submit(const Locked& at, Upload&& upload);
// Passes on some bytes of a put that has not been submitted yet. False if it does not.
bool pass_on_piece(const Locked& at, const Upload& upload, uint64_t offset,
                   std::span<const Bytes> bytes);
// Takes the answer to request `id` of this partition.
void on_reply(const Locked& at, uint32_t id, Status status, Version version,
              const wire::Why& message = {});
// Sends again what needs it, and settles what has no one left to wait for.
void pump(const Locked& at);
void start_follow_ups(const Locked& at);

}  // namespace leasehold::replication
