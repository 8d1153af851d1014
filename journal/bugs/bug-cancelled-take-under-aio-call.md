# A take under `aio.call` that was cancelled counted as a delivery

**Found by** a model tester.

**How it showed.** Ten cancellations of `aio.call(queue.take)` set a sound item aside.

**Cause.** A batch counted as seen once the worker thread had made it, though the cancellation then dropped the function's result.

**Fix.** A batch keeps the scope that it was taken in. If that has been cancelled, and nobody has asked for its values, dropping it is no delivery.
A function that has asked for them has had the items, so one that hangs on an item and is timed out still sets it aside in the end.

**Test.** `python/cancelled_take_under_aio_call_is_a_delivery`.
