# A ttl gained time in each repair

**Found by** earlier models, who had weakened the `ttl` promise for it.

**How it showed.** After six repairs over a link that held the value up for 0.35 s, an object outlived its `ttl` by 2.1 s. It is now 0.00 s.

**Cause.** Repair sent the time that was left, and the receiver counted it from the value's arrival.

**Fix.** The sender reads the receiver's clock by a few pings, keeps the quickest, and gives the end on that clock (`src/replication/peer_clock.h`). The value may then take any time.
The refusals of late values, and their limit of 16, are gone.

**Tests.** `OneNode.ATtlGainsNothingFromTheTimeThatItsFillIsOnItsWay`, `AFillGivesTheEndOfATtlByTheQuickestReading…` and `clocks/ttl_gains_time_in_each_repair`.
The simulator no longer excuses a late `ttl` or lease after a clock has stepped back. Its clocks now tell the segment of such steps, as real ones do.

**Cost.** The first value with a `ttl` in a partition's repair, and one that is sent again, waits for a reading: a tick, or 0.1 s if no ping takes under 2 ms.

**What cannot be fixed.** A repair still adds the time that the quickest ping took one way. No node can measure that, and a guess could end a `ttl` early.
