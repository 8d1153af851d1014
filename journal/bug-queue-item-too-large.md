# An item that is too large for its taker blocks the queue

**Found by** a model tester of this round's changes to the queues.

**How it showed.** Every take failed, and the item was never set aside.

**Cause.** A take that gets no buffer hands its items back unread.

**Fix.** None yet. Counting it as a delivery would also count a take that is interrupted there, so the binding must first tell the two apart.

**Test.** `tests/bugs/cases/queue/item_too_large_for_its_taker_blocks_the_queue.py`.
