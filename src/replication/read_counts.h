// Decides who has the reads of a `reads` object, and frees it at the last. Grants are free. A count
// is a write: the head adds it to the tally, which goes down the chain, and the last one is a
// remove. Its reader sends it until it is answered.
//
// Invariant: a read is acknowledged only once it is on `copies` machines, and a refused count
// changes nothing. A tally lists a read until its reader has heard so, or has been silent while
// another waited for its place. See gone_values.h for what outlasts the tally.
#pragma once

#include "replication/replica.h"

namespace leasehold::replication {

// Gives the refusal, if this copy may not grant a lease on that `reads` object now.
Verdict refuse_grant(const Locked& at, const Key& key, store::Object object,
                     const wire::Search& search);
// Any count that is taken from now on has a higher version.
Version floor_for_counts(const Locked& at);
bool takes_counts(const Locked& at);

// It may turn the operation into a remove, which is then still to be applied.
Verdict apply_count(const Locked& at, Pending& pending);
void note_answer_to_count(const Locked& at, const Pending& pending, Status status);
// For a count that a joiner has no value for, and could not note. Says whether it has turned it
// into a put of that.
bool bring_value_along(const Locked& at, Pending& pending);

// For a value that is here already, and that the copy before has sent word of. False if it has no
// room to list the counts.
bool adopt_tally(const Locked& at, store::Object object, const Tally& tally, Duration hold = {});
// The same for one that a layer restores. Unless it answers, it has turned that put into a count,
// which the rest of the chain needs.
Verdict merge_tally(const Locked& at, Pending& pending);

inline uint32_t reads_left(store::Object object) {
  const store::Terms& terms = object.terms();
  return terms.reads - std::min<uint32_t>(terms.known(), terms.reads);
}

}  // namespace leasehold::replication
