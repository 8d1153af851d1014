# Nodes with different lease TTLs lost an unread object

**Found by** a model tester of the node's core.

**How it showed.** 100 of 100 objects were gone under live leases.

**Cause.** A copy timed another's lease by its own TTL. It now hears only of leases that have counted, with the time that they have left.

**Fix.** See [bug-unread-objects-evicted.md](bug-unread-objects-evicted.md), which also has the cost.

**Test.** `ReadCounts.AnObjectIsKeptForAsLongAsAnotherCopySaysThatItsLeaseLasts`.
