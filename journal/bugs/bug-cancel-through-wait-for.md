# A put that was cancelled through `wait_for` could replace the next put

**Found by** a model, by reading.

**How it showed.** Before Python 3.12, the put went on for a turn of the loop after its caller had been cancelled.

**Cause.** `wait_for` runs it as another task, and passes a cancellation on only when the outer task next runs.

**Fix.** A write finds the futures on which each `wait_for` above it waits, through tasks and `gather`, and is stopped as one of those is cancelled. It uses private names of 3.10 and 3.11, which no longer change. Yielding a turn before each write would not have covered a blocking put. A `wait_for` that is put around a write already under way is not seen.

**Test.** `test_a_cancel_reaches_a_put_at_once_through_wait_for`.

**Cost.** On those versions, each awaited write walks its task's callbacks.
