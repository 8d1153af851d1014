# A late letter made a copy forget a lease

**Found by** a model tester of the cluster, by reading. It has been shown only in a unit test.

**How it showed.** A copy heard again that an earlier taker had handed an item back, after it had heard of the next lease. A failover then gave the item a second taker.

**Cause.** A head sends a letter again after 40 ms, on whichever thread's link. The first sending could thus arrive after the next letter.

**Fix.** Letters are numbered, and one that comes after a later one is ignored.

**Test.** `Handovers.ALetterThatComesLateDoesNotUndoTheNext`.

**Cost.** 16 bytes in a letter.
