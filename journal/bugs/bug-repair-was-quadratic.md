# Repair cost the square of a partition's objects, and could stop for ever

**Found by** a model tester of replication.

**How it showed.** Filling a partition of 220,000 objects took 20 s of processor time under its shard's lock, and the next restart 17 s.
A joiner that restarted early in such a fill was never repaired.

**Cause.** A partition's index places entries by position, and took them to be evenly spread. A fill sends them in order of position, so all
lay in one run of a table that was sized for their number. A scan of "about 1,024" then gave all of them, and the frame that compared them was too long.

**Fix.** The index also doubles when a probe passes 1,024 cells, and shrinks only once it has lost half its entries. A scan goes by cells, and
counts what it finds.

**Test.** `Index.EntriesThatComeAndGoInOrderOfPositionMakeNoLongRunAndNoLongPage`.

**Cost.** A partition's index has its final size early in a fill, and may be up to twice as large as before.

**Ruled out.** Filling in a scattered order: sweeps and `remove_prefix` erase in order too, and leave the same crowd.
