# A restart drops plain objects that their other copy had evicted (open)

**Found by** a model tester of the cluster's fixes. Seven nodes had tables full of small plain objects. Five were stopped for two seconds, with no call, and 6% to 10% of
the keys were gone. Since [fills wait for a checkpoint](bug-repair-filled-the-table.md) and merges spare their values, it is about 1.5%. Release 295c2d8 lost 41%.
Another model tester showed it where memory is full and the table is not: a rolling restart of five idle nodes lost 1.3% to 1.8%, and a second one none.

**Cause.** Copies evict on their own, so the oldest objects of a full node are on one copy only. A returning copy asks the head about each of its values, and drops
those that the head lacks, since they may have been removed. The first guess, that fills evict them, is the smaller part.

**No full fix.** While the node is away, such a key misses, and a listing or a checkpoint leaves it out. P6 then forbids its return. Only a key that
nobody asked about, in a partition that had no checkpoint, could be kept. P4 has ended for all of them, at the first eviction.

**Attempts, both undone.**

| Change | Result |
|---|---|
| The head lets a joiner keep a plain, confirmed value if it has no tombstone, mark or page, and has been in the chain since the put | With the next row, 49 of 21,127 keys missed in place of 342, and 1,200 simulated seeds passed. But by reading it can bring a removed key back: a restore leaves no tombstone for a key that the head has evicted (`removes_nothing`), and the other returning holder would then keep it |
| Evictable values stay out of the last 1/32 of a table, so that a victim's tombstone costs no further victim | Each put evicted exactly one object on each copy. But every node then always held 3% fewer, to save 1.5% in a repair |

**Left to try.** The first attempt alone, for a head that has never been above a layer since the put. That needs a term in each partition's stored state, and
would save the keys that nobody asks for while one node restarts.

**Test.** The case `restart_of_full_tables_evicts`, which is expected to fail.
