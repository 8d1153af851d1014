# A save counted the items of a waiting take as delivered

**Found by** a model tester that ran a whole RL job.

**How it showed.** The trainer waited for a whole batch as the job was saved. After a load, its items said `redelivered`, and with `max_deliveries=2` one failure set them aside.

**Cause.** The save treated every lease as that of a crashed taker. A head could not tell a take that still gathers from one that has returned.

**Fix.** A delivery that is under way has not failed, so a save never counts it. Before a take waits with items in hand, it renews them with word that it still waits.
Before it returns, it takes that word back, and gives its caller only the items whose heads have heard so. The second word is final, so a late first one does nothing.

**What cannot be had.** An item whose reply is on its way at the save's instant is saved as `redelivered`. So are those of a rank that has voted yes and awaits the others: after its vote nothing may fail, so it cannot be made to reach a head.

**Test.** The case `save_counts_items_of_a_waiting_take_as_delivered`.

**Cost.** A take that waits with items in hand makes one more round trip before each wait that follows new items, and one at its end. If a head is silent just then, its items go back uncounted, and the batch may be short.
