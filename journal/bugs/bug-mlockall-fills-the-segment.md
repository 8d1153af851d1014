# A client that had called `mlockall` filled the node's sparse segment

**Found by** a model tester.

**How it showed.** After one get, a segment of 276 MiB took 1,282 MiB.

**Cause.** The kernel fills each readable mapping of such a process.

**Fix.** The segment is mapped with no access, unlocked, and only then made readable. A client leaves all that lies past the arena unreadable, or an `mlockall(MCL_CURRENT)` would fill that. It opens each shard's slots only up to the last stamp that it has had to read.

**Test.** `field/client_that_locks_its_memory_fills_the_segment`.

**Cost.** One `mprotect` whenever a client reads further into a shard than before, and up to 64 more mappings for each segment.
