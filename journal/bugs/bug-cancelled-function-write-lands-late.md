# A cancelled write under `aio.call` undid a later put

**Found by** a model tester of the clients, trying [the fix for awaited writes](bug-put-straight-after-a-cancel.md).

**How it showed.** With no fault, `task.cancel()` on `aio.call(tensors.put, ...)` or `aio.call(client.remove, ...)`, and then a put of the
same key: 3 to 180 of 800 confirmed puts were replaced or removed. A cancelled `AsyncClient.remove_prefix` did so too, more rarely.

**Causes.** Only tasks listed their writes. The function heard of a cancel a turn of the loop later, and a blocked thread up to 160 ms
after that. And a task that had been interrupted still sent its removes, in case they were cleaning up.

**Fix.** A thread's call under `aio.call` has a flag as a task has, which the cancel raises at once. Writes are listed by that flag, and
none begins once it is raised. Only the end of a queue item, and the removal of a set's shards, still go out.

**Tests.** `test_no_write_lands_on_a_put_that_follows_its_cancel_at_once`, and `clients/cancelled_aio_call_write_lands_on_a_later_put`.

A function with an event loop of its own needed [another fix](bug-cancel-misses-an-inner-loop.md).

**Cost.** A write that follows such a cancel waits for the thread to notice it, which takes up to 160 ms if that is blocked.
