# A finished queue is `Full` of receipts

**Found by** a model tester of the work queues.

**How it showed.** Tiny items filled `--max-objects`, the node restarted, and all were done. Puts to the empty queue were then `Full`.

**Cause.** A restart or a failover forgets which items their writers confirmed, so each leaves a receipt in its slot.

**Open.** Receipts now go after 10 minutes, not an hour, but `clear()` no longer removes them. Keeping the confirmation in the item's record would cure a
lone node. In a cluster, an item that has changed heads needs its receipt anyway, to tell a `done` at the old head that it has lost. Neither was tried.

**Test.** `tests/bugs/cases/queue/finished_queue_is_full_of_receipts.py`, which is expected to fail.
