# Many queues stalled a failover

**Found by** a model tester of this round's changes to the queues.

**How it showed.** With 30,000 queues, killing one of three nodes froze the others for 12 s.

**Cause.** A new map walked every queue once for each changed partition. The new handover had added more such walks.

**Fix.** Each queue is visited once, for the partitions that it has items in.

**Test.** `tests/bugs/cases/queue/many_queues_stall_a_failover.py`.
