# `aio.call` returned a value that its function had never processed

**Found by** a model tester.

**How it showed.** A function scaled a rollout in place and returned it. A rival had that rollout first, and the await gave the next one unscaled. A get that lost 1,500 times raised `RecursionError`.

**Cause.** The same object was taken for an unchanged one, and only the get was repeated, one coroutine deeper each time.

**Fix.** The get is repeated only if the function is that get, or the value is `bytes` or `str`. Any other late result raises `LeaseInvalid`. The repeats are a loop.

**Tests.** `python/aio_call_returns_a_value_that_its_function_never_processed` and `python/aio_call_that_keeps_losing_ends_in_recursion_error`.

**Cost.** A function that only wraps `tensors.get` or `get_into` now raises beside a rival. Passing the get itself does not.
