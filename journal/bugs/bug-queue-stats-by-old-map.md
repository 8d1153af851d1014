# `stats()` left out nodes

**Found by** a model tester of the work queues.

**How it showed.** After a node had joined, an idle client counted 0 of 100 items.

**Cause.** It asked the members of its own map, and believed the sum.

**Fix.** Each reply has a checksum of the partitions that it covers, and the call retries until they add up to all. A take that asks every node fetches the map when they do not.

**Test.** `QueueAcrossNodes.AClientWithAnOldMapCountsTheItemsOfANewNode`.

**Cost.** `stats()` fails with `Unavailable` while a partition has no copy up.

Comparing epochs was rejected: during a repair of 60 nodes they may never all agree.
