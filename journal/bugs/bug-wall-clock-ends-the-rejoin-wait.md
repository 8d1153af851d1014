# An offset between wall clocks ended `--rejoin-wait`

**Found by** a model tester, on real processes.

**How it showed.** An editor whose clock was 2 minutes behind restarted. Its copies were made anew at once, and 11% of the plain objects were evicted.

**Cause.** The fix that lets a new editor go on with the wait stored its start by one wall clock, and read it by another.

**Fix.** Each map has the time waited so far. A new editor adds how long it has held that map, by its own clock.

**Cost.** An editor that has just restarted does not count the time from the last edit to its start.

**Test.** `clocks/wall_clock_offset_ends_the_rejoin_wait`.
