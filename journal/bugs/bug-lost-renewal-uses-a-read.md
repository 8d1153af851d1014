# A renewal whose reply was lost used up a read

**Found by** a model's review, and shown by a model tester of clocks.

**How it showed.** 20 of 20 `reads=2` objects were evicted after one lease.

**Cause.** A renewal counted as a grant until its token was released.

**Fix.** See [bug-unread-objects-evicted.md](bug-unread-objects-evicted.md), which also has the cost.

**Test.** `ReadCounts.ALeaseCountsOnceThroughRenewalsWhoseRepliesAndReleasesAreLost`.
