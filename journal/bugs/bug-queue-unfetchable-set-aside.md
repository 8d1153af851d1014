# A taker that could not fetch set a whole queue aside

**Found by** a model tester of the work queues, and one of field failures.

**How it showed.** With no fetch connection to be had, 100 of 100 items were set aside unseen, and every take was empty.

**Cause.** Each failed read counted as a delivery, and an item that came alone ended the take though it had not been read.

**Fix.** Only a wrong checksum counts. A take ends early only if it has the item, and otherwise fails with the cause. An exception from the caller's buffers hands back unread too.

**Test.** `WorkQueueByTcp.ATakerThatCannotFetchFailsAndUsesNoDelivery` and `WorkQueue.ATakeWhoseCallerHasNoBufferUsesNoDelivery`.
