# With long keys, a node that was all evictable refused puts

**Found by** a model tester of the node's core.

**How it showed.** Tiny values under 400-byte keys filled the record heap, and were read in random order. Puts of 32 MiB, and most with
1,000-byte keys, then evicted 64 objects each and were `Full`. Where such keys were kept, none could be overwritten.

**Cause.** A record is one piece, and those of the oldest objects lay apart. No part of the heap was kept for overwrites.

**Fix.** Once a put has freed four times its record and found no hole, it evicts a run of neighbours, from the oldest object's record on.
An overwrite may use the heap's [reserve](bug-full-table-gave-up-old-copies.md).

**Tests.** `Eviction.AHeapOfScatteredRecordsMakesRoomForALongerOne` and `AHeapThatIsFullOfKeptRecordsTakesOverwrites`.

**Cost.** Such a put reads all of its shard's slots, and its last few victims are not the oldest.

**Not fixed.** An overwritten version keeps its slot while it is leased. If kept objects fill the table and readers hold more such versions
than there are spare slots, an overwrite is `Full` until they release. No reserve of a fixed size can prevent that.
