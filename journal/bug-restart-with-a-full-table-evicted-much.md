# With a full object table, a clean restart evicted six times what its puts needed

**Found by** a model tester of the core.

**How it showed.** 4,000 puts during one node's restart cost 18,000 to 25,000 of 194,000 objects.

**Cause.** Under repair a victim leaves a tombstone in its slot. Each put, and each value of a fill, evicted 64 objects for a slot and gained none.

**Fix.** Puts [wait for a checkpoint](bug-full-table-gave-up-old-copies.md) once 1/64 of a shard's objects are tombstones, and so does a fill.
It is told `Busy`, since a refusal would have its joiner taken for full.

**Test.** `Repairs.AFillOfAFullTableWaitsForACheckpointAndEvictsLittle`.

**Cost.** Such a fill goes at the pace of the checkpoints.

**Not fixed.** The same run still loses about 11,700 objects. An attempt that kept slots for tombstones had each put evict exactly one object on each of the two
nodes that were up, and still lost 10,500. Those 8,000 victims are the oldest, so most have no other copy or lose it to their tombstone. The rest
were [on the restarted node alone](bug-restart-of-full-tables-evicts.md). The attempt cost 7,000 objects of room at all times, and was undone.
