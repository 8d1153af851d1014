# Counts of deliveries started again at a failover

**Found by** a model's review of the documents.

**How it showed.** An item that had been set aside went to plain takers once its head had died.

**Cause.** Only the head knew the count.

**Fix.** The head tells the other copies when a delivery ends with no `done`, and tells all counts again in each new term.

**Test.** `QueueAcrossNodes.LeavesAnItemAsideThroughTwoFailovers`.

**Cost.** At most one message in a tick to each other copy, and none while every delivery succeeds.

They then still started again if every copy restarted. Each copy now writes the count of ended deliveries into the item's record, in two
fields that only `reads` objects had used. `WorkQueue.CountsDeliveriesThroughRestarts` shows it. That costs 28 bytes for each item,
and an item that 0.2.0 stored with no `ttl` has no room for it until it is moved.
