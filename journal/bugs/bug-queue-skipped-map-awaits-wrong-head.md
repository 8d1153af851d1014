# A head that skipped a map awaited the wrong old head

**Found by** a model's review. It was not shown on processes.

**How it showed.** A partition went from A to B to C, and C saw only the first and last. In one test C gave out an item that B had leased. In another
it withheld a free item for a whole TTL.

**Cause.** C awaited only A. And A, once it was no holder, saw no reason to give its word again.

**Fix.** After a term that it has not seen, a new head awaits every holder too. Every node gives its word at each change of head.

**Test.** `Handovers.AHeadThatHasSkippedAMap*`.

**Cost.** A move costs one message from each node to each new head, as a failover did.

The second symptom may be what once held two items for over 20 s after a rolling restart. That did not recur in 27 stops, kills and pauses of
five nodes under 24 takers, before this change: of 32,000 items the longest wait was 11 s, and none had two takers.
