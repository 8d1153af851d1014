# A client that had called `mlockall` filled the node's sparse segment

**Found by** a model tester.

**How it showed.** After one get, a segment of 276 MiB took 1,282 MiB.

**Cause.** The kernel fills each readable mapping of such a process.

**Fix.** The segment is mapped with no access, unlocked, and only then made readable. A client also leaves the heaps and notes unreadable. An `mlockall(MCL_CURRENT)` after the client has connected still fills the slot tables, whose stamps it must read.

**Test.** `field/client_that_locks_its_memory_fills_the_segment`.

**Cost.** None.
