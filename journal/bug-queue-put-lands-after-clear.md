# An acknowledged put landed again after `clear()`

**Found by** a model tester of the work queues.

**How it showed.** One put gave two successful `done` calls, when its first attempt was held up until after a `clear()`.

**Cause.** Only the receipt stopped a late attempt, and `clear()` removes receipts.

**Fix.** A partition's fence can shut out the puts of one queue that have been sent so far. A standby's question raises it in its item's partition, and `clear()` raises it in all.

**Test.** `LateWrites.AnAttempt*`.

**Cost.** `clear()` asks every node once more. A put to that queue that is in flight is sent again, and so is any other write that is still on its way 10 s later.

`remove_prefix` raises no fence. An attempt can still land after it if the standby had yet to ask, or if the writer retried under the item's own key.
