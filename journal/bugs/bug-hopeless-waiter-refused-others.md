# A waiting put that could not be served got other puts refused

**Found by** model testers of the node's core.

**How it showed.** Behind an open view, and beside a reader of one hot object, it had 95% of small puts refused. Behind kept keys, it stopped all
their overwrites. And behind 64 such puts, one that could be served was starved.

**Cause.** A waiting put claims what is freed. Each release of the hot object counted, though the grant before it had taken as much. The
version that an overwrite replaced counted as freed by an older object. Only the first 64 in the queue had a claim.

**Fix.** What leases free counts only up to the net gain and what later puts have been let in with. A failed trial is followed by a rest of twenty times
its length. An overwrite is as old as the value that it replaces. A later request has a claim too if it is smaller than all before it.

**Tests.** `Waiters.OneThatALeaseShutsOutLeavesPutsAloneHoweverOftenAnObjectIsRead`, `OneThatKeptObjectsShutOutLeavesTheirOverwritesAlone`
and `OneBehindManyHopelessOnesIsNotStarvedByASteadyFlow`.

**Cost.** A put that needs a long trial gets it later. A hopeless one can still hold others back for about a twentieth of its wait.
