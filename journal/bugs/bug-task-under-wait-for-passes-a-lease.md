# A task given to `wait_for` passed its waiter's lease

**Found by** a model tester.

**How it showed.** Before Python 3.12, a task held a `reads=1` object and awaited another task with `wait_for`. Both had the object.

**Cause.** A task that `wait_for` starts reads for its caller. One that it was given looked the same, since `wait_for` overwrites its argument.

**Fix.** Only `asyncio.tasks.ensure_future` sees the difference. On 3.10 and 3.11 a wrapper around it marks each task that it is given.

**Cost.** On those versions, the package replaces that name once `leasehold.aio` is imported or a task makes a call.

**Test.** `python/task_under_wait_for_passes_its_waiters_lease`.
