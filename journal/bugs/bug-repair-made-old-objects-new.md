# Repair made old objects new, so newer ones were evicted first

**Found by** a model tester of the core.

**How it showed.** After one node was replaced, about 1,000 of 5,529 new objects were evicted while 2,750 old ones stayed.

**Cause.** A value leaves its eviction queue while it is sent, and went back in at the end. The receiver filed it as just put.

**Fix.** A copied value carries its idle time, and both nodes file it by that. A queue is a list in order of time, so those that join it out of
order wait in a tree beside it.

**Tests.** `Repairs.AJoinerEvictsWhatItWasFilledWithInTheOrderOfLastUse` and `Repairs.ASenderKeepsItsOrderAndTellsEachValuesAge`.

**Cost.** About 20 bytes for each such value, until it is read or evicted, and 8 bytes in each copied value's frame.
