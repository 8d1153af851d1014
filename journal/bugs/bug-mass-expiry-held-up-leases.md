# While millions of `ttl`s ended, abandoned leases did not

**Found by** a model tester of the node's core.

**How it showed.** Beside 5 million objects with one deadline, a lease ended after 15 s, where TTL + skew was 3 s.

**Cause.** The timer drained one shard before it looked at the next, and did nothing else until all were drained.

**Fix.** The shards take turns, and what is left after one tick's time waits for the next tick.

**Test.** `Places.ACrowdOfEndedTtlsHoldsUpNoOtherShardsLease`.

**Cost.** The memory of such a crowd comes back at about half the rate. The objects are unreadable on time.
