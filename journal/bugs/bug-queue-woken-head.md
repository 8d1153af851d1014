# A woken head revived leases that had ended

**Found by** a model tester of this round's changes to the queues.

**How it showed.** Items that had been handed back were hidden until the old lease ran out.

**Cause.** A head that woke after its failover passed on the leases that it remembered, and the new head took them for any free item.

**Fix.** Once it has opened the partition, the new head takes none for an item that has had a claim there. The old head takes a lease that it passes on out of its own count, which would otherwise return with it.

**Test.** `tests/bugs/cases/queue/woken_head_revives_ended_leases.py`.
