# Two functions under `aio.call` both had one object

**Found by** a model tester.

**How it showed.** While one function held a lease on a `reads=1` object, another function or a thread of the same client was given it too.

**Cause.** The exception for awaited calls, whose coroutine is unknown, applied to any call that could be cancelled.

**Fix.** It applies only to awaited calls. A function's lease is its own, as a thread's is.

**Cost.** A function also waits for a lease that its caller took by a blocking call.

**Left.** Coroutines still pass each other. A reader is known by an address, so a new function or thread can be taken for one that has ended and left a lease.
A number for each task, function and thread should end both. It has not been built.

**Test.** `python/two_aio_functions_both_lease_one_object`.
