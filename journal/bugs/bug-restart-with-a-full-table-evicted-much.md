# With a full object table, a clean restart evicted six times what its puts needed

**Found by** a model tester of the core.

**How it showed.** 4,000 puts during one node's restart cost 18,000 to 25,000 of 194,000 objects.

**Cause.** Under repair a victim leaves a tombstone in its slot. Each put, and each value of a fill, evicted 64 objects for a slot and gained none.

**Fix.** Puts [wait for a checkpoint](bug-full-table-gave-up-old-copies.md) once 1/64 of a shard's objects are tombstones, and so does a fill.
It is told `Busy`, since a refusal would have its joiner taken for full.

**Test.** `Repairs.AFillOfAFullTableWaitsForACheckpointAndEvictsLittle`.

**Cost.** Such a fill goes at the pace of the checkpoints.

**Second fix.** The same run still lost about 11,700 objects, since a victim's tombstone also cost the restarted node its copy. A head whose
[record is unbroken](bug-restart-of-full-tables-evicts.md) now leaves no tombstone for a plain value that every old copy has had. No merge needs one: a miss of that
key is recorded when it happens. The run loses about 5,600, and the case `store/restart_with_a_full_table_evicts_64_for_each_put` passes.

**Failed attempt.** Keeping slots for tombstones still lost 10,500, and cost 7,000 objects of room at all times.
