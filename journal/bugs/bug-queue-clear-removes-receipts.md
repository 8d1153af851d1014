# One put was done twice, across a `clear()`

**Found by** a model tester of the clients.

**How it showed.** A writer's replies were dropped for 0.6 s. A trainer finished its item and cleared the queue. The put was then acknowledged, and the item came again.

**Cause.** `clear()` removed the receipt, so the standby that followed took the item's place. An undecided standby that `clear()` had yet to reach could do the same.

**Fix.** Receipts are not listed, and a client's remove leaves one where it is.

**Test.** `LateWrites.NoRemoveTakesTheReceiptThatNamesAStandby`, and the case `queue/put_in_flight_at_clear_is_done_twice`.

**Cost.** Receipts keep their slots for 10 minutes, whatever is removed.
