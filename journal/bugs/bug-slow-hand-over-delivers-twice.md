# A value that took a TTL to reach its caller was delivered twice

**Found by** the model testers of the clients and of the node's core.

**How it showed.** 300 of 300 values came again after a slow `decode` or a busy event loop.

**Cause.** Nothing renewed the lease between the read and the hand-over, so the release was stale.

**Fix.** A lease on a `reads` object renews itself until it is released or handed over. A verified release that is late all the same still counts by its name, on a lone node too.

**Test.** `Claims.ALeaseThatIsStillToBeHandedOverRenewsItself` and `AReadCountsThoughItIsReleasedAfterItsLeaseHasEnded`.

**Cost.** Each get of such an object enters and leaves the janitor's table.
