# A waiting put starved, or held up others

**Found by** a model tester.

**How it showed.** One that waited for a slot lost every one to later puts, and was served 30 ms late. Leased rollouts starved one that waited for memory. One that a later copy had no room for kept an earlier copy full and made its gets fail. Beside a waiter, small puts timed out on a lone node.

**Cause.** The client polled for slots. A leased `reads` object counted as open room. An awaited promise, and its hold on the victims, outlasted the move to the next copy. A lone node reckoned with room for checkpoints that it does not keep.

**Fix.** Each shard has a line for slots, which the request that frees one serves. A `reads` object is in the way whether leased or not. A put lets go of its victims before it waits elsewhere, and of the promise after 10 s.

**Tests.** In `store`: `put_that_waits_for_a_slot_starves`, `release_in_a_full_table_serves_a_put_late`, `leased_rollouts_starve_a_waiting_put`, and both `hopeless_waiter` cases. Also `recorded/puts_that_wait_for_a_full_copy_fail_gets`.

**Cost.** While a put waits for a slot, each turn of any connection locks that shard.

**What failed.** Giving the promise up after 2 s starved a put whose two copies both had queues, in `store/waiting_put_loses_its_room_at_the_first_copy`. So the time begins at 10 s, and doubles.
