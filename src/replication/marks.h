// Keeps old data from bringing back what a remove_prefix could not see. See wire::PrefixMark.
//
// Invariant: a mark that a client relies on was acknowledged in the term that it names, by `copies`
// nodes with no value that it covers. So one of them heads the merge or is merged into it. The head
// turns each covered value that comes after the mark into a remove. It takes a mark that comes
// after the values only once it has removed them from the whole chain.
#pragma once

#include "replication/replica.h"

namespace leasehold::replication {

// New marks have a share of their own, so that no number of them costs an old copy or a miss. Any
// other remove is let through.
bool admit_mark(const Locked& at, const Pending& remove);
// For an operation that a restore or a merge brings to the head.
Verdict apply_marks(const Locked& at, Operation& op);

}  // namespace leasehold::replication
