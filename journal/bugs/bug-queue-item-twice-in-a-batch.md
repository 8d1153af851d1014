# One batch had an item twice

**Found by** a model tester of the work queues.

**How it showed.** `take(8, at_least=8)` through a restart gave 8 items, 4 of them distinct.

**Cause.** A take added whatever it was given.

**Fix.** A key that the take has already only gets the new claim, and is marked as redelivered.

**Test.** `WorkQueue.ATakeThatWaitsThroughARestartHasEachItemOnce`.
