# A large put among tiny objects stopped its node

**Found by** a model tester of the node's core.

**How it showed.** A put of 1,200 MiB among 14 million objects failed after 10 s, and so did every other client's get. A waiting put whose
room was free, but in over 2^20 holes, froze the node for as long as it waited.

**Cause.** Both ran under the room queue's lock, which every thread takes after each request while anything waits. The first evicted all
its victims there. The second was tried again after every request, and gathered a million pieces each time.

**Fix.** A try under the lock has 2,048 victims. A request that needs more stays in the queue, whatever its `wait`, and the timer thread
evicts for it in steps with no lock. Its client is told of the progress, and other puts evict their own room meanwhile. A request that met
scattered room is tried only by the timer, after a pause of ten times its last try. The arena gives up once its largest hole shows that the pieces will be too many.

**Tests.** `TinyObjects.AreEvictedForALargePutInStepsThatHoldNoLock` and `ThatLeaveTooManyHolesAreNotSearchedAgainAfterEachRequest`.

**Cost.** That put takes 22 s, where its evictions alone take 13 s. A put of under 4 MiB, and a value that repair brings, still evict on their own control thread.

**Not fixed.** If kept objects lie between the tiny victims, a put of over 16 MiB may evict them and still find too many pieces.
