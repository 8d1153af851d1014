# A finished queue is `Full` of receipts

**Found by** a model tester of the work queues.

**How it showed.** Tiny items filled `--max-objects`, the node restarted, and all were done. Puts to the empty queue were then `Full`.

**Cause.** A restart or a failover forgets which items their writers confirmed, so each leaves a receipt in its slot.

**Open.** Receipts now go after 10 minutes, not an hour, but `clear()` no longer removes them. Keeping the confirmation in the item's record would cure a
lone node. In a cluster, an item that has changed heads needs its receipt anyway, to tell a `done` at the old head that it has lost.

**An attempt** told each confirmation to the copies, and kept it through a change of head. It passed 3,000 simulated seeds, and was not kept. It costs a letter for each
put, and does nothing for a restart. And a confirmed item would leave no receipt, which is all that stops [two `done` calls from succeeding after a merge](bug-queue-done-twice-after-a-merge.md).
That is by reading: no run showed it. A sound fix must first make a head distrust its own log for a `done` that it logged before it was away.

**Test.** `tests/bugs/cases/queue/finished_queue_is_full_of_receipts.py`, which is expected to fail.
