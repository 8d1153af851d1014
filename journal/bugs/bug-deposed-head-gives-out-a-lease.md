# A deposed head gave out a lease that its successor ignored

**Found by** a model, with `simulate --queues --seed 594` at 46871361. It has not been shown on real processes.

**How it showed.** Two takers held one item at once, after cuts that kept the new map from the old head.

**Cause.** A take is answered once the other copies have acknowledged its lease. The next copy had become the head, and still counted an earlier taker's lease. So it ignored the old head's word of a new one, but acknowledged the letter. When the earlier lease ran out, it gave the item out again.

**Fix.** The reply says if the receiver heads an item whose lease it will not honour. The sender then takes back the items that waited for that letter, as when a copy does not answer.

**Test.** `Handovers.ADeposedHeadGivesOutNoLeaseThatItsSuccessorIgnores`, which fails without it.

**Cost.** Other takes that waited for the same letter are made again.
