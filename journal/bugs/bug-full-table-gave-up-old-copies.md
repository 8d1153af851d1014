# A full object table gave up old copies, and one lost machine then lost kept keys

**Found by** a model's reading of the journal, and shown by a model tester of field use.

**How it showed.** Three nodes of 16 MiB, with default settings, had their tables filled by 8-byte plain objects. One process crashed, the
traffic went on, and one machine was lost. About 1,000 of 3,000 kept keys were gone.

**Cause.** Objects could take every slot. A victim in a partition under repair leaves a tombstone in its own slot, so evicting freed none,
and the pages of a checkpoint, which would have dropped the tombstones, found none either. The node then reported itself as crowded, and
the editor gave up the old copies so that writes could go on.

**Fix.** No node asks for that any more. A table keeps 1/60 of its slots and a few more for pages, and the end of its record heap, with holes of its own
so that small records cannot cut it up. A put with no slot waits while a checkpoint or a sweep is about to free some, and is otherwise
`Full`. It stops evicting once 1/64 of the objects are tombstones. An eighth was tried first, and a model tester's
clean restart with a full table would still have cost six objects for each put. A later copy says `Crowded`, and the head takes the put back.
An earlier release's table may be full already: pages may then use the slots for overwrites, and each new key evicts two objects until
the reserve is there.

**Tests.** `Checkpoints.AFullTableTakesEveryPutOfARepairThatWaitsForOne`, `ATableThatIsFullOfKeptObjectsStillHasRoomForOne` and
`Table.SmallRecordsLeaveWholeRoomForThePagesOfACheckpoint`.

**Cost.** A node in a cluster holds 1.7% fewer objects, and about an eighth of the heap is not for new keys. Where no checkpoint is possible,
new keys are `Full`. One more status between nodes. The segment's format is unchanged.

**Ruled out.** A later copy that says `Busy` would keep the put staged. If its term then ended, no page could pass it, and no slot would come.
