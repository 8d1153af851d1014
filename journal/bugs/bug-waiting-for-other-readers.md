# Faults of waiting for other readers

**Found by** a model tester, trying [the fix that made lookups wait](bug-slow-readers-object-goes-to-a-second.md).

## A lost grant shut out the last reader

**How it showed.** One reader's connection was reset as its lookups were answered. It asked again and read. The second reader of those `reads=2` objects was `Unavailable` for 28 of 100.

**Cause.** Only the client that had lost a grant passed it.

**Fix.** A lookup has an id, and says how many of its attempts had no answer. The node remembers each shard's last thousand grants of such objects, and releases one whose reader has asked again.
An attempt that arrives late has a lower number, and releases nothing. A call that ends first has [a fix of its own](bug-grant-lost-as-its-call-ends.md).

**Cost.** 12 bytes in each lookup, and one entry for each counted grant.

**Test.** `reads/one_lost_grant_shuts_out_the_last_reader`.

## Two functions waited for each other, and lost both objects

**How it showed.** Two functions under `aio.call` read two `reads=1` keys in opposite orders. Both raised `Unavailable`, which counted their first reads.

**Cause.** A call can give back only what it has taken itself.

**Fix.** A function that fails after such a refusal uses no read. The reader that holds the higher hash gives up a quarter of its `timeout` early, so the other goes on.
One must fail, so `python/crossed_aio_calls_deadlock` has no fix. Each has seen a value that only one may have, and neither read may count while its function can be cancelled.
To give either the other's object is a reader too many. To tell it of a miss is wrong if the other is then cancelled, which leaves the object stored.

**Tests.** `python/crossed_aio_calls_use_up_objects`. `python/two_aio_calls_both_get_one_object` checks that functions which share a client are two readers.
So are [coroutines](bug-coroutines-pass-each-other.md).

## Batches, and a cancellation

| How it showed | Cause | Fix | Test, in `reads/` |
|---|---|---|---|
| A waiting batch missed a key that was stored for 3 s, and gave leases that had expired | A held key kept its lookup from returning, so nothing was watched or renewed | During its `wait`, a batch takes a held key for missing. It gives nothing back until the `wait` is over, so two such batches may wait for each other that long | `batch_behind_a_held_key_*` |
| Of eight batches of the same 8,000 keys, three were `Unavailable` | Each window waited 1 s before earlier ones gave way | They do so after 20 ms. A batch may thus read its objects again after a failover | `competing_large_batches_time_out` |
| A get was cancelled as its node stalled, its client closed, and the next reader was `Unavailable` | The late grants came after the close | The node counts as slow, so closing waits 0.5 s for them. After a longer stall they are left to expire | `cancelled_get_then_close_shuts_out_the_next_reader` |
