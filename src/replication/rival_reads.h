// Settles who had a value that two chains have both consumed. A head that is cut off may log a last
// read which reaches no other copy. Its successor then gives that read to another reader, and the
// two logs meet in a merge.
//
// Invariant: a logged read stands only if no consumption of its value is logged under a later
// version. The later chain still had the value, so the earlier one had acknowledged nothing. A
// layer sends its consumptions before any key, so a head that has merged a key has them.
#pragma once

#include "replication/replica.h"

namespace leasehold::replication {

// On the holder of a layer. True once the head has all of its consumptions, or needs none.
bool send_consumptions(const Locked& at);
// False if the reply is to something else.
bool on_consumptions_reply(const Locked& at, uint32_t id, Status status);

// On the head. It logs those that overrule one of its own.
Status take_consumptions(const Locked& at, const wire::Consumptions& page);
// The same for a layer that still has the value of `put`, with reads that were counted later.
void overrule_consumption(const Locked& at, const Operation& put);

}  // namespace leasehold::replication
