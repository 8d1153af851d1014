# A second crash left partitions with no chain

**Found by** a model tester. **It is open, and no fix was tried.**

**How it showed.** On four nodes, A and B were killed, and B was started and killed again. A sixth of new puts were `Unavailable` until one returned.

**Cause,** by reading. The stand-ins had become old copies, and `may_start_chain` wants a member with no part in the partition.

**Test.** `cluster/second_crash_leaves_partitions_with_no_chain`.
