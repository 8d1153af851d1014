# A drain gave set-aside items to plain takers

**Found by** a model tester of the work queues.

**How it showed.** 20 of 20 items, with every node up.

**Cause.** A head passed on the counts of held items only, and never `max_deliveries`.

**Fix.** It passes on both for every item that has had a delivery.

**Test.** `QueueAcrossNodes.LeavesAnItemAsideWhenItsHeadIsDrained`.
