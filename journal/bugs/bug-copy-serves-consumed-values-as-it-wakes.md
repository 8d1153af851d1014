# A copy served consumed values as it woke from a pause

**Found by** a model fixer's reading.

**How it showed.** After a pause of 0.2 s, a second client got 39 of 300 consumed `reads=1` objects.

**Cause.** Word of the last reads lay in one socket and the lookups in another, or the word had been held back while the node was marked down.

**Fix.** For 1.5 s after a gap of 0.1 s in its timer, or a lapse of its membership, a copy says `Busy` for a `reads` object that it had before, and asks
the other copies in sync. It serves the object once each has said that it keeps it too (`src/replication/absence.cc`). An `if_absent` put waits in the same way.

**Tests.** `ReadCounts.ACopyThatHasBeenPaused…`, `ACopyThatWasMarkedDownWaits…`, `AHeadThatHasBeenPaused…` and `reads/copy_serves_consumed_objects_as_it_wakes`.

**Cost.** A retry for such reads in that time. If the other copy is silent too, they wait until it is marked down, or the 1.5 s are over.

**Wrong guesses.** Three versions of the case passed on the old code. A lookup that is sent during the pause moves to the other copy after 10 ms, and a copy
that is told of that miss asks anyway. Only a lookup that comes just as the node wakes shows the bug.

**What remains.** A pause of under 0.1 s is not noticed, so a read may be seen that much late. Nor is a delay on the link between the copies.
`reads/copy_serves_consumed_objects_after_a_very_short_pause` shows it, and is expected to fail. No threshold closes this, since a copy cannot know of word that is still on its way.
It would take a question to the other copies before every read of a `reads` object, which has not been tried.
