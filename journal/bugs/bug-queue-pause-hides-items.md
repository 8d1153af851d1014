# A short pause hid a node's items for 4 s

**Found by** a model tester of the work queues.

**How it showed.** After a pause of 0.4 s, takes were empty with 10 items ready.

**Cause.** A node that had been silent was left out of every take, even when it made an offer.

**Fix.** An offer is followed, and a take asks every node before it ends empty.

**Test.** `QueueAcrossNodes.ATakeFindsTheItemsOfANodeThatWasSilentForAMoment`.

**Cost.** While a node is silent and still in the map, an empty take lasts 250 ms longer.
