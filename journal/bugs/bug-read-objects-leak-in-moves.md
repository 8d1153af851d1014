# Read objects stayed kept after moves and restarts

**Found by** earlier models.

**How it showed.** A few of 50,000 objects stayed for ever after a rolling restart with three copies, and some after their copy moved under a lease.

**Cause.** A cap on hints dropped those that passed each other, and a node that had left told the head only once.

**Fix.** See [bug-consumed-value-served-again.md](bug-consumed-value-served-again.md), which also has the cost.

**Test.** `ReadCounts.CountsThatAreRepeatedOrPassEachOtherAddUpOnce` and `ALeaseCountsThoughItsCopyHasMovedUnderIt`.
