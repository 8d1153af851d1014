// Counts the reads of a `reads` object over all its copies, and frees it at the last. A copy counts
// what it serves itself, and then tells the others, so no read waits for another node. Reads also
// have names (see wire/readings.h), which their readers tell to any copy that they ask. So a reader
// sees its own reads at once, and outlives the copy that it read from as their witness. Names never
// add to a count. They only prove how few reads are left.
//
// Invariant: a tally only rises, and is never too high (see wire/tally.h). So it is final that an
// object is evictable, or has had its last read. Each copy in sync has had any value that one of
// them has published, and gives up a `reads` object for no other reason.
//
// Freeing is local, as eviction is, so the rules for a miss make it last.
#pragma once

#include "replication/replica.h"

namespace leasehold::replication {

CountedObject describe_counted(store::Object object);
// Counts what has just ended on this node. No copy evicts the object before `hold_until`.
void count_reads(const Locked& at, const CountedObject& object, wire::Tally change,
                 wire::Reading name, Time hold_until = Time(0));

void take_counts(const Locked& at, const Key& key, const wire::Counts& counts);
// For kStillKept, kKept and kGone.
void take_count_notice(const Locked& at, const Key& key, const wire::Notice& notice);
// The reader's own word, which may come before that of the copy that it read from.
void take_readings(const Locked& at, const Key& key, Version version, const wire::Readings& leases);
// Asks whether the other copies still keep this `reads` object.
void ask_if_still_kept(const Locked& at, store::Object object);

// Repair's part. What a joiner was told before a fill found no object.
void send_missed_reads(const Locked& at, store::Object filled, wire::Tally sent);
void raise_tally(const Locked& at, const Key& key, store::Object object, wire::Tally total);
// For a value that has just been published here.
void count_early_reads(const Locked& at, const Key& key, Version version);
// For a restored value that the chain has already, and that was read where it comes from.
void take_tally(const Locked& at, const Key& key, Version version, wire::Tally total);
// For a version that an old copy lacks. The write log has each last read, under its version as the
// id, since the process that counted it may have died before any copy heard.
bool retell_last_read(const Locked& at, const Key& key, Version version);
// For a value of an old copy, which may be the only one to know.
void report_reads(const Locked& at, store::Object value);

inline uint32_t reads_left(store::Object object) {
  const store::Terms& terms = object.terms();
  return terms.reads - std::min<uint32_t>(terms.verified + terms.unadded, terms.reads);
}

inline bool has_had_its_reads(store::Object object) {
  return object.counted() && object.terms().verified >= object.terms().reads;
}

}  // namespace leasehold::replication
