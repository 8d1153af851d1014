# A renewal stayed on a former head

**Found by** a model tester of the work queues.

**How it showed.** When a partition came back to that node, 82 to 98 of 200 items had two takers, or free items were hidden for a TTL.

**Cause.** A node applied a taker's renewal before it looked whether it headed the item. The dead lease then refused the real one.

**Fix.** Only a head takes a taker's word. Leases between nodes have a message of their own.

**Test.** `OneItem.ACopyIgnoresATakersRenewal`.
