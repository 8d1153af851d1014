# A consumed value stayed on another copy, and was served again

**Found by** the model testers of scale (a pause of 1.5 s: 148 of 3,116 values), of the record (a join: 1 or 2 in 100,000) and of the core (hints dropped under
a load of puts). The leaks with three copies and after moves were known.

**Cause.** Copies added up increments, which could therefore be sent only once. One that was meant for a node marked down, that met a full link, or that passed
its value's fill was lost for good.

**Fix.** What copies tell each other may now be repeated. Each process adds only to its own share, which says what the tally was when it began, and
`wire/tally.h` adds shares up. News is told again until every copy in the chain has acknowledged it in one term, and any copy that learns something passes it on.
The caps, the two-hop hints for joiners and the corked hints went.

**Tests.** `ReadCounts.ALastReadIsToldAgainUntilItIsHeard`, `ACopyThatWasMarkedDownIsToldOfALastReadAsItComesBack`,
`ALastReadElsewhereIsPassedOnToAJoinerThatHasHadItsFill` and `ALeaseCountsThoughItsCopyHasMovedUnderIt`.

**Cost.** An acknowledgement for each read, which waits to share a packet. With three copies, each copy also tells the third. The rate was not measured. Two new messages between nodes.

**Not built.** A model's review proposed that only the head add, under the token as a write id. That needs the id in every copy's write log to survive a failover,
and puts each read in the chain. Shares need no log: forgetting one leaves a count too low, and never too high.
