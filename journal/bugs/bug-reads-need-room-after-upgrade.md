# After an upgrade, a full table never counted a read

**Found by** a model tester.

**How it showed.** Objects with `reads=2` that `c24f6d1` had stored filled the table, or the file system. Each get took its whole timeout, a third reader got them all, and nothing was freed.

**Cause.** Their records have no ledger, and the first count had to move each to a larger one.

**Fix.** If that finds no room, the counts are listed in memory. The record keeps the reads that are known of, which cannot be added twice. Reserving the ledgers at the upgrade was rejected, since a full table could then never be upgraded.

**Test.** `ReadCounts.AnEarlierReleasesObjectCountsEachReadOnceInAFullTable`, and the cases `upgraded_full_table_never_counts_a_read` and `upgrade_with_the_stated_room_cannot_count_reads`.

**Cost.** About 100 bytes of memory for each slot that has had such an object. A restart or a repair may count reads of it that overlapped as one.
