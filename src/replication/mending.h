// Mends a value that the next node has refused because its bytes have changed here. Each damaged
// chunk is asked of the other holders in turn, and is written in place if it has its checksum. So
// this needs no order with the key's writes, and readers need not know of it.
//
// If no holder has a chunk, a value that must be kept goes on as damaged. It then fails every
// reader's check on every copy, and is never taken for a miss.
#pragma once

#include "replication/replica.h"

namespace leasehold::replication {

// False if the pending put's value is intact.
bool begin_mend(const Locked& at, PendingIndex::Entry put);
// Asks again if it has to. The put is sent on again once its `mend` is empty.
void pump_mend(const Locked& at, PendingIndex::Entry put);
// False if `id` is not that of a request for a chunk.
bool on_chunk_reply(const Locked& at, uint32_t id, Status status, std::string_view body);

// Empty if this node lacks that version. The asker checks the bytes.
std::string read_chunk(const Locked& at, const wire::ReadChunk& request);

}  // namespace leasehold::replication
