# A cancelled `load` or put undid the same client's later writes

**Found by** a model tester.

**How it showed.** After `task.cancel()`, confirmed puts went missing or took the saved value, in 38 of 60 rounds. A cancelled put replaced the next one after a false wake-up, and outlived a later `remove_prefix`.

**Cause.** Only the calls on keys heard of a cancellation at once, and a call's helpers heard up to 20 ms after their caller. A future that had been woken did not pass its cancellation on. `remove_prefix` waited for interrupted writes after its survey.

**Fix.** Every call of a Python client is cancellable, in one place. A helper's flag points to its caller's, so one store cancels them all, and later writes wait for theirs. The future always passes it on. `remove_prefix` waits first.

**Test.** `clients/cancelled_load_undoes_later_puts`, `clients/cancel_after_a_false_wake_up_is_late` and `clients/cancelled_put_outlives_remove_prefix`.

**Cost.** None.
