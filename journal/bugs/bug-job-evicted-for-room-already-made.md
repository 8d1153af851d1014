# A job's objects were evicted for room that another thread had just made

**Found by** one run of the recorder at `3f245ef8`, on saturated cores. Five plain objects of a job under its limit left one copy at one instant, after about 50 other victims, beside a refill and a 4 MiB put.
The node's sampled room was 9.1 MiB. The first guess was that the samples had missed a moment with none.

**Cause.** A model read the evictor for ways to take a job's objects with room to spare, and found one. A thread sees too little free memory, and goes for a victim. Another takes the last object of no job first, which may be large enough for both.
The first then finds only jobs' objects, and evicts a few for a need that has passed. The window is as long as the other's eviction, which in the recorder writes a log line.

That fits the record, but does not prove that the run met it. The recorder was not run again.

**Fix.** A search for room spares jobs until it finds nothing else. It then waits for evictions that are under way, by taking each shard's lock in turn, and looks at the free memory again before it takes a job's objects.
That costs 32 locks for each lot of such victims, and nothing otherwise.

**Test.** `JobsInAStore.APutTakesNoneOfAJobsObjectsIfAnotherThreadHasJustMadeRoom`. It lost 3 of 50 before the fix.
