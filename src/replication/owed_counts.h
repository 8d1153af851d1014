// The few counts that have no reader to send them, and that a node must bring to the head itself:
// claimed leases that ended here, and reads that an earlier release left in its segment alone.
//
// Invariant: ended leases are told at most once, since they are added. What is known of reads only
// says how few are left, and is repeated. Losing either leaves an object kept for longer.
#pragma once

#include "replication/replica.h"

namespace leasehold::replication {

// No copy evicts the object before `hold_until`.
void owe_ended_leases(const Locked& at, std::string_view key, Version version, uint32_t leases,
                      Time hold_until);
void owe_reads(const Locked& at, std::string_view key, Version version, uint32_t most_left);

// For the timer. It covers all the partitions of the shard.
void send_owed_counts(const Locked& any);
// For kLeasesEnded and kReadsLeft.
void take_count_notice(const Locked& at, const Key& key, const wire::Notice& notice);

// Release 0.3.0 counted a read on one copy, and left word of it in two more places. A node that
// lacked the value stored a note, which its first process since reads here.
void recover_read_notes(const store::Shard& shard, CountBooks& books);
// And a last read was logged with its version as the id. This is for a value that an old copy
// lacks.
void recover_last_read(const Locked& at, std::string_view key, Version version);

}  // namespace leasehold::replication
