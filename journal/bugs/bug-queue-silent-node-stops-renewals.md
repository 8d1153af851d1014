# One silent node stopped renewals on all the others

**Found by** a model tester of the work queues, and one who checked a record of calls.

**How it showed.** With many batches on a node that was cut off or paused, every item on the healthy nodes went to a second taker.

**Cause.** Batches were renewed one after another, and each waited for the silent node.

**Fix.** What is due is grouped by head, and each head has a task of its own.

**Test.** `QueueAcrossNodes.ASilentNodeHoldsUpNoRenewalsOnOthers`.
