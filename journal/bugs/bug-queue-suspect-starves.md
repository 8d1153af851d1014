# An item that had to come alone starved

**Found by** a model tester of the work queues.

**How it showed.** An item with half of its deliveries was never delivered while the taker's own node had a backlog, and 98 of 99 takes were short.

**Cause.** It was handed back whenever the batch had anything, and ended the take.

**Fix.** The take keeps it, and hands back the others unread.

**Test.** `WorkQueue.AnItemThatComesAloneDoesNotGiveWayToOthers`.
