# Items that were handed back to a dead head waited for the TTL

**Found by** CI, in one run of `QueueFault.LosesAndRepeatsNothingWhenANodeIsKilledUnderLoad`. With eight copies on four cores, about one run in ten failed.

**How it showed.** After their head was killed, the items of one take stayed `taken` for 30 s. None was lost or done twice.

**Cause.** A copy [honours the leases](bug-queue-failover-loses-leases.md) of a head that has failed, but a taker told only the head that it handed items back, as it
does with those that it cannot read. It tried again in the background, and that ended when its client was closed before the failover. A take that was abandoned had
two such gaps: a closing client told only the silent node, and a copy ignored a word that came before the head's letter.

**Fix.** A hand-back goes to every copy, and a copy accepts it. A closing client tells the other nodes of the takes that their node has not heard it abandon.
A copy checks each lease that it is told of against the abandoned claims. An old head that has passed such a lease on answers `WrongNode`, so that the taker tells the others.

**Test.** `QueueAcrossNodes.FreesAnItem*`, `Handovers.ACopyTakesATakersWord*`, `Handovers.ACopyEndsALease*` and `Handovers.AnOldHeadSendsOn*`.

**Cost.** A hand-back sends a message to each copy, beside the one to the head, and takes 0.1 s while one is silent.
