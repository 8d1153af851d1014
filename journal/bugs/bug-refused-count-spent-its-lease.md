# A refused count made an unread value evictable

**Found by** a model tester.

**How it showed.** With one node of a pair down, leaving a lease's `with` raised `Unavailable`, which says that the object stays. A TTL after the node's return, 6 of 6 such values were evicted.

**Cause.** The granter spent the lease's claim on a count that it refused. The client did the same when it sent the count to another node. Nothing undid either when the reader gave the count up.

**Fix.** A refused count leaves its lease and its claim as they were. If that claim then lapses, the object is held for a TTL, since the reader may still be sending the count.
A client that may yet give a count up tells the granter only once the count has ended, or the lease is about to.

**Tests.** `ReadCounts.ALeaseThatIsGivenBackAfterItsCountWasRefusedCountsNothing`, `CountsTest.AGranterIsNotToldOfAReadThatMayYetBeGivenUp` and `reads/refused_count_makes_an_unread_value_evictable`.

**Cost.** The lease of a refused count lasts until the count is taken or given up.
