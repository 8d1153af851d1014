# A joining node served consumed values again

**Found by** the model tester that checked a record of requests.

**How it showed.** 1 or 2 values in 100,000 reads came again, seconds later.

**Cause.** Word of a last read passed the value's fill, and the copy that filled did not pass it on.

**Fix.** See [bug-consumed-value-served-again.md](bug-consumed-value-served-again.md), which also has the cost.

**Test.** `ReadCounts.ALastReadElsewhereIsPassedOnToAJoinerThatHasHadItsFill`.
