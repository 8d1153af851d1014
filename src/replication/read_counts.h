// Counts the leases and reads of an object over all its copies, and frees a `reads` object at its
// last read. A copy counts what it serves itself, and tells the others with no reply. So no read
// waits for another node. Reads also have names (see wire/readings.h), which their readers tell to
// any copy that they ask. So a reader sees its own reads at once, and outlives the copy that it
// read from as their witness. Names never add to a count. They only prove that no reads are left.
//
// Invariant: no copy counts a read twice. A hint is never sent again, and one that a fill may have
// covered is capped. A copy that is behind catches up from the facts in wire::Notice, which are
// final: each copy in sync has had any value that one of them has published, and gives up a `reads`
// object only once all its leases have ended.
//
// A lease that is released unread is taken off the count, and hints pass each other. So a total
// that has reached `reads` is not final while any lease may be live.
//
// Freeing is local, as eviction is, so the rules for a miss make it last.
#pragma once

#include "replication/replica.h"

namespace leasehold::replication {

// Whether the other copies should hear of the next `grants` leases.
bool worth_a_hint(const Locked& at, store::Object object, uint32_t grants = 1);
void note_grant(const Locked& at, store::Object object);
// Ends a lease on a `reads` object, which may be gone afterwards. Says whether it was the last.
bool release_counted(Replica& replica, Context& context, store::Shard& shard, store::Object object,
                     uint64_t sequence, wire::Reading lease);

void take_hint(const Locked& at, const Key& key, const wire::Hint& hint);
// For kStillKept, kSpent and kGone.
void take_count_notice(const Locked& at, const Key& key, const wire::Notice& notice);
// The reader's own word, which may come before that of the copy that it read from.
void take_readings(const Locked& at, const Key& key, Version version, const wire::Readings& leases);
// Asks whether the other copies still keep this `reads` object.
void ask_if_still_kept(const Locked& at, store::Object object);

// Repair's part. Hints that came before a fill found no object.
void send_missed_reads(const Locked& at, store::Object filled, wire::Tally sent);
void raise_tally(const Locked& at, const Key& key, store::Object object, wire::Tally total);
// For a value of an old copy, which may be the only one to know.
void report_if_spent(const Locked& at, store::Object value);

inline uint32_t reads_left(store::Object object) {
  return object.terms().reads - std::min(object.terms().verified, object.terms().reads);
}

inline bool has_had_its_reads(store::Object object) {
  return object.counted() && object.terms().verified >= object.terms().reads;
}

}  // namespace leasehold::replication
