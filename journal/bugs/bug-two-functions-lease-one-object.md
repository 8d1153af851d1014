# Two functions under `aio.call` both had one object

**Found by** a model tester.

**How it showed.** While one function held a lease on a `reads=1` object, another function or a thread of the same client was given it too.

**Cause.** The exception for awaited calls, whose coroutine is unknown, applied to any call that could be cancelled.

**Fix.** It applies only to awaited calls. A function's lease is its own, as a thread's is.

A [later fix](bug-coroutines-pass-each-other.md) removed the exception, and made a function's lease that of the task which awaits it.

**Test.** `python/two_aio_functions_both_lease_one_object`.
