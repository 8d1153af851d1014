# A failed publisher's ttl ended the winner's weights

**Found by** a model tester of the connectors.

**How it showed.** A publisher with a ttl of 12 s was paused, overtaken by one with a ttl of 1 h, and woken.
It failed, as documented. After 12 s there were no weights.

**Cause.** Its late manifest went over the name with its own ttl, and a missing name means that there are no
weights.

**Fix.** The set ends when its mark does, and [a key keeps the name](bug-weights-ttl-leaves-keys.md) from a loser's ttl. The slot
and verdict must outlast any older set, or one that was never freed would be current again.

**Test.** `Weights.TheTtlOfAPublisherThatLostDoesNotEndTheWinner`.
`Weights.AnOlderSetThatWasNotFreedDoesNotOutliveTheNewersTtl` guards the fix.

**Cost.** A fetch of a set with a ttl makes one more lookup. The format is
unchanged.

**Not chosen.** Reading the verdict before the manifest's put only narrows the window. Listing the slots
whenever the name is missing would have every waiting sampler ask every node each second. There is no
conditional put or remove with which to give the name its ttl safely.
