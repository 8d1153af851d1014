# A batch that one key held up lost the other keys' objects

**Found by** the model tester that checked a record of requests.

**How it showed.** 175 of 200 objects were gone unread.

**Cause.** The grants in hand were not renewed until every key had settled.

**Fix.** See [bug-unread-objects-evicted.md](bug-unread-objects-evicted.md), which also has the cost.

**Test.** `Reads.ABatchThatOneKeyHoldsUpKeepsItsOtherLeases`.
