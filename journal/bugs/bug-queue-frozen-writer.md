# A frozen writer's item was done twice

**Found by** a model, in rereading [an earlier fix](bug-queue-standby-outlasts-receipt.md).

**How it showed.** Six puts landed, and their writers were cut off and then frozen while they connected again. The items were done, and their receipts
went. Two of the writers woke and stored their items anew.

**Cause.** A writer checked its 5 minutes of doubt before it began an attempt. The deadline in the request, by which the node sheds it, was worked out later, and
was never earlier than that moment. With a long `timeout` or `wait`, it could also lie beyond the receipt's life.

**Fix.** The reading of the clock that gives the deadline is checked against the end of the doubt, and an attempt that leaves later is marked as overdue.
No write's deadline is more than 2.5 minutes ahead.

**Test.** The case `queue/frozen_writer_outlasts_its_receipt`.

**Cost.** A write that is on its way for over 2.5 minutes is sent again.
