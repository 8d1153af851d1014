// Counts the reads of a `reads` object, and frees it at the last. A count is a write: the head adds
// it to the tally, which goes down the chain, and the last one is a remove. Its reader sends it
// until it is acknowledged.
//
// Invariant: a read is on `copies` machines, or its reader is still sending it. A tally is never
// too high. It lists a read until its reader has heard so, or has been silent while another waited
// for its place. It can lack an acknowledged read only if that was in doubt at such a time.
#pragma once

#include "replication/replica.h"

namespace leasehold::replication {

// Gives the refusal, if this copy may not grant a lease on that `reads` object now.
Verdict withhold(const Locked& at, const Key& key, store::Object object,
                 const wire::Search& search);
// Any count that is taken from now on has a higher version.
Version floor_for_counts(const Locked& at);
bool takes_counts(const Locked& at);
// Counts of objects up to that version may have been turned away, here or by an earlier head. They
// get a moment to come again before those objects are granted.
void expect_counts(Partition& partition, Version up_to, Time now);
// The head has turned away a holder of that key, which gets a moment to ask for its place again.
void expect_holder(const Locked& at, const Key& key);

// It may turn the operation into a remove, which is then still to be applied.
Verdict apply_count(const Locked& at, Pending& pending);
// For a count that a joiner has no value for. Says whether it has turned it into a put of that.
bool bring_value_along(const Locked& at, Pending& pending);

// For a value that is here already, and that the copy before has sent word of. False if it has no
// room to list the counts.
bool adopt_tally(const Locked& at, store::Object object, const Tally& tally, Duration hold = {});
// The same for one that a layer restores. Unless it answers, it has turned that put into a count,
// which the rest of the chain needs.
Verdict merge_tally(const Locked& at, Pending& pending);

// For a node that takes no counts now: the reader may exit before any does. It stores what it has
// heard, and tells the head when it can. Says whether that was news.
bool keep_for_head(const Locked& at, const Key& key, Version version, uint32_t most_left);

inline uint32_t reads_left(store::Object object) {
  const store::Terms& terms = object.terms();
  return terms.reads - std::min<uint32_t>(terms.known(), terms.reads);
}

}  // namespace leasehold::replication
