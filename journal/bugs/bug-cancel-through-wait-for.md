# A put that was cancelled through `wait_for` could replace the next put

**Found by** a model, by reading.

**How it showed.** Before Python 3.12, the put went on for a turn of the loop after its caller had been cancelled.

**Cause.** `wait_for` runs it as another task, and passes a cancellation on only when the outer task next runs.

**Fix.** A write finds the futures on which each `wait_for` above it waits, through tasks and `gather`, and is stopped as one of those is cancelled. It uses private names of 3.10 and 3.11, which no longer change. Yielding a turn before each write would not have covered a blocking put.

Nothing tells of a `wait_for` that is put around a write already under way. But a cancelled one has its wake-up among the loop's ready callbacks. So while writes are under way, each call on that thread first looks through the new ones.
To replace the task's `add_done_callback` would miss a coroutine that awaits the task. uvloop gives its callbacks no name in Python, and there the put still replaced the next. They are now found through `gc.get_referents`, and the second test runs on both loops.

**Test.** `test_a_cancel_reaches_a_put_at_once_through_wait_for` and `test_so_it_does_if_the_put_began_before_the_wait_for`.

**Cost.** On those versions, each awaited write walks its task's callbacks.
