# An item that was too large for its taker blocked the queue

**Found by** a model tester of this round's changes to the queues.

**How it showed.** Every take failed, and the item was never set aside.

**Cause.** A take that gets no buffer hands its items back unread.

**Fix.** The item that the taker has no memory for counts a delivery, and the rest of its batch do not. The binding tells that from an interruption by `MemoryError`.
A C++ take that cannot allocate gives an error, and no longer throws.

**Test.** `WorkQueue.AnItemThatItsTakerHasNoMemoryForIsSetAside`, and `tests/bugs/cases/queue/item_too_large_for_its_taker_blocks_the_queue.py`.
