# Cancelling one asyncio call harmed the others

**Found by** model testers of the clients, of queues and of recorded requests.

**How it showed.** Beside cancelled calls, 3% to 50% of reads under live leases raised `LeaseInvalid`.
Waiting puts lost their places and starved, and large puts ended as `Unavailable`. A queue took its
node for silent, so takes came back empty and puts doubled its limit. A cancelled put also kept its
part of a limit for 10 s.

**Cause.** An `AsyncClient`'s calls share connections, and a write or a fetch was given up by closing
its connection. That failed every call on it, and the node dropped their room and their places.

**Fix.** An interrupted call closes only a connection that it has to itself.

- A task queues a value of up to 1 MiB whole. At a cancel, it lets out what it has queued.
- A larger value takes a connection from a pool for uploads, as a fetch does. Calls that were only
  waiting for a closed connection move to another, with no error and no attempt spent.
- A wait for room or for a limit is withdrawn by a message behind it. `Cancel` now ends a `Reserve`
  that is still waiting.
- The silence that resets a connection counts only requests that the node answers at once. Otherwise a
  long wait for room would make any cancel look like a cut.
- An interrupted call sends no more lookups, and no more windows of a batch.

**Test.** `python/tests/test_cancelling.py`, and the case `cancel_beside_paused_node_costs_a_place`.

**Cost.** A task has at most 8 uploads of over 1 MiB under way to one node, on up to 8 more
connections. A cancelled small put now usually takes effect, where it sometimes did not. If a node has
taken nothing from a full connection for 200 ms, a cancel still closes it, and its other calls retry.
Waits for room therefore have a connection of their own, and keep their places.

**An attempt that failed.** I first copied a cancelled put's unsent bytes and let the call end at once.
The simulator refused that within 60 seeds: a write then leaves after its call has ended.

**Ideas that were dropped.** Marking the error as not the node's fault still loses places and uploads.
Filling a cancelled value with zeros keeps the connection, but holds the next put up for as long as
the value would have taken.
