# Items that await a merge block every take

**Found by** a model tester of the queue. **It is open, and no fix was tried.**

**How it showed.** Two nodes of four restarted with a backlog, and a slow merge outlasted the lease TTL. `take(1, wait=0.2)` spun for 10 s and raised `Unavailable`, while 4,000 newer items were ready. 3 of 3 runs.

**Cause,** by reading. The items count as ready, but cannot be served until the merge ends. Each is withheld for only 50 ms, keeps its place as the oldest, and tells the taker to ask again.

**A fix would** keep inherited items closed until their head is whole.

**Test.** `queue/items_that_await_a_merge_block_takes_of_ready_ones`.
