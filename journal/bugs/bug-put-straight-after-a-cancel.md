# A cancelled put still replaced a put that followed the cancel closely

**Found by** a model tester of the clients, trying [the first fix](bug-cancelled-write-lands-late.md).

**How it showed.** `task.cancel()` and then a put of the same key, with the node paused for 0.3 s: 84 of 160 keys kept the cancelled value. After a `wait_for(gather(...))` that timed out, 16 of 640.

**Cause.** A write was remembered as abandoned only once its call had unwound. asyncio delivers a cancel a turn later, and the call then lets its queued bytes out for up to 200 ms.

**Fix.** The future that a call waits on passes a cancel to the call at once. The client lists the keys that its tasks are writing, and a write of such a key waits until an interrupted task has unwound.

**Rejected.** Fencing or awaiting every earlier write of the key, cancelled or not. N gathered writes of one key would cost N² fences, and a put that waits for room would block a remove.

**What remains.** A cancel that has not yet reached the task which awaits the write is unknown to the client. One that comes [through `wait_for`](bug-cancel-through-wait-for.md) is looked for.

**Tests.** `clients/put_straight_after_cancel_is_replaced` and `clients/put_after_timed_out_gather_is_replaced`.

**Cost.** An awaited write takes a lock twice more, and copies its key.
