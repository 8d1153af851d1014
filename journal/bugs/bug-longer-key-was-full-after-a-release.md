# Where long keys filled a shard, a longer one was `Full` after a release had made its room

**Found by** a model tester.

**How it showed.** Leased objects with long keys filled a shard's records. Several releases each freed too little for a longer key. After the one that freed enough, its put was still `Full`, for half a microsecond a slot.

**Cause.** A search for a run of evictable records reads every slot, so one that found nothing was not repeated for a while.

**Earlier attempts** shortened the rest, and allowed a few searches within it. Both guessed whether a search was worth making.

**Fix.** After such a search the shard follows the gaps between the records that must stay (`RecordGaps`), as objects are leased, released, put and removed. It searches again as soon as one is long enough, and not before.

**Test.** `Eviction.ALongerRecordHasRoomAsSoonAsEnoughNeighboursAreReleasedOrRemoved`.

**Cost.** A search that fails reads the slots once more. For the next half microsecond a slot, the shard takes about 10 bytes more for each record that must stay, and each move of an object updates a tree.
The gaps do not follow a change in which values leave tombstones, which is seen when that time is over.
