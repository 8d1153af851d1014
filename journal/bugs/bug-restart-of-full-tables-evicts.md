# A restart dropped plain objects that their other copy had evicted

**Found by** a model tester of the cluster's fixes. Seven nodes had tables full of small plain objects. Five were stopped for two seconds, with no call, and 6% to 10% of
the keys were gone. Once [fills waited for a checkpoint](bug-repair-filled-the-table.md) and merges spared their values, it was about 1.5%. Release 295c2d8 lost 41%.
Another model tester showed it where memory is full and the table is not: a rolling restart of five idle nodes lost 1.3% to 1.8%, and a second one none.

**Cause.** Copies evict on their own, so the oldest objects of a full node are on one copy only. A returning copy dropped each value that the head lacked, since it
might have been removed. It was also sent the values that it had evicted, and evicted others for them.

**Fix.** Each copy knows whether its record of a partition is unbroken: it has been whole since before any old copy left, and has an entry for each key that has been
written or has missed since. That is a byte in the segment, which is cleared while a write is in flight. One function sees every operation end, and breaks the record
if the operation left no entry, for whatever reason. See `replication/continuity.h`.

- A head whose record is unbroken tells the returning copy that it has only evicted the key. The copy then keeps a plain, confirmed value.
- A returning copy that is 15/16 full declines a plain value from before it left, which it must have evicted.

**Tests.** `Continuity.*` in `src/cluster`, and the cases `restart_of_full_tables_evicts` and `rolling_restart_of_full_nodes_drops_plain_objects`.

**Still open.** In one run of seven, on starved cores, the first case lost 38 of 21,803 keys. There 61 partitions had changed nodes, and full nodes had evicted for them.
Why they moved is not known. The other runs moved none and lost nothing.

**Cost.** Two stores of a byte for each write on each copy. An offer has one more field.

**What no fix can save.** While the node is away, such a key misses, and a listing or a checkpoint leaves it out. P6 then forbids its return, and P4 has ended for it, at the
first eviction. A broken record drops more than that: all such values of its partition. They are the next that would be evicted.

**Failed attempts.**

| Change | Result |
|---|---|
| The head vouches for a value if it has no tombstone, mark or page, and has been in the chain since the put | 1,200 simulated seeds passed. But a restore leaves no tombstone for a key that the head has evicted (`removes_nothing`), so a removed key could come back. So could one whose remove was in flight when both copies crashed: its retry is found in the log, and is not sent on |
| Evictable values stay out of the last 1/32 of a table, so that a victim's tombstone costs no further victim | Each put evicted exactly one object on each copy. But every node then always held 3% fewer, to save 1.5% in a repair |
