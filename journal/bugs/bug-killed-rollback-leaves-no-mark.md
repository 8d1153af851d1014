# A killed rollback of a job over its limit left no mark

**Found by** a model tester.

**How it showed.** The periodic save then replaced the good one, and 5,000 of 20,000 keys were gone.

**Cause.** The mark had no room until much had been removed.

**Fix.** A load that lacks its mark says so in its lock. Nodes remember that until the prefix is loaded whole or removed, and a save is refused if most of them do.

**Tests.** The case `killed_rollback_over_the_limit_leaves_no_mark`.

**Cost.** None.
