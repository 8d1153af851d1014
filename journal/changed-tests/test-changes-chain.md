# Tests that changed with the last copy's answers and the list of counts

They were judged by a reviewer who wrote none of them, but for the last two rows, which are that reviewer's own changes.

| Test | Verdict |
|---|---|
| `nth()` in the simulator's checker now sorts | Right. Evictions and counts are noted in order of time, so nothing changes for them. Callers were not: the k-th to be noted could be later than the k-th to begin, a false alarm, or earlier, which excused an early eviction. Both are gone |
| `ACountThatIsOlderThanTheLog...` became `...TheTallysList...` | As strict. It checks the same `Stale` exchange, reached by overflowing the list |
| Two tests of overlapping reads became `OverlappingReadsCountOnceEachThoughTheObjectMovesAfterEveryOne` | Stricter: each count is repeated, and the object must go at exactly the k-th |
| `ASuccessorAddsOnlyTheCountsThatItsLogLacks` became `...ItsTallyLacks` | The same expectations |
| `NoAcknowledgementWaitsWithNoSpareMachineOrRoomOrBesideAWatch` became two tests | It expected the last copy's answer where that is [now known to be wrong](../speed/the-last-copy-answers.md#a-second-look). Its other expectations stay |
| `put_waits_for_a_tail_that_it_cannot_hear` has three nodes, and its cut lets bare TCP acknowledgements through | With two, no tail would answer. Its puts still take the 1.2 s of a lost answer |
