# A cancelled function's own event loop went on writing

**Found by** a model tester of the clients.

**How it showed.** A function under `aio.call` ran `asyncio.run(client.put(...))`, and was cancelled. The put went on, and replaced a later
put of that key in 145 of 1,703 tries, or in every one if it was waiting for room.

**Cause.** The cancellation raised the flag of the function's thread. An awaited call runs as a task with a flag of its own, which only
the cancellation of its coroutine raises, and nobody cancels the coroutines of the inner loop.

**Fix.** An awaited call, or a further `aio.call`, that begins on such a thread joins the function's `InnerCall::Group`. The cancellation
interrupts them all at once, and each raises `concurrent.futures.CancelledError`, as a blocking call does. Calls that begin after that are
cleaning up, and go on. The first design called `PendingCall::cancel`. By reading, that lets the task leave while the inner loop's thread
is in a callback that uses the task's stack, so it only interrupts.

**Tests.** `test_a_cancel_stops_what_the_function_awaits_in_its_own_loop`, the row "put in its own loop" of
`test_no_write_lands_on_a_put_that_follows_its_cancel_at_once`, and `python/put_in_a_cancelled_functions_own_loop_goes_on`. All failed before.

**Cost.** One small allocation for each `aio.call`.
