# First deliveries said `redelivered` after a move

**Found by** recorded runs.

**How it showed.** Every item of a partition that had moved said so, and the promise had been widened to allow it.

**Cause.** A new head could not tell which items a caller had had without a count.

**Fix.** In a planned move, the old head tells the version above the newest item that anyone may have had. Items go out oldest first, so one number for a partition nearly always says it all. With no such word, as when either head has skipped a map, all are still flagged.

**Open.** In four runs in which two nodes joined, 0 to 9 of 300 first deliveries were still flagged. By reading, their partitions moved twice in quick succession, or a head skipped a map. So the promise keeps its exception.

**Test.** `Handovers.AMovedItemIsRedeliveredOnlyIfACallerHasHadIt`. The case `moved_items_say_redelivered` shows what is left.

**Cost.** Eight more bytes in each word of a resignation.
