# A program with nothing concurrent waited for its own lease

**Found by** a model tester, after [tasks became readers](bug-coroutines-pass-each-other.md).

**How it showed.** A program leased a `reads=1` object and then got it. With `run_until_complete` around either step, or `gather` or `shield` around the lease, the get was `Unavailable` after its `timeout`.

**Cause.** Each task had a new number, and its leases kept that after it had ended.

**Fix.** The task that a loop is run for has its thread's number. A task that ends passes its leases to the one that awaits it, and `with` passes a lease to whoever enters it.

**What stays.** These cannot be told from two readers, which must not both have the object. So they still wait:

- a get in a new task, as under `gather`, or in a loop's callback, while the starter holds the lease
- a get after a lease from a task that nobody was awaiting yet, unless its `with` has been entered

**Cost.** A task that takes a lease on a `reads` object has one more callback. Finding its waiter reads asyncio's private names.

**Tests.** `python/one_thread_waits_for_its_own_lease_across_runs`, `python/lease_stays_with_the_task_that_ended`.

**Still open.** A model tester found that leases stay with ended tasks under `as_completed`, and under `wait(FIRST_COMPLETED)` in a loop (`python/leases_awaited_one_by_one_stay_with_ended_tasks`). Release 22cea203 passes that case.
`_bequeath` keeps the callbacks from the time of the lease, whose waiter has ended by then, and `_future_around` does not know `as_completed`. No fix was tried, for lack of time.
