# A failover was slow long after an overload

**Found by** a model tester, in the fix for [the collapse](cluster-collapsed-under-its-retries.md).

**How it showed.** After six late puts and 15 s of calm, a put to a paused head took 3.7 s, where 2 s are promised.

**Cause.** A waiting call let its whole allowance for lateness pass before it looked at the map, and a light client takes a minute to unlearn that.

**Fix.** For its first 2 s, a silence is excused only by the lateness of the last 8 s.

The simulator then showed a second fault: the removal of a placed put's leftovers had 3 s, so a node that was 5 s late got the same fences for ever. That limit now doubles, and the chore seldom looks at the map.

**Tests.** `TimeoutsTest.DelayNoLookAtTheMapSoonAfterAnOverloadHasEnded`, and `simulate --lateness`. The tester's script rests on real time, and is not kept.
