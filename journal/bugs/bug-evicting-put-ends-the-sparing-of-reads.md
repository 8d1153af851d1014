# Another job's large puts made a cancelled function lose its reads

**Found by** a model tester of the core, in [the fix for functions that read much](bug-cancelled-function-that-read-much.md).

**How it showed.** With no fault and no refused put, a function under `aio.call` held 3,000 reads while another job put plain values of 32 MiB. It was cancelled, and 1,976 were gone.

**Cause.** Held reads count once a node has no room for a put, which the client told by `room_waiters`. That also counted a large put whose victims were being evicted.

**Fix.** `room_waiters` leaves those out.

**Tests.** `python/large_puts_that_evict_end_the_sparing_of_reads` and `BetweenSteps.APutThatIsOnlyEvictingIsNotWithoutRoom`.

**Cost.** Statistics take the lock of the room queue, and walk it.
