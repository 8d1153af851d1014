# Items that await a merge block every take

**Found by** a model tester of the queue.

**How it showed.** Two nodes of four restarted with a backlog, and a slow merge outlasted the lease TTL. `take(1, wait=0.2)` spun for 10 s and raised `Unavailable`, while 4,000 newer items were ready. 3 of 3 runs.

**Cause,** by reading. The items count as ready, but cannot be served until the merge ends. Each is withheld for only 50 ms, keeps its place as the oldest, and tells the taker to ask again.

**Fix.** An item that a merge hides is not ready, by the rule that lookups use: its version is older than the map's `merging`. It counts as `taken` meanwhile.
The first plan, to keep inherited items closed until their head is whole, would also have withheld those that can be served.

**Test.** `queue/items_that_await_a_merge_block_takes_of_ready_ones` did not show the bug in two runs just before the fix, so its passing proves little.
`Handovers.AnItemIsNotReadyWhileAMergeHidesIt` tests the cause.
