# After a short pause, a node served consumed values again

**Found by** a model tester of scale.

**How it showed.** 148 of 3,116 values came again 3 s after a pause of 1.5 s.

**Cause.** Word of a last read was dropped while its receiver was marked down.

**Fix.** See [bug-consumed-value-served-again.md](bug-consumed-value-served-again.md), which also has the cost.

**Test.** `ReadCounts.ACopyThatWasMarkedDownIsToldOfALastReadAsItComesBack`.
