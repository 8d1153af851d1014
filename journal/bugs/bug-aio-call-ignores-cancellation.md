# `aio.call` did not end when it was cancelled

**Found by** model testers of the clients and of Python versions.

**How it showed.** A function whose calls each took under 20 ms ran on for ever after a cancellation.
On 3.10, Ctrl-C left `asyncio.run` waiting in 1 of 30 programs.

**Causes.** The flag was read only after 20 ms inside one call. And the coroutine waited for a future
whose callback, or whose lock, a `KeyboardInterrupt` had cut off.

**Fix.** The first call after a cancellation raises. Later ones go through, so that the function can
clean up. The workers take no lock, and a cancelled coroutine polls a plain flag.

**Test.** `test_a_function_whose_calls_are_quick_can_be_cancelled_and_can_clean_up` and
`test_a_cancelled_function_ends_though_its_wake_up_is_lost`.

**Cost.** A cancellation ends up to 2 ms later.
