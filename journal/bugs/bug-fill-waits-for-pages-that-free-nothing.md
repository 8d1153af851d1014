# A fill waited without end for pages that freed nothing

**Found by** `simulate --hosts --seed 2758` at `3f245ef8`: "a key could not be removed". A model traced it. It was never seen on real nodes.

**How it showed.** Three nodes with tiny tables and keys of 1 KB. Two are wiped while the third is down. Five of eight partitions then stayed under repair for the ten minutes that the run lasts,
and removes of ten keys were refused as `Busy`.

**Cause.** A joiner's shard has no room for a fill's key, so `wait_for_slot` answers `Busy` while a checkpoint is expected. The head has it last, and had no room for its own page: a probe counted 6,133 failures.
So it sent that page five times a second. The page dropped none of the joiner's seven tombstones, but any page counted as progress. The joiner went on expecting room, and never said that it was full.

| Option | Outcome |
|---|---|
| Only a page that drops a tombstone is progress | The seed passes. But a long checkpoint that frees nothing in its first 3 s would be overdue, and writes that wait for it refused |
| Only a page that the copy has not had is progress | Not built. Whole checkpoints could follow each other for tombstones that must stay, such as those of evicted `reads=` objects |
| **So is one that reaches further than any since the last that dropped one** | Chosen. The seed passes, after 67 such failures of the head |

A head with no room for a page still repeats it. The joiner now says that it is full after 3 s, which frees the fill's key for removes.

**Test.** `Checkpoints.AFillWaitsForNoPagesThatComeAgainAndFreeNothing` replaces the seed, which any change to the simulator moves.
