# Leases could be lost when a partition changed heads

**Found by** a model's review.

**How it showed.** Not shown on processes. In a test that loses the old head's messages, the item has a second taker after 1.25 s.

**Cause.** Leases were passed on as a hint, which a link drops behind 4 MiB of writes, and the new head waited for a fixed time.

**Fix.** The old head sends them until they are acknowledged, and then says that it has finished. The new head withholds its inherited items until that word, or for a whole TTL. The simulator no longer excuses two takers at a change of head unless a process was marked down.

**Test.** `Handovers.*`.

**Cost.** A new message, `Handover`, for each move. Items usually wait for one message instead of 1.25 s, but for a TTL if the old head is up and cannot reach the new one.

The first version awaited only the head of the map before. The stricter simulator then failed 2 of 800 seeds, in which a partition had no head between two that were both up. Every holder now gives its word after such a time.
Reading that again showed that a head which had skipped a map could wait a whole TTL for a copy that had joined since. So after a failover every node gives its word, in one message to each new head.
One more seed lost a lease that was passed to a stand-in, which lacked the item. Such leases are now waited out.
