# A program with nothing concurrent waited for its own lease

**Found by** a model tester, after [tasks became readers](bug-coroutines-pass-each-other.md).

**How it showed.** A program leased a `reads=1` object and then got it. With `run_until_complete` around either step, or `gather` or `shield` around the lease, the get was `Unavailable` after its `timeout`.

**Cause.** Each task had a new number, and its leases kept that after it had ended.

**Fix.** The task that a loop is run for has its thread's number. A task that ends passes its leases to the one that awaits it, and `with` passes a lease to whoever enters it.

**Cost.** A task that takes a lease on a `reads` object has one more callback. Finding its waiter reads asyncio's private names.

**Tests.** `python/one_thread_waits_for_its_own_lease_across_runs`, `python/lease_stays_with_the_task_that_ended`.

## Tasks that are awaited later

**Found by** a model tester. Leases stayed with ended tasks under `as_completed`, and under `wait(FIRST_COMPLETED)` in a loop. Release 22cea203 passes that.

**Cause.** The waiter was looked for among the callbacks from the time of the lease.

**Fix.** It is looked for among those that are due as the task ends. With no waiter then, the leases go to the first task that calls `result()`, reads one, or asks for its size or version.

**Tests.** `python/leases_awaited_one_by_one_stay_with_ended_tasks`, `python/lease_of_a_task_awaited_late_stays_with_it`.

**No fix exists** for a lease that changes hands with none of those, as by `await` of a task that has ended, or through an `asyncio.Queue`. The first runs no code but CPython's.
The receiver's get then looks just like a third task's, which must not take the object from the holder. `python/lease_that_changes_tasks_unseen_stays_with_the_first` shows it.

A get in a task that the holder awaits has [its own entry](bug-call-waits-for-a-reader-that-it-holds-up.md).
