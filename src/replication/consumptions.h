// Takes the ids of consumed values' readers along with their partition, so that whichever copy
// heads it can answer a count that is sent again. See gone_values.h.
//
// Invariant: a complete copy's log has every consumption that its data rests on, unless that has a
// version up to PartitionState::horizon. A fill ends only once its joiner has the sender's. A layer
// sends its own before any key, and they pass down the whole chain.
#pragma once

#include "replication/replica.h"

namespace leasehold::replication {

// On the source of a repair. It sends a page if none is in flight, and gives that page's bytes.
size_t send_consumptions(const Locked& at);
bool has_sent_consumptions(const Locked& at);
// False if the reply is to something else.
bool on_consumptions_reply(const Locked& at, uint32_t id, Status status);

void take_consumptions(const Locked& at, const wire::Consumptions& page, const Waiter& sender);

// A complete copy has every consumption that was made within so long, whatever its horizon.
Duration reach_of_consumptions(const Locked& at);
// For the timer. It notes how far back in time the shard's log reaches.
void mark_log(const Locked& any);

}  // namespace leasehold::replication
