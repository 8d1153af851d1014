# First deliveries said `redelivered` after a move

**Found by** recorded runs.

**How it showed.** Every item of a partition that had moved said so, and the promise had been widened to allow it. So did every item after a failover or a restart.

**Cause.** Only the head's memory knew which items a caller had had without a count.

**A first fix** had the old head tell the version above the newest such item, in a planned move. Up to 9 of 300 first deliveries were still flagged, where a partition moved twice or a head skipped a map.

**Fix.** That word is gone. Whether a caller may have had an item is now a bit of its record, which goes to every copy with its lease, and with the item in a repair.
The stored bit says *unseen*, so items of an earlier release count as seen with no migration. A new head flags its items only if it was not [briefed](../../src/queue/briefings.h), or gets them by a merge.

The recorder then found that a put which was in flight as etcd was refilled passed for a merge's, since the terms jump. Only a head that has layers to merge now flags what comes (`items_put_as_etcd_is_refilled_say_redelivered`).

**What cannot be had.** A copy that was away cannot know what a lost head gave out. Nor can a head tell a taker that died with an item from one that died before the reply came. Both must say `redelivered`.

**Test.** The case `moved_items_say_redelivered`, `Handovers.AMovedItemIsRedeliveredOnlyIfACallerHasHadIt` and `Handovers.AFailoverSaysRedeliveredOnlyIfTheCopyMayHaveMissedADelivery`. The simulator checks that no second delivery lacks the flag.

**Cost.** One byte for each item in a letter.
