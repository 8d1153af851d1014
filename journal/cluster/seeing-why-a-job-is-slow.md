# Seeing why a job is slow

In a trial job, one put waited 3 s for room and another 0.5 s for a paused node, and neither left a trace. No panel or alert knew of queues.
The relay's path had just been cut to one reading of the clock for each turn, so timing could not add one for each key.

| Option | Verdict |
|---|---|
| Clients time their calls, and send histograms to a node | It would see the network and the retries. But every call pays, a client that is killed reports nothing, and it needs a message |
| Each place that waits times itself: the room queue, the quota, the watchers, the chain | Eight classes would each need a clock and a start time |
| **A connection times its requests by their type, from arrival to reply** | Chosen. It is one class, and the start is the turn's own reading |
| Time one put in 16 | A user who tries three puts sees none |
| **Time all, up to 1,000 a second for each phase and node** | Chosen. It leans to the first of a batch, and to quiet moments. Waits are all timed, so their sums are true |
| The log of slow calls through Python's `logging` | Calls end on the client's own threads and fibers, which would then need the GIL |
| **One write to standard error** | Chosen. It is off by default, since a library should not write there unasked, and a take that waits is often healthy |

The first version read the clock at the end of each sampled put, and the test that counts a put's readings failed: 6 for 5. A put now ends at the reading that a peer's reply has anyway.

Only the chosen ones were built. A node does not time reads: by shared memory it never sees them.
