# A slow reader's object went to a second reader

**Found by** a model, by reading. The guarantees had been worded to allow it.

**How it showed.** With no fault, a `reads=1` object reached two readers if the first took over 1 s: under a lease, in `decode`, or in a batch that waited for another key. Threads that shared a client did not even wait that second.
Four batches that asked for the same 5,000 objects got 15,240 values.

**Cause.** A lookup waited 1 s for other leases and was then granted, lest a dead reader keep the object from everyone. Any lease of the same client counted as the caller's own.

**Fix.** The head withholds the object for as long as those leases last. Their expiry deals with dead readers. Three things had rested on the old limit:

| What | Now |
|---|---|
| Leases that nobody will release | After 1 s a lookup passes those that its own client abandoned, or may have lost with a connection, and those from before the node's restart. A lost grant never stands for a lease that a caller has claimed |
| Batches that each hold what another wants | One that has waited 20 ms for a key gives back its `reads` objects with a higher hash, and asks again once it has that key. That includes what it has read already |
| A get under the program's own lease | A lease belongs to its thread or task. One that an event loop was given, or that `aio.call` holds, is the whole client's, since nothing tells which coroutine has it |

**Rejected, by reasoning.** To grant both and let the counts decide: a lease's holder has the bytes before it counts. To answer with a miss: the object comes back if the holder gives it up. To wait only for claimed leases: a get claims none, and may stall.

**Cost.** A crashed reader keeps its objects from the others for up to the TTL, not 1 s. A get with less time than that is `Unavailable`, and says why. So may one be behind a client that never releases. Each counted get enters and leaves one more table.

**A change of head.** The next head, or the same node after a restart, knew of no lease, and gave the object away once its 0.5 s were over. A client that has held such a lease for 0.1 s now pings a node ten times a second.
When the head has changed, it takes a second lease there, which nobody reads, and releases that within 0.1 s of the first. A holder that is paused or cut off for that half second is still passed over: `reads/paused_holder_is_unknown_to_the_next_head`.
To end that, every grant would have to be replicated, and each failover would withhold the objects of its unfinished gets for a TTL. That was not built.
The next head hears the same from a paused holder as from one whose machine is lost, and `reads/read_known_only_to_a_lost_machine_is_delivered_again` requires that it gives the latter's objects away within the TTL. So one of the two cases must fail after a crash. A head that stops cleanly could hand its claims on. That was not built either.

**Tests.** `reads/holder_is_unknown_to_the_next_head`, `reads/slow_readers_object_goes_to_a_second`, `reads/competing_batches_both_get_the_objects`, and the `ReadCounts.ALookup*` tests.
`reads/wait_for_another_reader_outlasts_the_call` required the second grant. It now waits for a lease that its own client abandoned.

## What a second tester of the fix found

It was a model too.

| Find | State | Case |
|---|---|---|
| A lookup that had waited at the old head skipped the new head's 0.5 s, and passed the holder | Fixed: only the holder skips it | `waiting_reader_passes_the_holder_at_a_new_head` |
| Batches with a `wait` give nothing back, so two that want the same objects take their whole wait. Before, they took 1 s and both got them | [Fixed](bug-waiting-batches-deadlock.md) | `waiting_batches_deadlock_for_their_whole_wait` |
| A function under `aio.call` does not wait for its client's leases | [Fixed](bug-two-functions-lease-one-object.md) | `two_aio_functions_both_lease_one_object` |
