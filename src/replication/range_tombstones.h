// Keeps old data from bringing back keys that no tombstone names: those that a remove_prefix could
// not see (wire::PrefixMark), and those that a checkpoint has left out (CheckpointPage).
//
// Invariant: one that a client relies on is on `copies` nodes that have no value which it covers.
// So one of them heads the merge or is merged into it. The head turns each covered value that comes
// after it into a remove. It takes one that comes after the values only once it has removed them
// from the whole chain. Only a plain value stays, if the page's holder knows that it was evicted
// and nothing more.
#pragma once

#include "replication/replica.h"

namespace leasehold::replication {

// New marks have a share of their own, so that no number of them costs an old copy or a miss. Any
// other remove is let through.
bool admit_mark(const Locked& at, const Pending& remove);
// For an operation that a restore or a merge brings to the head.
Verdict apply_range_tombstones(const Locked& at, Pending& pending);
// The restorer's answer about a plain value that its page leaves out, and the head's taking of it.
// A restorer may pass the question on to the copy that filled it.
void explain_page(const Locked& at, const Key& key, const wire::Notice& question);
void take_explanation(const Locked& at, const wire::Notice& answer);
// Whether one that this copy has could cover a value of that version.
bool is_under_a_range(const Locked& at, const Key& key, Version version);

}  // namespace leasehold::replication
