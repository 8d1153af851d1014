# Counts of deliveries started again at a failover

**Found by** a model's review of the documents.

**How it showed.** An item that had been set aside went to plain takers once its head had died.

**Cause.** Only the head knew the count.

**Fix.** The head tells the other copies when a delivery ends with no `done`, and tells all counts again in each new term.

**Test.** `QueueAcrossNodes.LeavesAnItemAsideThroughTwoFailovers`.

**Cost.** At most one message in a tick to each other copy, and none while every delivery succeeds.

Counts are still in memory only, so they start again if every copy restarts.
