# A clean restart with full object tables loses plain objects (open)

**Found by** a model tester of the cluster's fixes. Seven nodes had tables full of small plain objects. Five were stopped for two seconds, with no call, and 6% to 10% of
the keys were gone. Since [fills wait for a checkpoint](bug-repair-filled-the-table.md) and merges spare their values, one run lost 1.4%. Release 295c2d8 lost 41%.

**Likely cause.** Copies evict on their own, so a returning copy is sent values that it had evicted. Each takes the slot of one that it alone may have.

**Not tried,** for lack of time: a joiner with a full table could decline an evictable value that is older than its next victim.

**Test.** The case `restart_of_full_tables_evicts`, which is expected to fail.
