# Weights took a partial listing for a whole one

**Found by** a model's review of the code.

**How it showed.** By reading, and then in a test. With every copy of a slot down, a fetch could give no
weights where there were some. A set whose slot was lost was never freed.

**Cause.** `Records::list` dropped the listing's `partial` flag.

**Fix.** Where an answer needs every slot, a partial listing gives `Unavailable`. An overtaken reader reads
the name again before it lists, so it seldom needs one. Sets with no slot are freed as [stray
shards](bug-weights-stray-shards.md) are, unless they are current.

**Test.** `Weights.SlotsThatAreOutOfReachAreNotTakenForMissing` and
`Weights.ASetWhoseSlotIsLostStaysWhileItIsCurrentAndIsFreedLater`.

**Cost.** While some partition has no copy up and the last manifest is that of a failed publish, fetches raise
until the next publish.
